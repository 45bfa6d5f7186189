// Package redact removes the values of secrets from text, in time that does not depend on their number.
package redact

import (
	"slices"
	"strings"
)

const (
	// minPatternSize keeps values such as "1" from being redacted in unrelated text.
	minPatternSize = 4
	marker         = "[redacted]"
)

// Matcher is an Aho-Corasick automaton whose state shows how
// much of a stream's end may begin a match. It is safe for concurrent use.
type Matcher struct {
	patterns    []string
	longestSize int
	states      []state // the root is first
	rootEdges   [256]int32
	edges       map[uint64]int32 // by formatEdge
}

// state is a prefix of a pattern.
type state struct {
	size int32
	// fallback is the state of the longest proper suffix, and matchSize the size of the longest suffix that is a pattern.
	fallback, matchSize int32
}

func formatEdge(source int32, input byte) uint64 { return uint64(source)<<8 | uint64(input) }

// NewMatcher returns a matcher of secrets. Output is stored by line, so each
// line of a multi-line secret is a pattern.
func NewMatcher(secrets []string) *Matcher {
	m := &Matcher{states: []state{{}}, edges: map[uint64]int32{}}
	for _, secret := range secrets {
		for line := range strings.Lines(secret) {
			if line = strings.TrimSpace(line); len(line) >= minPatternSize {
				m.patterns, m.longestSize = append(m.patterns, line), max(m.longestSize, len(line))
			}
		}
	}
	slices.SortFunc(m.patterns, func(a, b string) int { return len(b) - len(a) })
	// A fallback is shorter than its state, so states are added in the order of their sizes.
	prefixStates := make([]int32, len(m.patterns))
	for offset := range m.longestSize {
		for index := 0; index < len(m.patterns) && offset < len(m.patterns[index]); index++ {
			prefixStates[index] = m.addEdge(prefixStates[index], m.patterns[index][offset])
			if offset+1 == len(m.patterns[index]) {
				m.states[prefixStates[index]].matchSize = int32(offset + 1)
			}
		}
	}
	return m
}

func (m *Matcher) addEdge(source int32, input byte) int32 {
	target, exists := m.edges[formatEdge(source, input)]
	if !exists {
		fallback := m.findNextState(m.states[source].fallback, input)
		target = int32(len(m.states))
		m.states = append(m.states, state{m.states[source].size + 1, fallback, m.states[fallback].matchSize})
		m.edges[formatEdge(source, input)] = target
		if source == 0 {
			m.rootEdges[input] = target
		}
	}
	return target
}

func (m *Matcher) findNextState(source int32, input byte) int32 {
	for ; source != 0; source = m.states[source].fallback {
		if target, exists := m.edges[formatEdge(source, input)]; exists {
			return target
		}
	}
	return m.rootEdges[input]
}

// GetLongestSize returns the size of the longest pattern, or zero if there is none.
func (m *Matcher) GetLongestSize() int { return m.longestSize }

// Redact returns text without the secrets.
func (m *Matcher) Redact(text string) string {
	stream := m.NewStream()
	return string(append(stream.RedactChunk([]byte(text)), stream.releaseText(len(stream.withheld))...))
}

// RedactLeadingFragment removes the end of a secret from the start of text, whose preceding bytes are unknown.
func (m *Matcher) RedactLeadingFragment(text []byte) []byte {
	prefixes, size := &Matcher{states: []state{{}}, edges: map[uint64]int32{}}, int32(0)
	for offset, input := range text[:min(len(text), m.longestSize)] {
		prefixes.addEdge(int32(offset), input) // so the index of each state is its size
	}
	for _, pattern := range m.patterns {
		var current int32
		for _, input := range []byte(pattern[1:]) {
			current = prefixes.findNextState(current, input)
		}
		size = max(size, current)
	}
	if size < minPatternSize {
		return text
	}
	return append([]byte(marker), text[size:]...)
}
