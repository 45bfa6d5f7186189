package restore

import (
	"golang.org/x/sys/unix"
)

// Settled is closed when the app may receive its first request: the restore has failed, or
// the timers that expired while the app slept have run. It depends on a call of Wait.
func (t *Target) Settled() <-chan struct{} { return t.settled }

// Resumed is closed when the restore has failed or has released every process.
func (t *Target) Resumed() <-chan struct{} { return t.resumed }

// resumeStages releases each stage after the first once the app is idle. It closes releasePipe
// and procDirectory, which the restore program returned.
func (t *Target) resumeStages(releasePipe, procDirectory int) {
	defer close(t.resumed)
	defer unix.Close(procDirectory)
	defer unix.Close(releasePipe)
	stages := t.stages
	scanner := newIdleScanner(procDirectory, t.isGuardBusy)
	for stage := range max(stages.Last, stages.HeldCount) {
		scanner.waitUntilIdle()
		if stage+1 == stages.HeldCount {
			close(t.settled)
		}
		if stage < stages.Last {
			_, _ = unix.Write(releasePipe, []byte{0}) // fails if the app has exited
		}
	}
}
