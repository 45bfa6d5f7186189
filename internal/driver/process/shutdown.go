//go:build linux

package process

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
)

// maxListedFiles bounds the paths in the notice about discarded files.
const maxListedFiles = 5

// Stop implements driver.Instance.
func (i *instance) Stop(gracePeriod time.Duration) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	select {
	case <-i.exited:
		return
	default:
	}
	if gracePeriod <= 0 {
		i.sandbox.SendSignal(unix.SIGKILL)
	} else if !i.isStopping {
		go func() {
			if !i.HasOutboundConnection() { // A wake may wait for a lock that a connection holds.
				i.sandbox.LowerCPUWeight(gracePeriod / 10)
			}
			i.setBackground(true)
			time.AfterFunc(gracePeriod/4, func() { i.setBackground(false) })
			i.sandbox.Terminate(appPort, gracePeriod, i.exited)
		}()
		i.hasGracePeriod = true
		go i.killAfter(gracePeriod)
	}
	i.isStopping = true
}

// abortStart ends an instance that gets no request, and waits for its exit. An app that runs gets its SIGTERM, since its
// timers may have taken a job. It can run before restored is closed, so only AbortRestore can rule that out.
func (i *instance) abortStart() {
	i.AbortRestore()
	if i.waitRestored(context.Background()) == nil {
		i.Stop(i.getShutdownTimeout())
	}
	<-i.exited
}

// killAfter counts ticks, of which a pause of the host drops all but one. The
// app cannot use that time, since the host serves its pages and connections.
func (i *instance) killAfter(gracePeriod time.Duration) {
	const tickCount = 20
	ticks := time.Tick(gracePeriod/tickCount + 1)
	for range tickCount {
		select {
		case <-ticks:
		case <-i.exited:
			return
		}
	}
	i.log.writeNotice(fmt.Sprintf("killing the app, which still runs %v after SIGTERM (see --shutdown-timeout)", gracePeriod))
	i.sandbox.SendSignal(unix.SIGKILL)
}

func (i *instance) getShutdownTimeout() time.Duration {
	return cmp.Or(i.origin.spec.ShutdownTimeout, driver.DefaultGracePeriod)
}

// readFileClock returns the clock of files' modification times, which lags time.Now by up to one kernel tick.
func readFileClock() time.Time {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) // fails only for an invalid clock or pointer
	return time.Unix(now.Unix())
}

// reportDiscardedFiles tells the app's owner which of the files written since readyTime end with the instance.
func (i *instance) reportDiscardedFiles(readyTime time.Time) {
	paths := i.sandbox.ListWrittenFiles(readyTime)
	if len(paths) == 0 {
		return
	}
	message := fmt.Sprintf("discarded the files that this instance wrote: %.200q", paths[:min(len(paths), maxListedFiles)])
	if len(paths) > maxListedFiles {
		message += " and others"
	}
	i.log.writeNotice(message)
}
