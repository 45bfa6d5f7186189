package redact

import (
	"encoding/hex"
	"strings"
)

// maxDecodingDepth covers a URL that is itself a parameter of a URL.
const maxDecodingDepth = 2

// RedactPath returns a URL's path without the secrets, whichever of their bytes are percent-encoded.
//
// If isTruncated, it also removes an end as long as the longest secret, which may hold the start of one. Removing
// only a matching end would let anyone who can send a request and read its path guess a secret byte by byte.
func (m *Matcher) RedactPath(path string, isTruncated bool) string {
	if m.longestSize == 0 {
		return path
	}
	search := pathSearch{matcher: m, pathSize: len(path), keptSize: len(path), isTruncated: isTruncated}
	search.markSecrets(decodedPath{text: path}, 0)
	if search.isSecret == nil {
		return path[:search.keptSize]
	}
	var output strings.Builder
	for offset := range search.keptSize {
		if !search.isSecret[offset] {
			output.WriteByte(path[offset])
		} else if offset == 0 || !search.isSecret[offset-1] {
			output.WriteString(marker)
		}
	}
	return output.String()
}

// decodedPath is one reading of a path.
type decodedPath struct {
	text string
	// offsets has the offset in the path of each byte of text, and of its end. It is nil if text is the path.
	offsets []int
}

func (p decodedPath) getOffset(index int) int {
	if p.offsets == nil {
		return index
	}
	return p.offsets[index]
}

// decodeEscapes keeps an invalid escape, for which net/url would reject the whole path. "+" becomes plusValue.
func (p decodedPath) decodeEscapes(plusValue byte) decodedPath {
	text, offsets := make([]byte, 0, len(p.text)), make([]int, 0, len(p.text)+1)
	for index := 0; index < len(p.text); index++ {
		value := []byte{p.text[index]}
		offsets = append(offsets, p.getOffset(index))
		if value[0] == '+' {
			value[0] = plusValue
		} else if value[0] == '%' && index+2 < len(p.text) {
			if _, err := hex.Decode(value, []byte(p.text[index+1:index+3])); err == nil {
				index += 2
			}
		}
		text = append(text, value[0])
	}
	return decodedPath{string(text), append(offsets, p.getOffset(len(p.text)))}
}

// pathSearch combines the matches in all readings of a path.
type pathSearch struct {
	matcher            *Matcher
	pathSize, keptSize int
	isTruncated        bool
	// isSecret has an element for each byte of the path, or is nil without a match.
	isSecret []bool
}

func (s *pathSearch) markSecrets(path decodedPath, depth int) {
	var current int32
	for index := range len(path.text) {
		current = s.matcher.findNextState(current, path.text[index])
		if size := int(s.matcher.states[current].matchSize); size > 0 {
			s.markRange(path.getOffset(index+1-size), path.getOffset(index+1))
		}
	}
	if s.isTruncated {
		const incompleteEscapeSize = len("%2") * maxDecodingDepth
		s.keptSize = min(s.keptSize, path.getOffset(max(0, len(path.text)-s.matcher.longestSize-incompleteEscapeSize)))
	}
	if depth < maxDecodingDepth && strings.Contains(path.text, "%") {
		s.markSecrets(path.decodeEscapes('+'), depth+1)
	}
	if depth < maxDecodingDepth && strings.Contains(path.text, "+") { // A form encoder writes a space as "+".
		s.markSecrets(path.decodeEscapes(' '), depth+1)
	}
}

func (s *pathSearch) markRange(start, end int) {
	if s.isSecret == nil {
		s.isSecret = make([]bool, s.pathSize)
	}
	for offset := start; offset < end; offset++ {
		s.isSecret[offset] = true
	}
}
