package plan

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

const (
	// FaultAroundSize is how much of a file the kernel maps at one read fault.
	FaultAroundSize = 16 * image.PageSize

	// More threads add CPU time and save little: see journal/151-wake-timeline.md.
	faultsPerThread    = 200
	maxPrefaultThreads = 8
)

type prefaultKind uint8

const (
	writeAny prefaultKind = iota
	readImage
	readFile
)

// prefaultStep is one madvise call. Each of its pages costs one fault.
type prefaultStep struct {
	image.Range
	kind prefaultKind
}

// listPrefaultSteps returns the steps for a working set, sorted by address.
func listPrefaultSteps(process *image.Process) (steps []prefaultStep) {
	for _, pages := range process.WriteSet {
		for start := pages.Start; start < pages.End; start += FaultAroundSize {
			steps = append(steps, prefaultStep{image.Range{Start: start, End: min(start+FaultAroundSize, pages.End)}, writeAny})
		}
	}
	// One page in each window is enough. Populating the others would only look
	// them up again, which doubles the cost.
	var segments []image.Range
	for index := range process.Mappings {
		for _, segment := range process.Mappings[index].Segments {
			segments = append(segments, segment.Range)
		}
	}
	for _, pages := range process.ReadSet {
		for start := pages.Start; start < pages.End; start = start&^(FaultAroundSize-1) + FaultAroundSize {
			kind := readFile
			if image.ContainsAddress(segments, start) {
				kind = readImage
			}
			steps = append(steps, prefaultStep{image.Range{Start: start, End: start + image.PageSize}, kind})
		}
	}
	slices.SortStableFunc(steps, func(first, second prefaultStep) int { return cmp.Compare(first.Start, second.Start) })
	return steps
}

// partitionPrefault divides the working set into address ranges of equal cost,
// one for each thread, so that the threads rarely share a page table.
func partitionPrefault(process *image.Process) [][]prefaultStep {
	steps := listPrefaultSteps(process)
	var totalSize, assignedSize uint64
	for _, step := range steps {
		totalSize += step.Size()
	}
	count := min(totalSize/image.PageSize/faultsPerThread+1, maxPrefaultThreads)
	partitions := make([][]prefaultStep, count)
	for _, step := range steps {
		index := assignedSize * count / totalSize
		partitions[index] = append(partitions[index], step)
		assignedSize += step.Size()
	}
	return partitions
}

func (c *compiler) prefaultPages(steps []prefaultStep, kind prefaultKind) {
	advice := unix.MADV_POPULATE_READ
	if kind == writeAny {
		advice = unix.MADV_POPULATE_WRITE
	}
	for _, step := range steps {
		if step.kind == kind {
			c.CallOptional("pre-fault", unix.SYS_MADVISE, step.Start, step.Size(), advice)
		}
	}
}
