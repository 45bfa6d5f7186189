package http1

import "strings"

type byteSet [256]bool

var (
	crlf = []byte("\r\n")

	tokenBytes  = newByteSet(func(c byte) bool { return isAlphanumeric(c) || strings.IndexByte("!#$%&'*+-.^_`|~", c) >= 0 })
	hostBytes   = newByteSet(func(c byte) bool { return isAlphanumeric(c) || strings.IndexByte("-._~%:[]", c) >= 0 })
	valueBytes  = newByteSet(func(c byte) bool { return c == '\t' || c >= ' ' && c != 0x7f })
	targetBytes = newByteSet(func(c byte) bool { return c > ' ' && c != 0x7f })
	digitBytes  = newByteSet(isDigit)

	lowercaseBytes = func() (table [256]byte) {
		for index := range table {
			table[index] = byte(index)
			if 'A' <= index && index <= 'Z' {
				table[index] += 'a' - 'A'
			}
		}
		return table
	}()
)

func newByteSet(contains func(byte) bool) (set byteSet) {
	for index := range set {
		set[index] = contains(byte(index))
	}
	return set
}

// countLeading returns the length of the longest prefix of text whose bytes are all in set.
func countLeading(text []byte, set *byteSet) int {
	for index, character := range text {
		if !set[character] {
			return index
		}
	}
	return len(text)
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func isAlphanumeric(c byte) bool {
	return isDigit(c) || 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z'
}
