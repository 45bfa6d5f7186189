package restore

import (
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// AddExecutePreparation lets a stub that has run the steps of AddPreparation call
// execve instead of restoring an image. It enters its time namespace with the
// host's clocks, because older kernels give no threads to a process that has not.
func AddExecutePreparation(program *syscallvm.Program) {
	program.Call("enter the time namespace", unix.SYS_SETNS, timeNamespaceDescriptor, unix.CLONE_NEWTIME)
}
