package procfs

import (
	"bytes"
	"io"
	"os"
)

// IsGoProgram looks for the header of the ELF note with Go's build ID, which linkers put in the executable's first page.
func IsGoProgram(pid int) bool {
	const noteTypeAndName = "\x04\x00\x00\x00Go\x00\x00"
	executable, err := os.Open(FormatPath(pid, "exe"))
	if err != nil {
		return false
	}
	defer executable.Close()
	firstPage, _ := io.ReadAll(io.LimitReader(executable, 4096)) // a short read lacks the note
	return bytes.Contains(firstPage, []byte(noteTypeAndName))
}
