package guard

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// The offsets in struct seccomp_data. Each but the first is that of a 32-bit half.
const numberOffset, addressHighOffset, firstArgumentOffset, thirdArgumentOffset = 0, 12, 16, 32

// discardingAdvice lists the madvise operations that discard the content of anonymous memory.
var discardingAdvice = []uint32{unix.MADV_DONTNEED, unix.MADV_FREE, unix.MADV_DONTNEED_LOCKED, image.AdviceGuardInstall}

// rule selects the calls with a number whose argument passes any of tests, or all those calls if there is no test.
type rule struct {
	number, argumentOffset uint32
	tests                  []bpf.JumpIf
}

func matchAdvice(advice []uint32) rule {
	result := rule{number: unix.SYS_MADVISE, argumentOffset: thirdArgumentOffset}
	for _, value := range advice {
		result.tests = append(result.tests, bpf.JumpIf{Val: value})
	}
	return result
}

// listRules has at most one rule for each number.
func listRules(config Config) []rule {
	isFailure := []bpf.JumpIf{{Cond: bpf.JumpNotEqual, Val: 0}}
	rules := []rule{
		{unix.SYS_EXIT_GROUP, firstArgumentOffset, isFailure}, {unix.SYS_EXIT, firstArgumentOffset, isFailure},
		{number: unix.SYS_SCHED_GETAFFINITY}, {number: unix.SYS_SYSINFO},
	}
	if config.RedirectsInitSignals {
		rules = append(rules, rule{unix.SYS_KILL, firstArgumentOffset, []bpf.JumpIf{{Val: image.InitPID}}})
	}
	if !config.IsRestored {
		return append(rules, matchAdvice(discardingAdvice)) // only for reserveGaps
	}
	if config.QueuesNewThreads { // With cgo, the C library calls clone3, whose flags a filter cannot read.
		isThread := []bpf.JumpIf{{Cond: bpf.JumpBitsSet, Val: unix.CLONE_THREAD}}
		rules = append(rules, rule{unix.SYS_CLONE, firstArgumentOffset, isThread}, rule{number: unix.SYS_CLONE3})
	}
	isCPUClock := []bpf.JumpIf{
		{Val: unix.CLOCK_PROCESS_CPUTIME_ID}, {Val: unix.CLOCK_THREAD_CPUTIME_ID}, {Cond: bpf.JumpGreaterThan, Val: math.MaxInt32},
	}
	return append(rules,
		matchAdvice(slices.Concat(discardingAdvice, []uint32{unix.MADV_WIPEONFORK, unix.MADV_DONTFORK, unix.MADV_DOFORK})),
		rule{number: unix.SYS_MREMAP}, rule{number: unix.SYS_GETRUSAGE}, rule{number: unix.SYS_TIMES},
		rule{unix.SYS_CLOCK_GETTIME, firstArgumentOffset, isCPUClock})
}

// MayReport reports whether the system call with number can wait for a guard. None of those awaits input or a timer.
func MayReport(number uint64) bool {
	rules := listRules(Config{IsRestored: true, QueuesNewThreads: true, RedirectsInitSignals: true})
	return slices.ContainsFunc(rules, func(r rule) bool { return uint64(r.number) == number })
}

// assembleFilter returns a filter that reports the calls that match rules, except those of the stub's code.
func assembleFilter(rules []rule, unavailableCalls []uint32) ([]byte, error) {
	allow := bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW}
	instructions := []bpf.Instruction{bpf.LoadAbsolute{Off: numberOffset, Size: 4}}
	for _, number := range unavailableCalls {
		instructions = append(instructions,
			bpf.JumpIf{Val: number, SkipFalse: 1}, bpf.RetConstant{Val: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)})
	}
	matchJumps := map[int]bpf.JumpIf{} // by the index of their instruction
	addMatchJump := func(test bpf.JumpIf) {
		matchJumps[len(instructions)] = test
		instructions = append(instructions, test)
	}
	for _, rule := range rules {
		if len(rule.tests) == 0 {
			addMatchJump(bpf.JumpIf{Val: rule.number})
			continue
		}
		instructions = append(instructions,
			bpf.JumpIf{Val: rule.number, SkipFalse: uint8(len(rule.tests) + 2)}, bpf.LoadAbsolute{Off: rule.argumentOffset, Size: 4})
		for _, test := range rule.tests {
			addMatchJump(test)
		}
		instructions = append(instructions, allow)
	}
	instructions = append(instructions, allow)
	for index, jump := range matchJumps {
		jump.SkipTrue = uint8(len(instructions) - index - 1)
		instructions[index] = jump
	}
	raw, err := bpf.Assemble(append(instructions,
		bpf.LoadAbsolute{Off: addressHighOffset, Size: 4},
		bpf.JumpIf{Val: syscallvm.ReservedStart >> 32, SkipTrue: 1},
		bpf.RetConstant{Val: unix.SECCOMP_RET_USER_NOTIF},
		allow,
	))
	if err != nil {
		return nil, fmt.Errorf("assemble the memory guard filter: %w", err)
	}
	return binary.Append(nil, binary.LittleEndian, raw)
}
