package snapshot_test

import (
	"errors"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/snapshot/restore"
	"cirrus.example/cirrus/internal/driver/snapshot/tracee"
	"cirrus.example/cirrus/test/harness/knownbug"
)

// The test stops the restored parent at the last call of the restore program, and signals it there.
func TestSignalAtTheEndOfARestoreInterruptsTheSavedCall(t *testing.T) {
	t.Parallel()
	saved, restored := bootScenario(t, "check_signal_before_repeated_call").saveImage(), startSandbox(t, 1)
	var isAttached atomic.Bool
	// A busy guard delays the release of the parent's stage.
	options := restore.Options{Mode: plan.Eager, IsGuardBusy: func() bool { return !isAttached.Load() }}
	require.NoError(t, restored.prepareRestore(saved, options)())
	require.NoError(t, restored.target.Wait(restored.ctx))
	children, err := procfs.ListChildren(restored.pid)
	require.NoError(t, err)

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	parent, err := tracee.Attach(children[0])
	require.NoError(t, err)
	require.NoError(t, parent.WaitForStop())
	isAttached.Store(true)
	for registers := parent.Registers; registers.Orig_rax != unix.SYS_RT_SIGRETURN; {
		require.NoError(t, unix.PtraceSyscall(parent.ID, 0))
		_, err := unix.Wait4(parent.ID, nil, unix.WALL, nil)
		require.NoError(t, errors.Join(err, unix.PtraceGetRegs(parent.ID, &registers)))
	}
	require.NoError(t, unix.Kill(parent.ID, unix.SIGUSR1))
	parent.Detach()

	var violation error
	if body := restored.getBody("/check"); body != "ok" {
		require.Equal(t, "missed", body)
		violation = errors.New("the parent blocks in pause, and its Python handler has not run")
	}
	knownbug.Expect(t, "a signal just before the repeated call does not interrupt it", violation)
}
