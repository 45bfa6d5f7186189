//go:build linux

package process

import (
	"context"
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
		i.snapshot.lastLoadBytes.Store(memory.ReadStatistics().LoadedBytes)
		i.sandbox.EndWakeWeight()
	}
}

// ReadDiskTime implements driver.Inspector.
func (i *instance) ReadDiskTime() time.Duration {
	if memory := i.sandbox.Memory(); memory != nil {
		return memory.ReadStatistics().DiskTime
	}
	return 0
}

// finishWake records the pages that the wake has used.
func (d *Driver) finishWake(woken *instance) {
	_ = woken.waitRestored(context.Background()) // fails only after the exit
	select {
	case <-woken.wakeEnded:
	case <-woken.exited:
	case <-time.After(maxWakeDuration):
	}
	if woken.sandbox.Memory() != nil {
		time.Sleep(accessSampleDelay)
		woken.sandbox.EndAccessTracking(woken.origin.images.latest != nil)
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
		if woken.origin.spec.Image != nil {
			d.residency.AddImageProcess(process.pid, woken.sandbox.FindBaseFile)
		} else {
			d.residency.AddProcess(process.pid, d.isSystemFile)
		}
		visitedCount++
		return visitedCount < maxSampledProcesses
	})
}

func (d *Driver) isSystemFile(path string) bool {
	return slices.ContainsFunc(d.poolConfig.BindPaths, func(directory string) bool { return strings.HasPrefix(path, directory+"/") })
}
