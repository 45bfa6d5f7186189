package guard

import (
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// listExitInstructions returns the start of the filter, which reports an app's exit_group with a non-zero status.
func listExitInstructions() []bpf.Instruction {
	const numberOffset, addressHighOffset, statusOffset = 0, 12, 16 // in struct seccomp_data
	return []bpf.Instruction{
		bpf.LoadAbsolute{Off: numberOffset, Size: 4},
		bpf.JumpIf{Val: unix.SYS_EXIT_GROUP, SkipFalse: 6},
		bpf.LoadAbsolute{Off: statusOffset, Size: 4},
		bpf.JumpIf{Val: 0, SkipTrue: 3},
		bpf.LoadAbsolute{Off: addressHighOffset, Size: 4},
		bpf.JumpIf{Val: syscallvm.ReservedStart >> 32, SkipTrue: 1},
		bpf.RetConstant{Val: unix.SECCOMP_RET_USER_NOTIF},
		bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW},
	}
}

// SetFailureObserver has observe called for each process that is about to exit with a
// non-zero status, while it still has its descriptors. observe may be nil.
func (g *Guard) SetFailureObserver(observe func(threadID int)) { g.failureObserver.Store(&observe) }

func (g *Guard) reportFailure(call *blockedCall) {
	if observe := g.failureObserver.Load(); observe != nil && *observe != nil {
		(*observe)(int(call.threadID))
	}
	_ = call.sendResponse(response{flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}) // fails if the thread was killed
}
