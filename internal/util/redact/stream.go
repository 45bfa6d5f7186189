package redact

// Stream redacts text that arrives in chunks. It withholds the bytes that may
// begin a secret, so its results can be cut anywhere. Overlapping secrets become one marker.
type Stream struct {
	matcher *Matcher
	state   int32
	// withheld starts at the position offset of the text.
	withheld []byte
	offset   int
	// matches are disjoint and sorted. One that starts before offset already has its marker.
	matches []span
}

type span struct{ start, end int }

// NewStream returns a stream at the start of a text.
func (m *Matcher) NewStream() *Stream { return &Stream{matcher: m} }

// RedactChunk returns the next part of the redacted text, which may be chunk itself.
func (s *Stream) RedactChunk(chunk []byte) []byte {
	if s.matcher.longestSize == 0 {
		return chunk
	}
	for _, input := range chunk {
		s.state, s.withheld = s.matcher.findNextState(s.state, input), append(s.withheld, input)
		s.addMatch(s.matcher.states[s.state].matchSize)
	}
	return s.releaseText(len(s.withheld) - int(s.matcher.states[s.state].size))
}

// addMatch records the last size bytes as confidential, unless they are too few.
func (s *Stream) addMatch(size int32) {
	if size < minPatternSize {
		return
	}
	end := s.offset + len(s.withheld)
	start := end - int(size)
	for count := len(s.matches); count > 0 && s.matches[count-1].end > start; count-- {
		start, s.matches = min(start, s.matches[count-1].start), s.matches[:count-1]
	}
	s.matches = append(s.matches, span{start, end})
}

// releaseText returns the redaction of the first size bytes of s.withheld.
func (s *Stream) releaseText(size int) []byte {
	output := make([]byte, 0, size)
	for _, input := range s.withheld[:size] {
		switch {
		case len(s.matches) == 0 || s.offset < s.matches[0].start:
			output = append(output, input)
		case s.offset == s.matches[0].start:
			output = append(output, marker...)
		case s.offset == s.matches[0].end-1:
			s.matches = s.matches[1:]
		}
		s.offset++
	}
	s.withheld = s.withheld[size:]
	if len(s.withheld) == 0 {
		s.withheld = nil // An idle stream holds no buffer.
	}
	return output
}

// GetWithheld returns the unredacted bytes with which another stream can continue the text.
func (s *Stream) GetWithheld() []byte { return s.withheld }

// Flush returns the rest of a text that may have been cut inside a secret, and starts a new text.
func (s *Stream) Flush() []byte {
	s.addMatch(s.matcher.states[s.state].size)
	s.state = 0
	return s.releaseText(len(s.withheld))
}
