// Package logtail selects the end of a log. A notice, which reports missing lines, does not count as a line.
package logtail

// CountLines returns the number of entries that are not notices.
func CountLines[Entry any](entries []Entry, isNotice func(Entry) bool) (lineCount int) {
	for _, entry := range entries {
		if !isNotice(entry) {
			lineCount++
		}
	}
	return lineCount
}

// Select returns the last lineCount lines with the notices that follow the first of them. If entries has fewer lines,
// it returns all entries, since every notice may then stand for a requested line.
func Select[Entry any](entries []Entry, lineCount int, isNotice func(Entry) bool) []Entry {
	start := len(entries)
	for start > 0 && lineCount > 0 {
		if start--; !isNotice(entries[start]) {
			lineCount--
		}
	}
	return entries[start:]
}
