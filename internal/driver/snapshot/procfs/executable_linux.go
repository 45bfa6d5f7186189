package procfs

import (
	"os"
	"path"
	"strings"
)

// ParseBaseName returns the last element of a path that /proc shows, without the suffix of a deleted file.
func ParseBaseName(shownPath string) string {
	return path.Base(strings.TrimSuffix(shownPath, " (deleted)"))
}

// HaveSameExecutable is false if either process has ended.
func HaveSameExecutable(firstPID, secondPID int) bool {
	first, firstError := os.Stat(FormatPath(firstPID, "exe"))
	second, secondError := os.Stat(FormatPath(secondPID, "exe"))
	return firstError == nil && secondError == nil && os.SameFile(first, second)
}
