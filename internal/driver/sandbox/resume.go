//go:build linux

package sandbox

import (
	"context"
	"os"
	"time"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/snapshot/restore"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

func (s *Sandbox) advanceWallClock(ctx context.Context, offset time.Duration) error {
	program := syscallvm.NewProgram()
	if err := restore.AddWallClockOffset(program, int32(offset/time.Second)); err != nil {
		return err
	}
	_, err := s.channel.Run(ctx, program)
	return err
}

// Settled is restore.Target.Settled, for a sandbox whose owner calls WaitRestored.
func (s *Sandbox) Settled() <-chan struct{} { return s.target.Settled() }

// Resumed is restore.Target.Resumed, for a sandbox whose owner calls WaitRestored.
func (s *Sandbox) Resumed() <-chan struct{} { return s.target.Resumed() }

// PauseGuard keeps the memory guard from using ptrace until resume is called.
func (s *Sandbox) PauseGuard() (resume func()) { return s.guard.Pause() }

// IsGuardBusy reports whether a thread waits for the memory guard, and so only appears to sleep.
func (s *Sandbox) IsGuardBusy() bool { return s.guard.IsBusy() }

// CountVoluntarySwitches returns how often the sandbox's current threads have blocked.
func (s *Sandbox) CountVoluntarySwitches() (count int) {
	for _, directory := range s.listTaskDirectories("[0-9]*/task/*") {
		status, _ := os.ReadFile(directory + "/status") // a thread that has exited counts as zero
		count += procfs.ParseFields(string(status)).GetInt("voluntary_ctxt_switches")
	}
	return count
}
