package guard

import (
	"encoding/binary"
	"fmt"
	"math"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// The madvise operations whose effect depends on whether memory is anonymous, or which a discard must know of.
var (
	discardingAdvice = []uint32{unix.MADV_DONTNEED, unix.MADV_FREE, unix.MADV_DONTNEED_LOCKED, image.AdviceGuardInstall}
	guardedAdvice    = append([]uint32{unix.MADV_WIPEONFORK, unix.MADV_DONTFORK, unix.MADV_DOFORK}, discardingAdvice...)
)

// assembleFilter returns a filter that reports mremap, guardedAdvice, the calls of Machine
// and those that read CPU time, except when the stub's code makes the call.
func assembleFilter() ([]byte, error) {
	const numberOffset, addressHighOffset, clockOffset, adviceOffset = 0, 12, 16, 32 // in struct seccomp_data
	// The jumps lead to the first two instructions after the count comparisons of the advice.
	count := uint8(len(guardedAdvice))
	instructions := []bpf.Instruction{
		bpf.LoadAbsolute{Off: numberOffset, Size: 4},
		bpf.JumpIf{Val: unix.SYS_SCHED_GETAFFINITY, SkipTrue: count + 12},
		bpf.JumpIf{Val: unix.SYS_SYSINFO, SkipTrue: count + 11},
		bpf.JumpIf{Val: unix.SYS_GETRUSAGE, SkipTrue: count + 10},
		bpf.JumpIf{Val: unix.SYS_TIMES, SkipTrue: count + 9},
		bpf.JumpIf{Val: unix.SYS_CLOCK_GETTIME, SkipFalse: 4},
		bpf.LoadAbsolute{Off: clockOffset, Size: 4},
		bpf.JumpIf{Val: unix.CLOCK_PROCESS_CPUTIME_ID, SkipTrue: count + 6},
		bpf.JumpIf{Val: unix.CLOCK_THREAD_CPUTIME_ID, SkipTrue: count + 5},
		bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: math.MaxInt32, SkipTrue: count + 4, SkipFalse: count + 3},
		bpf.JumpIf{Val: unix.SYS_MREMAP, SkipTrue: count + 3},
		bpf.JumpIf{Val: unix.SYS_MADVISE, SkipFalse: count + 1},
		bpf.LoadAbsolute{Off: adviceOffset, Size: 4},
	}
	for index, advice := range guardedAdvice {
		instructions = append(instructions, bpf.JumpIf{Val: advice, SkipTrue: count - uint8(index)})
	}
	instructions = append(listExitInstructions(), instructions...)
	raw, err := bpf.Assemble(append(instructions,
		bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW},
		bpf.LoadAbsolute{Off: addressHighOffset, Size: 4},
		bpf.JumpIf{Val: syscallvm.ReservedStart >> 32, SkipTrue: 1},
		bpf.RetConstant{Val: unix.SECCOMP_RET_USER_NOTIF},
		bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW},
	))
	if err != nil {
		return nil, fmt.Errorf("assemble the memory guard filter: %w", err)
	}
	return binary.Append(nil, binary.LittleEndian, raw)
}
