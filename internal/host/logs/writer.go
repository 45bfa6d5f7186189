package logs

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/util/redact"
)

// maxLineSize is the size at which a line is split into several entries.
const maxLineSize = 16 << 10

// Writer splits the output of one source into entries. It is safe for concurrent use.
type Writer struct {
	store    *Store
	service  naming.ServiceIdentity
	revision naming.Revision
	source   string
	redactor Redactor

	mutex       sync.Mutex
	stream      *redact.Stream // nil unless it withholds bytes, so that a suspended instance's writer is small
	partialLine []byte
	isClosed    bool
}

// NewWriter returns a writer to the log of a service. source contains no space.
func (s *Store) NewWriter(service naming.ServiceIdentity, revision naming.Revision, source string, redactor Redactor) *Writer {
	return &Writer{store: s, service: service, revision: revision, source: source, redactor: redactor}
}

// AppendMessage adds a message of the platform to the log of a service.
func (s *Store) AppendMessage(service naming.ServiceIdentity, revision naming.Revision, message string) {
	s.NewWriter(service, revision, PlatformSource, Redactor{}).WriteChunk([]byte(message + "\n"))
}

// WriteChunk adds output that need not end at a line boundary.
func (w *Writer) WriteChunk(chunk []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.stream == nil {
		w.stream = redact.GetMatcher(w.redactor.secrets).NewStream()
	}
	w.addTextLocked(w.stream.RedactChunk(chunk))
	if len(w.stream.GetWithheld()) == 0 {
		w.stream = nil
	}
	if w.isClosed {
		w.flushLocked()
	}
}

func (w *Writer) addTextLocked(redacted []byte) {
	for line := range bytes.Lines(redacted) {
		w.partialLine = append(w.partialLine, line...)
		for len(w.partialLine) > maxLineSize+len("\r\n") {
			end := maxLineSize
			for end > maxLineSize-utf8.UTFMax && !utf8.RuneStart(w.partialLine[end]) {
				end--
			}
			w.emitEntry(string(w.partialLine[:end]))
			w.partialLine = slices.Delete(w.partialLine, 0, end)
		}
		if line[len(line)-1] == '\n' {
			w.endLineLocked()
		}
	}
}

// Close stores an unterminated last line. Later chunks are stored without buffering.
func (w *Writer) Close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed = true
	w.flushLocked()
}

func (w *Writer) flushLocked() {
	if w.stream != nil {
		w.addTextLocked(w.stream.Flush())
	}
	if len(w.partialLine) > 0 {
		w.endLineLocked()
	}
}

func (w *Writer) endLineLocked() {
	line := strings.TrimSuffix(strings.TrimSuffix(string(w.partialLine), "\n"), "\r")
	w.emitEntry(line)
	w.partialLine = w.partialLine[:0]
}

func (w *Writer) emitEntry(text string) {
	w.store.appendEncoded(w.service, appendEntry(nil, Entry{Time: time.Now(), Revision: w.revision, Source: w.source, Text: text}))
}
