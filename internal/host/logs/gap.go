package logs

import (
	"bytes"
	"fmt"
	"time"
)

// gap counts consecutive entries that could not be written. The zero value has none.
type gap struct {
	lineCount int
	// lastTime is that of the last buffered entry, so that a follower that has received it does not get the notice.
	lastTime time.Time
}

func (g gap) addOutput(output buffer) gap {
	g.lineCount += output.droppedCount
	var lastLine []byte
	for lastLine = range bytes.Lines(output.data) {
		g.lineCount++
	}
	if entries := appendDecoded(nil, lastLine); len(entries) > 0 {
		g.lastTime = entries[0].Time
	}
	return g
}

// encodeNotice returns the entry that reports the gap, or nil if lineCount is zero.
func (g gap) encodeNotice() []byte {
	if g.lineCount == 0 {
		return nil
	}
	text := fmt.Sprintf("dropped %d lines: the host could not write them to its disk", g.lineCount)
	return appendEntry(nil, Entry{Time: g.lastTime, Source: PlatformSource, Text: text})
}
