package guard

import (
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/snapshot/tracee"
)

// V8 maps each 256 KiB page of its heap with a random address hint, so a restore
// would need one mmap call for each. When a booting process shows that pattern,
// the guard reserves the free parts of hintRange. The kernel then ignores the
// hints and maps the pages next to each other, where they merge. The guard does
// this because it is where a booting app is stopped anyway.
var hintRange = image.Range{Start: 1 << 37, End: 1 << 46}

// findScatteredGaps returns the large free parts of hintRange, if so many areas
// are scattered over it that the process must be using random hints.
func findScatteredGaps(finder *procfs.AreaFinder) []image.Range {
	const minGapSize, minGapCount, maxGapCount = 4 << 30, 8, 1024
	areas, err := finder.FindAreas(hintRange)
	used := make([]image.Range, len(areas))
	for index := range areas {
		used[index] = areas[index].Range
	}
	gaps := slices.DeleteFunc(hintRange.Subtract(used), func(gap image.Range) bool { return gap.Size() < minGapSize })
	if err != nil || len(gaps) < minGapCount || len(gaps) > maxGapCount {
		return nil
	}
	return gaps
}

// reserveGaps ignores errors: another thread may have mapped memory in a gap, or
// RLIMIT_AS may forbid it. The thread then repeats its interrupted call.
func reserveGaps(thread *tracee.Thread, gaps []image.Range) {
	const syscallInstructionSize = 2
	thread.Registers.Rip -= syscallInstructionSize
	thread.Registers.Rax = thread.Registers.Orig_rax
	for _, gap := range gaps {
		_, _ = thread.Syscall(thread.Registers.Rip, unix.SYS_MMAP, gap.Start, gap.Size(), unix.PROT_NONE, anonymousFlags|unix.MAP_FIXED_NOREPLACE)
	}
}
