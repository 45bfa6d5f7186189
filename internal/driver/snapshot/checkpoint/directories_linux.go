package checkpoint

import (
	"encoding/binary"
	"math"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The offsets of the oldest entry of a tmpfs directory and of its end: DIR_OFFSET_MIN and DIR_OFFSET_EOD in fs/libfs.c.
const (
	firstEntryOffset     = 3
	endOfDirectoryOffset = math.MaxInt32
)

// saveDirectoryPosition returns the position to restore, or an error if that may select other entries after a restore.
func (s *saver) saveDirectoryPosition(open *openFile, position int64) (int64, error) {
	if position == 0 {
		return position, nil
	}
	reopened, err := unix.Open(open.formatProcPath(), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(reopened)
	if s.isRecreatedDirectory(open) && hasReproducibleOffsets(reopened, position) {
		return position, nil
	}
	if _, err := unix.Seek(reopened, position, unix.SEEK_SET); err != nil {
		return 0, err
	}
	// On an overlay, the app's description keeps the listing of its first read, and a restored one does not.
	if !isAtEndOfDirectory(open.descriptor) || !isAtEndOfDirectory(reopened) {
		return 0, newUnsupportedError("a partly read directory")
	}
	// If the unread entries were deleted, a restore gives position to another entry. getdents has moved it to the end.
	return unix.Seek(reopened, 0, unix.SEEK_CUR)
}

// isAtEndOfDirectory consumes no entry: getdents fails with EINVAL if the next one does not fit the buffer.
func isAtEndOfDirectory(descriptor int) bool {
	_, err := unix.Getdents(descriptor, make([]byte, 1))
	return err == nil
}

// isRecreatedDirectory is false without a Suspension, since only a resume is certain to run on this kernel.
func (s *saver) isRecreatedDirectory(open *openFile) bool {
	if s.Suspension == nil {
		return false
	}
	_, isScratch := s.scratchInode[open.id]
	return isScratch || s.Suspension.RecreatesDirectory != nil && s.Suspension.RecreatesDirectory(open.path)
}

// hasReproducibleOffsets reads a directory from its start. It reports whether position is the offset of an entry, and
// creating the entries in reverse order gives each its present offset: those must descend to firstEntryOffset without a gap.
// That excludes the merged directories of an overlay, and the tmpfs of older kernels, whose offsets ascend.
func hasReproducibleOffsets(descriptor int, position int64) bool {
	var record unix.Dirent
	var nextOffsets []int64 // Each record has the offset of its successor.
	for buffer := make([]byte, 32<<10); ; {
		size, err := unix.Getdents(descriptor, buffer)
		if err != nil {
			return false
		} else if size == 0 {
			break
		}
		for data := buffer[:size]; len(data) > 0; data = data[binary.NativeEndian.Uint16(data[unsafe.Offsetof(record.Reclen):]):] {
			if data[unsafe.Offsetof(record.Type)] == unix.DT_SOCK { // A restore creates it again with bind.
				return false
			}
			nextOffsets = append(nextOffsets, int64(binary.NativeEndian.Uint64(data[unsafe.Offsetof(record.Off):])))
		}
	}
	entryCount := len(nextOffsets) - 2 // without "." and ".."
	if entryCount < 1 || nextOffsets[entryCount+1] != endOfDirectoryOffset {
		return false
	}
	newestOffset := int64(firstEntryOffset + entryCount - 1)
	for index, offset := range nextOffsets[1 : entryCount+1] {
		if offset != newestOffset-int64(index) {
			return false
		}
	}
	return position >= firstEntryOffset && position <= newestOffset
}
