//go:build linux

package process

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"
)

const (
	// maxWakeDuration ends the wake of a running instance that has not responded.
	maxWakeDuration = time.Second
	// accessSampleDelay lets the first response leave the host before the instance's page tables are read.
	accessSampleDelay = 2 * time.Millisecond
	// The pages of system files that instances use are sampled once per residencySampleInterval,
	// and residencySampleDelay after a wake, so that the sample does not delay its response.
	residencySampleInterval = 500 * time.Millisecond
	residencySampleDelay    = 50 * time.Millisecond
	maxSampledProcesses     = 4
	// The budget of resident files is a fraction of the memory, up to maxResidentBytes.
	residentMemoryDivisor = 10
	maxResidentBytes      = 512 << 20
)

// EndWake implements driver.Inspector.
func (i *instance) EndWake() {
	i.wakeEndOnce.Do(func() { close(i.wakeEnded) }) // An aborted suspension gives the instance another wake.
	if memory := i.sandbox.Memory(); memory != nil {
		memory.EndWake()
	}
}

// ReadDiskTime implements driver.Inspector.
func (i *instance) ReadDiskTime() time.Duration {
	if memory := i.sandbox.Memory(); memory != nil {
		return memory.ReadStatistics().DiskTime
	}
	return 0
}

// finishWake calls releaseMemory once a sample of the machine's memory would include the instance's use.
func (d *Driver) finishWake(woken *instance, releaseMemory func()) {
	_ = woken.waitRestored(context.Background()) // fails only after the exit
	select {
	case <-woken.wakeEnded:
	case <-woken.exited:
	case <-time.After(maxWakeDuration):
	}
	releaseMemory()
	if woken.sandbox.Memory() != nil {
		time.Sleep(accessSampleDelay)
		woken.sandbox.SampleAccesses()
	}
	time.Sleep(residencySampleDelay)
	if !isClosed(woken.exited) && d.isSamplingResidency.CompareAndSwap(false, true) {
		d.addResidentPages(woken)
		time.AfterFunc(residencySampleInterval, func() { d.isSamplingResidency.Store(false) })
	}
}

func (d *Driver) addResidentPages(woken *instance) {
	visitedCount := 0
	visitProcesses(woken.sandbox, func(process appProcess) bool {
		d.residency.AddProcess(process.pid, d.isSystemFile)
		visitedCount++
		return visitedCount < maxSampledProcesses
	})
}

func (d *Driver) isSystemFile(path string) bool {
	return slices.ContainsFunc(d.poolConfig.BindPaths, func(directory string) bool { return strings.HasPrefix(path, directory+"/") })
}

// measureWake reports the time from the start of a restore to the end of its first response, if there is one.
func (b *build) measureWake(ctx context.Context) error {
	if b.spec.OnWakeMeasured == nil {
		return nil
	}
	path := cmp.Or(cmp.Or(b.spec.WarmupPaths...), b.spec.ReadinessPath, defaultProbePath)
	return b.runTrial(ctx, b.spec.OutputPath, restoreOptions{disablesEgress: !hasConfiguredRequest(&b.spec)}, func(trial *instance) error {
		ctx, cancel := context.WithTimeout(ctx, recordingTimeout)
		defer cancel()
		err := trial.newClient().sendRequest(ctx, http.MethodGet, path)
		if _, isResponse := errors.AsType[statusError](err); err == nil || isResponse {
			b.spec.OnWakeMeasured(time.Since(trial.createTime))
			b.driver.addResidentPages(trial)
		}
		return nil
	})
}
