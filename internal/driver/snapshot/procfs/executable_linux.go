package procfs

import "os"

// HaveSameExecutable is false if either process has ended.
func HaveSameExecutable(firstPID, secondPID int) bool {
	first, firstError := os.Stat(FormatPath(firstPID, "exe"))
	second, secondError := os.Stat(FormatPath(secondPID, "exe"))
	return firstError == nil && secondError == nil && os.SameFile(first, second)
}
