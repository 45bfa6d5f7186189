package logs

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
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
	// FollowsDiscarded marks the oldest entry of a log that has discarded earlier ones.
	FollowsDiscarded bool
}

// IsNotice reports whether e stands for dropped or omitted lines.
func (e Entry) IsNotice() bool { return e.Source == PlatformSource && e.Revision == 0 }

// appendEntry encodes an entry as the line "c1:CRC32 UNIX_NANOSECONDS REVISION SOURCE TEXT".
func appendEntry(data []byte, entry Entry) []byte {
	start := len(data)
	data = append(data, make([]byte, checksumLength)...)
	data = append(strconv.AppendInt(data, entry.Time.UnixNano(), 10), ' ')
	data = append(strconv.AppendUint(data, uint64(entry.Revision), 10), ' ')
	data = append(append(append(append(data, entry.Source...), ' '), entry.Text...), '\n')
	appendChecksum(data[start:start], data[start+checksumLength:])
	return data
}

const checksumLength = len("c1:01234567 ")

// appendChecksum appends the prefix of a line: the version of the format, and the CRC-32 of the rest.
func appendChecksum(data, rest []byte) []byte {
	checksum := binary.BigEndian.AppendUint32(make([]byte, 0, 4), crc32.ChecksumIEEE(rest))
	return append(hex.AppendEncode(append(data, "c1:"...), checksum), ' ')
}

// removeChecksum returns line unchanged unless it starts with its checksum. A line of the
// first release, which has none, then parses as an entry, and a corrupt one does not.
func removeChecksum(line []byte) []byte {
	if len(line) > checksumLength && bytes.HasPrefix(line, appendChecksum(make([]byte, 0, checksumLength), line[checksumLength:])) {
		return line[checksumLength:]
	}
	return line
}

// appendDecoded skips the lines that are corrupt.
func appendDecoded(entries []Entry, data []byte) []Entry {
	for encoded := range bytes.Lines(data) {
		line, isComplete := strings.CutSuffix(strings.ToValidUTF8(string(removeChecksum(encoded)), "\uFFFD"), "\n")
		fields := strings.SplitN(line, " ", 4)
		if !isComplete || len(fields) != 4 {
			continue
		}
		nanoseconds, timeError := strconv.ParseInt(fields[0], 10, 64)
		revision, revisionError := strconv.ParseUint(fields[1], 10, 64)
		if timeError == nil && revisionError == nil {
			entries = append(entries, Entry{Time: time.Unix(0, nanoseconds), Revision: naming.Revision(revision), Source: fields[2], Text: fields[3]})
		}
	}
	return entries
}

// buffer holds up to maxBufferSize bytes of encoded entries and counts those that did not fit.
type buffer struct {
	data         []byte
	droppedCount int
}

func (b *buffer) add(encoded []byte) {
	if b.droppedCount > 0 || len(b.data)+len(encoded) > maxBufferSize {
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
