// Package workingset records which pages an app uses to answer its first request
// after a restore, and rewrites the image so that a restore reads them in one
// sequential transfer and faults them in before the app runs.
package workingset

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// Recorder collects the pages that several instances of one image have used. The
// instances only reveal addresses: none of their memory enters the result.
type Recorder struct {
	// EditAttachment, if set, replaces the copying of the attachment in WriteImage.
	EditAttachment func(output io.Writer, input io.Reader) error

	source  *image.Image
	state   *image.State
	samples map[*image.Process][]sample
	common  map[*image.Process][]sample // see MarkCommon
}

// sample is the page table of one process of one instance.
type sample struct{ read, written []image.Range }

// NewRecorder returns a recorder without samples.
func NewRecorder(source *image.Image) (*Recorder, error) {
	state, err := source.ReadState()
	return &Recorder{source: source, state: state, samples: map[*image.Process][]sample{}}, err
}

// AddInstance records the descendants of hostPID, which is the caller's pid for pid 1 of
// an instance that was restored in mode plan.Recording and has answered a request. The
// instance is running, so any process may exit; its sample is then empty or partial.
func (r *Recorder) AddInstance(hostPID int) error {
	children, err := procfs.ListChildren(hostPID)
	if err != nil {
		return fmt.Errorf("record the working set: %w", err)
	}
	for _, child := range children {
		status, _ := procfs.ReadFields(child, "status")
		for index := range r.state.Processes {
			if process := &r.state.Processes[index]; process.PID == status.GetInt("NSpid") {
				r.samples[process] = append(r.samples[process], sampleProcess(process, child))
			}
		}
		if err := r.AddInstance(child); err != nil && !procfs.IsGone(err) {
			return err
		}
	}
	return nil
}

// MarkCommon declares that every wake uses the pages of the instances that were added so far.
func (r *Recorder) MarkCommon() { r.common, r.samples = r.samples, map[*image.Process][]sample{} }

// WriteImage writes a copy of the source to outputPath, which must be another file. A restore of it
// loads the pages that any instance used, and copies in advance those that most instances wrote.
func (r *Recorder) WriteImage(outputPath string) error {
	usedByPID := map[int][]image.Range{}
	for process, samples := range r.samples {
		var read, written []image.Range
		majority := len(samples)/2 + 1
		for _, next := range slices.Concat(samples, slices.Repeat(r.common[process], majority)) {
			read, written = append(read, next.read...), append(written, next.written...)
		}
		process.ReadSet, process.WriteSet = truncateSet(selectCovered(read, 1)), truncateSet(selectCovered(written, majority))
		usedByPID[process.PID] = image.MergeRanges(0, read, written)
	}
	if err := rewriteImage(r.source, r.state, usedByPID, outputPath, r.EditAttachment); err != nil {
		return fmt.Errorf("write the image with its working set: %w", err)
	}
	return nil
}

// selectCovered returns the addresses that at least minCount of ranges contain.
func selectCovered(ranges []image.Range, minCount int) (covered []image.Range) {
	countChanges := map[uint64]int{}
	for _, next := range ranges {
		countChanges[next.Start]++
		countChanges[next.End]--
	}
	boundaries, count := slices.Sorted(maps.Keys(countChanges)), 0
	for index, address := range boundaries {
		count += countChanges[address]
		if count >= minCount {
			covered = image.AppendRange(covered, image.Range{Start: address, End: boundaries[index+1]}, 0)
		}
	}
	return covered
}

func sampleProcess(process *image.Process, hostPID int) (result sample) {
	memory, err := procfs.OpenMemory(hostPID)
	if err != nil {
		return result
	}
	defer memory.Close()
	for index := range process.Mappings {
		mapping := &process.Mappings[index]
		if mapping.Kind == image.MappingKernel || mapping.Protection == unix.PROT_NONE {
			continue
		}
		pages, err := memory.FindPages(mapping.Range)
		if err != nil {
			break
		}
		written, read := pages.Private, pages.File
		if mapping.Protection&unix.PROT_WRITE == 0 {
			written, read = nil, image.MergeRanges(0, written, read)
		}
		result.written, result.read = append(result.written, written...), append(result.read, read...)
	}
	return result
}

// truncateSet bounds the pre-faulting of an app that happened to traverse its
// heap during the recording.
func truncateSet(set []image.Range) []image.Range {
	var size uint64
	for index, pages := range set {
		if size += pages.Size(); size > image.MaxWorkingSetSize {
			return set[:index]
		}
	}
	return set
}
