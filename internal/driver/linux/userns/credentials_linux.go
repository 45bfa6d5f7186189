package userns

import (
	"encoding/binary"
	"iter"
	"math"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// Capabilities are the sets of one thread, with a bit for each capability.
type Capabilities struct{ Effective, Permitted, Inheritable, Ambient uint64 }

// ListCapabilities returns the numbers of the capabilities in set.
func ListCapabilities(set uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for capability := range 64 {
			if set>>capability&1 != 0 && !yield(capability) {
				return
			}
		}
	}
}

// AddSetCapabilities makes the calling thread of program replace its capabilities.
func AddSetCapabilities(program *syscallvm.Program, sets Capabilities) {
	const low = math.MaxUint32
	// Two of struct __user_cap_data_struct: the low halves of the three sets, and then the high halves.
	data := program.Words(
		sets.Effective&low|sets.Permitted<<32, sets.Inheritable&low|sets.Effective&^low, sets.Permitted>>32|sets.Inheritable&^low)
	program.Call("set the capabilities", unix.SYS_CAPSET, program.Words(unix.LINUX_CAPABILITY_VERSION_3), data)
	for capability := range ListCapabilities(sets.Ambient) {
		program.Call("raise an ambient capability", unix.SYS_PRCTL, unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_RAISE, capability, 0, 0)
	}
}

// AddDropRootCapabilities removes RootCapabilities from the bounding set. It needs CAP_SETPCAP.
func AddDropRootCapabilities(program *syscallvm.Program) {
	for capability := range ListCapabilities(RootCapabilities) {
		program.Call("drop a capability from the bounding set", unix.SYS_PRCTL, unix.PR_CAPBSET_DROP, capability)
	}
}

// AddSetGroups makes the calling thread of program replace its supplementary groups.
func AddSetGroups(program *syscallvm.Program, groups []uint32) {
	encoded, _ := binary.Append(nil, binary.NativeEndian, groups) // The elements have a fixed size.
	program.Call("set the supplementary groups", unix.SYS_SETGROUPS, len(groups), encoded)
}
