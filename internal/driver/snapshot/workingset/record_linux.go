// Package workingset records which pages an app uses to answer its first request
// after a restore, and rewrites the image so that a restore reads them in one
// sequential transfer and faults them in before the app runs.
package workingset

import (
	"fmt"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// Optimize writes a copy of source with a working set to outputPath, which must
// be another file. initPID is the caller's pid for pid 1 of an instance that was
// restored from source in mode plan.Recording and has answered a request. The
// instance only reveals addresses: none of its memory enters the copy.
func Optimize(source *image.Image, initPID int, outputPath string) error {
	state, err := source.ReadState()
	if err == nil {
		err = recordTree(state, initPID)
	}
	if err == nil {
		err = rewriteImage(source, state, outputPath)
	}
	if err != nil {
		return fmt.Errorf("record the working set: %w", err)
	}
	return nil
}

// recordTree records the descendants of hostPID. The instance is running, so any
// of them may exit; it then keeps an empty or partial working set.
func recordTree(state *image.State, hostPID int) error {
	children, err := procfs.ListChildren(hostPID)
	if err != nil {
		return err
	}
	for _, child := range children {
		status, _ := procfs.ReadFields(child, "status")
		for index := range state.Processes {
			if process := &state.Processes[index]; process.PID == status.GetInt("NSpid") {
				recordProcess(process, child)
			}
		}
		if err := recordTree(state, child); err != nil && !procfs.IsGone(err) {
			return err
		}
	}
	return nil
}

func recordProcess(process *image.Process, hostPID int) {
	process.ReadSet, process.WriteSet = nil, nil
	memory, err := procfs.OpenMemory(hostPID)
	if err != nil {
		return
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
		process.WriteSet = append(process.WriteSet, written...)
		process.ReadSet = append(process.ReadSet, read...)
	}
	process.ReadSet, process.WriteSet = truncateSet(process.ReadSet), truncateSet(process.WriteSet)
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
