package plan

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

const (
	// faultAroundSize is how much of a file the kernel maps at one read fault.
	faultAroundSize = 16 * image.PageSize

	// More threads add CPU time and save little: see journal/151-wake-timeline.md.
	faultsPerThread         = 200
	readaheadStepsPerThread = 16
	maxPrefaultThreads      = 8
)

type prefaultKind uint8

const (
	writeAny prefaultKind = iota
	readImage
	readFile
	startReadahead
)

var adviceByKind = [...]int{
	writeAny: unix.MADV_POPULATE_WRITE, readImage: unix.MADV_POPULATE_READ, readFile: unix.MADV_POPULATE_READ, startReadahead: unix.MADV_WILLNEED,
}

// prefaultStep is one madvise call. Each of its pages costs one fault.
type prefaultStep struct {
	image.Range
	kind prefaultKind
}

// listPrefaultSteps returns the steps for a working set, sorted by address.
func listPrefaultSteps(process *image.Process) (steps []prefaultStep) {
	for _, pages := range process.WriteSet {
		for start := pages.Start; start < pages.End; start += faultAroundSize {
			steps = append(steps, prefaultStep{image.Range{Start: start, End: min(start+faultAroundSize, pages.End)}, writeAny})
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
func partitionPrefault(process *image.Process, readaheadSteps []prefaultStep) [][]prefaultStep {
	steps := listPrefaultSteps(process)
	var totalSize, assignedSize uint64
	for _, step := range steps {
		totalSize += step.Size()
	}
	count := min(max(totalSize/image.PageSize/faultsPerThread, uint64(len(readaheadSteps)/readaheadStepsPerThread))+1, maxPrefaultThreads)
	partitions := make([][]prefaultStep, count)
	for _, step := range steps {
		index := assignedSize * count / totalSize
		partitions[index] = append(partitions[index], step)
		assignedSize += step.Size()
	}
	for index, step := range readaheadSteps {
		partition := &partitions[index*len(partitions)/len(readaheadSteps)]
		*partition = append(*partition, step)
	}
	return partitions
}

func (c *compiler) prefaultPages(steps []prefaultStep, kind prefaultKind) {
	for _, step := range steps {
		if step.kind == kind {
			c.CallOptional("pre-fault", unix.SYS_MADVISE, step.Start, step.Size(), adviceByKind[kind])
		}
	}
}

// prefaultImage adds one thread's steps that precede the barrier, each kind as soon as its pages are available.
// The leader waits for the pager, and the other threads for the leader.
func (c *compiler) prefaultImage(steps []prefaultStep, isLeader bool, progress processProgress) {
	passGate := func(gate int, flag syscallvm.Value) {
		if isLeader {
			c.Call("wait for the pager to load the working set", unix.SYS_READ, gate, c.Buffer(8), 8)
			c.closeDescriptor(gate)
			c.setFlag(flag, futexPrivate)
		}
	}
	prefaultAfter := func(flag syscallvm.Value, kind prefaultKind) {
		if slices.ContainsFunc(steps, func(step prefaultStep) bool { return step.kind == kind }) {
			c.waitForFlag(flag, futexPrivate)
			c.prefaultPages(steps, kind)
		}
	}
	prefaultAfter(progress.isMapped, startReadahead)
	// A read fault maps the neighboring pages too, and copying a mapped page needs
	// a TLB shootdown. So the writes precede the reads, and the app.
	passGate(c.descriptors.WrittenGate, progress.isWrittenTierLoaded)
	prefaultAfter(progress.isWrittenTierLoaded, writeAny)
	passGate(c.descriptors.Gate, progress.isLoaded)
	prefaultAfter(progress.isLoaded, readImage)
}
