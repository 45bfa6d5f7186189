package logs

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/model/naming"
)

// Sources that are not instances.
const (
	BootSource     = "boot"
	PlatformSource = "cirrus"
)

// Entry is one line of output.
type Entry struct {
	Time     time.Time
	Revision naming.Revision
	Source   string // an instance ID, BootSource or PlatformSource
	Text     string // valid UTF-8 without a line feed
}

// appendEntry encodes an entry as the line "UNIX_NANOSECONDS REVISION SOURCE TEXT".
func appendEntry(data []byte, entry Entry) []byte {
	return fmt.Appendf(data, "%d %d %s %s\n", entry.Time.UnixNano(), uint64(entry.Revision), entry.Source, entry.Text)
}

// appendDecoded skips the lines that a power loss has damaged.
func appendDecoded(entries []Entry, data []byte) []Entry {
	for line := range strings.Lines(strings.ToValidUTF8(string(data), "\uFFFD")) {
		line, isComplete := strings.CutSuffix(line, "\n")
		fields := strings.SplitN(line, " ", 4)
		if !isComplete || len(fields) != 4 {
			continue
		}
		nanoseconds, timeError := strconv.ParseInt(fields[0], 10, 64)
		revision, revisionError := strconv.ParseUint(fields[1], 10, 64)
		if timeError == nil && revisionError == nil {
			entries = append(entries, Entry{time.Unix(0, nanoseconds), naming.Revision(revision), fields[2], fields[3]})
		}
	}
	return entries
}

// buffer holds up to segmentSize bytes of encoded entries and counts those that did not fit.
type buffer struct {
	data         []byte
	droppedCount int
}

func (b *buffer) add(encoded []byte) {
	if b.droppedCount > 0 || len(b.data)+len(encoded) > segmentSize {
		b.droppedCount++
		return
	}
	b.data = append(b.data, encoded...)
}

// take empties the buffer.
func (b *buffer) take() []byte {
	data := b.data
	if b.droppedCount > 0 {
		text := fmt.Sprintf("dropped %d lines: the service writes faster than its log is stored or read", b.droppedCount)
		data = appendEntry(data, Entry{Time: time.Now(), Source: PlatformSource, Text: text})
	}
	*b = buffer{}
	return data
}
