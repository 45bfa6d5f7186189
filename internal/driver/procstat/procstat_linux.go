// Package procstat finds apps that compare two readings of /proc/PID/stat.
//
// A restore cannot set the start time or the CPU time in that file. Such an app would
// compute a negative CPU load, or take a live process for another with a reused pid.
package procstat

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"cirrus.example/cirrus/internal/driver/reseed/hotspot"
	"cirrus.example/cirrus/internal/driver/reseed/memory"
	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

var statPath = regexp.MustCompile(`/proc/\d+(/task/\d+)?/stat$`)

// Result is what Inspect found in all processes of an app.
type Result struct {
	// Hazard is why a restore would mislead a reader of /proc/PID/stat despite Patches, or nil.
	Hazard  error
	Patches []image.Patch
}

// Inspect searches processes for readers of /proc/PID/stat.
// In a restored process it searches only the pages written since the restore, whose image has passed the same check.
func Inspect(ctx context.Context, processes []checkpoint.StoppedProcess) (result Result, err error) {
	for _, process := range processes {
		hasChild := slices.ContainsFunc(processes, func(other checkpoint.StoppedProcess) bool { return other.ParentPID == process.PID })
		found, err := findReader(ctx, process.HostPID, hasChild)
		if err != nil {
			return Result{}, fmt.Errorf("search process %d for readers of /proc/PID/stat: %w", process.PID, err)
		}
		if found.Hazard != nil && result.Hazard == nil {
			result.Hazard = fmt.Errorf("process %d %q %w, and a restore resets the start time and CPU time in /proc", process.PID, process.Name, found.Hazard)
		}
		for _, patch := range found.Patches {
			patch.PID = process.PID
			result.Patches = append(result.Patches, patch)
		}
	}
	return result, nil
}

// findReader describes the reader in the Hazard of its result.
func findReader(ctx context.Context, pid int, hasChild bool) (memory.Findings, error) {
	descriptors, err := procfs.ListNumbers(pid, "fd")
	if err != nil {
		return memory.Findings{}, err
	}
	for _, descriptor := range descriptors {
		// pidusage keeps the file open for as long as it keeps the previous reading.
		target, _ := os.Readlink(procfs.FormatPath(pid, "fd/"+strconv.Itoa(descriptor))) // checkpoint.Save reports a failure
		if path := statPath.FindString(target); path != "" {
			return memory.Findings{Hazard: fmt.Errorf("keeps %s open", path)}, nil
		}
	}
	mappings, err := procfs.ReadText(pid, "maps")
	switch isJVM := strings.Contains(mappings, "/libjvm.so"); {
	case isJVM && hasChild: // Process.destroy does nothing if the child's start time has changed.
		return memory.Findings{Hazard: errors.New("is a JVM with a child process")}, nil
	case isJVM:
		return memory.Search(ctx, pid, inspectProcessHandle)
	case strings.Contains(mappings, "/_psutil_linux."):
		return memory.Search(ctx, pid, func(space *memory.Space) error {
			if hasPsutilProcess(space) {
				space.ReportHazard("holds a psutil.Process")
			}
			return nil
		})
	}
	return memory.Findings{}, err
}

func inspectProcessHandle(space *memory.Space) error {
	callsInfo, err := hotspot.PatchProcessHandle(space)
	if callsInfo || hasProcessInfoClass(space) {
		space.ReportHazard("uses ProcessHandle.info")
	}
	return err
}

// hasProcessInfoClass finds HotSpot's Symbol, a length and a name, for the native method of ProcessHandleImpl.Info.
func hasProcessInfoClass(space *memory.Space) bool {
	for range space.FindBytes([]byte("\x05\x00info0")) {
		return true
	}
	return false
}

// hasPsutilProcess finds an instance of psutil._pslinux.Process. Only its psutil.Process
// refers to it, so it starts with the reference count 1 and its type.
func hasPsutilProcess(space *memory.Space) bool {
	for object := range space.FindWords(func(word uint64) bool { return word == 1 }) {
		if isObjectWithSlots(space, object) && isPsutilProcessType(space, space.ReadWord(object+memory.WordSize)) {
			return true
		}
	}
	return false
}

// isObjectWithSlots rejects most candidates without following a pointer, whose page may be on disk.
func isObjectWithSlots(space *memory.Space, object uint64) bool {
	const gcHeadSize, minSlotCount, minAssignedCount, minAddress, maxAddress = 16, 5, 3, 1 << 16, 1 << 47
	isPointer := func(word uint64) bool { return word >= minAddress && word < maxAddress && word%memory.WordSize == 0 }
	if object%gcHeadSize != 0 || !isPointer(space.ReadWord(object-gcHeadSize)) || !isPointer(space.ReadWord(object+memory.WordSize)) {
		return false
	}
	assignedCount := 0
	for index := range uint64(minSlotCount) {
		if slot := space.ReadWord(object + (2+index)*memory.WordSize); isPointer(slot) {
			assignedCount++
		} else if slot != 0 {
			return false
		}
	}
	return assignedCount >= minAssignedCount
}

// isPsutilProcessType recognizes the type by its name and by one of its __slots__.
func isPsutilProcessType(space *memory.Space, objectType uint64) bool {
	const nameOffset, membersOffset, memberSize, maxMemberCount = 24, 240, 40, 8 // tp_name, tp_members, PyMemberDef
	if space.ReadString(space.ReadWord(objectType+nameOffset)) != "Process" {
		return false
	}
	members := space.ReadWord(objectType + membersOffset)
	for index := range uint64(maxMemberCount) {
		if space.ReadString(space.ReadWord(members+index*memberSize)) == "_procfs_path" {
			return true
		}
	}
	return false
}
