package plan

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/lab"
)

const (
	// faultAroundSize is how much of a file the kernel maps at one read fault.
	faultAroundSize = 16 * image.PageSize

	// More threads add CPU time and save little: see journal/151-wake-timeline.md.
	faultsPerThread    = 200
	maxPrefaultThreads = 8
)

// prefaultStep is one madvise call. Each of its pages costs one fault.
type prefaultStep struct {
	image.Range
	advice int
}

// listPrefaultSteps returns the steps for a working set, sorted by address.
func listPrefaultSteps(process *image.Process) (steps []prefaultStep) {
	for _, pages := range process.WriteSet {
		for start := pages.Start; start < pages.End; start += faultAroundSize {
			steps = append(steps, prefaultStep{image.Range{Start: start, End: min(start+faultAroundSize, pages.End)}, unix.MADV_POPULATE_WRITE})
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
		for start := pages.Start; start < pages.End; start = start&^(faultAroundSize-1) + faultAroundSize {
			if image.ContainsAddress(segments, start) {
				if lab.Has("noimgR") {
					continue
				}
				if !lab.Has("notrack") {
					steps = append(steps, prefaultStep{image.Range{Start: start, End: min(pages.End, start&^(faultAroundSize-1)+faultAroundSize)}, unix.MADV_POPULATE_READ})
					continue
				}
			}
			steps = append(steps, prefaultStep{image.Range{Start: start, End: start + image.PageSize}, unix.MADV_POPULATE_READ})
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

func (c *compiler) prefaultPages(steps []prefaultStep, advice int) {
	for _, step := range steps {
		if step.advice == advice {
			c.CallOptional("pre-fault", unix.SYS_MADVISE, step.Start, step.Size(), advice)
		}
	}
}
