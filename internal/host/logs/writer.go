package logs

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"cirrus.example/cirrus/internal/naming"
)

const (
	// maxLineSize is the size at which a line is split into several entries.
	maxLineSize = 16 << 10
	// minSecretSize keeps values such as "1" from being redacted in unrelated text.
	minSecretSize = 4
	redactedText  = "[redacted]"
)

// Redactor removes the values of secrets from text. The zero value removes nothing.
type Redactor struct {
	replacer    *strings.Replacer
	longestSize int
}

// NewRedactor returns a redactor of secrets. Output is stored by line, so each
// line of a multi-line secret is redacted by itself.
func NewRedactor(secrets []string) Redactor {
	var lines []string
	for _, secret := range secrets {
		for line := range strings.Lines(secret) {
			if line = strings.TrimSpace(line); len(line) >= minSecretSize {
				lines = append(lines, line)
			}
		}
	}
	if len(lines) == 0 {
		return Redactor{}
	}
	// The first match wins, and one secret can be a prefix of another.
	slices.SortFunc(lines, func(a, b string) int { return cmp.Compare(len(b), len(a)) })
	var pairs []string
	for _, line := range lines {
		pairs = append(pairs, line, redactedText)
	}
	return Redactor{replacer: strings.NewReplacer(pairs...), longestSize: len(lines[0])}
}

// Redact returns text without the secrets.
func (r Redactor) Redact(text string) string {
	if r.replacer == nil {
		return text
	}
	return r.replacer.Replace(text)
}

// Writer splits the output of one source into entries. It is safe for concurrent use.
type Writer struct {
	store      *Store
	serviceKey string
	revision   naming.Revision
	source     string
	redactor   Redactor

	mutex       sync.Mutex
	partialLine []byte
	isClosed    bool
}

// NewWriter returns a writer to the log of a service. source contains no space.
func (s *Store) NewWriter(serviceKey string, revision naming.Revision, source string, redactor Redactor) *Writer {
	return &Writer{store: s, serviceKey: serviceKey, revision: revision, source: source, redactor: redactor}
}

// AppendMessage adds a message of the platform to the log of a service.
func (s *Store) AppendMessage(serviceKey string, revision naming.Revision, message string) {
	s.NewWriter(serviceKey, revision, PlatformSource, Redactor{}).WriteChunk([]byte(message + "\n"))
}

// WriteChunk adds output that need not end at a line boundary.
func (w *Writer) WriteChunk(chunk []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for line := range bytes.Lines(chunk) {
		w.partialLine = append(w.partialLine, line...)
		if line[len(line)-1] == '\n' || w.isClosed {
			w.endLineLocked()
		} else if len(w.partialLine) > maxLineSize+w.redactor.longestSize {
			// The end stays in the buffer because it may be the start of a secret.
			rest := w.emitFullEntries(w.redactor.Redact(string(w.partialLine)), w.redactor.longestSize)
			w.partialLine = append(w.partialLine[:0], rest...)
		}
	}
}

// Close stores an unterminated last line. Later chunks are stored without buffering.
func (w *Writer) Close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed = true
	if len(w.partialLine) > 0 {
		w.endLineLocked()
	}
}

func (w *Writer) endLineLocked() {
	line := strings.TrimSuffix(strings.TrimSuffix(string(w.partialLine), "\n"), "\r")
	w.emitEntry(w.emitFullEntries(w.redactor.Redact(line), 0))
	w.partialLine = w.partialLine[:0]
}

// emitFullEntries stores entries of about maxLineSize from the start of text
// and returns the rest, which has at least retainedSize bytes if text has.
func (w *Writer) emitFullEntries(text string, retainedSize int) string {
	for len(text) > maxLineSize+retainedSize {
		end := maxLineSize
		for end > maxLineSize-utf8.UTFMax && !utf8.RuneStart(text[end]) {
			end--
		}
		w.emitEntry(text[:end])
		text = text[end:]
	}
	return text
}

func (w *Writer) emitEntry(text string) {
	w.store.appendEncoded(w.serviceKey, appendEntry(nil, Entry{time.Now(), w.revision, w.source, text}))
}
