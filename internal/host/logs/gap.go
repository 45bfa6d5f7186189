package logs

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/util/reservedfile"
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

const (
	gapFileName = "gaps-v1"
	// reservedGapFileSize holds the gaps of about 2,000 services.
	reservedGapFileSize = 256 << 10
)

// storedGap is the JSON form of a gap.
type storedGap struct {
	LineCount int       `json:"line_count"`
	LastTime  time.Time `json:"last_time"`
}

// loadGaps takes over the gaps that the previous process could not report. It precedes any other use of s.
func (s *Store) loadGaps(directory string) (err error) {
	s.gapFile, err = reservedfile.Open(filepath.Join(directory, gapFileName), reservedGapFileSize)
	var stored map[naming.ServiceIdentity]storedGap
	if content := s.gapFile.GetContent(); len(content) > 0 {
		err = json.Unmarshal(content, &stored)
	}
	for service, loaded := range stored {
		s.gaps[service] = gap{lineCount: loaded.LineCount, lastTime: loaded.LastTime}
	}
	if len(s.gaps) > 0 {
		s.flushMutex.Lock()
		defer s.flushMutex.Unlock()
		s.scheduleNoticeRetry()
	}
	return err
}

// saveGaps writes nothing while the gaps are unchanged, as they are on a disk with free space.
func (s *Store) saveGaps() {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	stored := map[naming.ServiceIdentity]storedGap{}
	for service, pending := range s.gaps {
		stored[service] = storedGap{LineCount: pending.lineCount, LastTime: pending.lastTime}
	}
	var content []byte
	var err error
	if len(stored) > 0 {
		content, err = json.Marshal(stored)
	}
	if err = errors.Join(err, s.gapFile.Write(content)); err != nil {
		s.warnings.Do(func() { slog.Warn("cannot save the counts of dropped lines", "error", err) })
	}
}
