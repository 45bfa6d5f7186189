package requestlog

import (
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func TestParseHeadKeepsOnlyBoundedText(t *testing.T) {
	const requestID = "7b8c58a8416928c32cba67f773fadf18"
	const fields = " HTTP/1.1\r\nHost: web\r\nCookie: X-Forwarded-For: 6.6.6.6\r\nX-Forwarded-For: 10.0.0.1, ::1\r\n" +
		"Cirrus-Request-Id: " + requestID + "\r\n\r\n"
	for requestLine, expected := range map[string][2]string{
		"GET /":                                {"GET", "/"},
		"OPTIONS *":                            {"OPTIONS", "*"},
		"POST /a/b?token=secret":               {"POST", "/a/b"},
		"GET /a#token=secret":                  {"GET", "/a"},
		"GET /caf\xc3\xa9/\xff":                {"GET", "/café/\uFFFD"},
		"GET /" + strings.Repeat("é", 200):     {"GET", "/" + strings.Repeat("é", 127) + "\uFFFD…"},
		strings.Repeat("M", 100) + " /a?b=c d": {strings.Repeat("M", 32) + "…", "/a"},
	} {
		id, method, path, client := ParseHead([]byte(requestLine + fields)).Split()
		require.Equal(t, []string{requestID, expected[0], expected[1], "10.0.0.1, ::1"}, []string{id, method, path, client})
	}
}

func FuzzHeadGivesOneValidLine(f *testing.F) {
	for _, text := range []string{"", "GET", "GET /a", "\nCirrus-Request-Id: ", "X-Forwarded-For: X-Forwarded-For: \xff"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		line := Line{Head: ParseHead(text), Outcome: OutcomeComplete}
		require.True(t, utf8.ValidString(line.Encode()))
		_, err := Decode(line.Encode())
		require.NoError(t, err)
	})
}

func TestLineKeepsItsStoredFormat(t *testing.T) {
	const stored = "q1 1800000000000001 502 3000 20 1000 instance_failed 00ff GET /a"
	line := Line{
		Head: "00ff GET /a ", StartTime: time.UnixMicro(1800000000000001), Status: 502, Outcome: "instance_failed",
		Duration: 3 * time.Millisecond, Queue: 20 * time.Microsecond, Wake: time.Millisecond,
	}
	require.Equal(t, stored, line.Encode())
	for _, text := range []string{stored, stored + " later-field"} {
		decoded, err := Decode(text)
		require.NoError(t, err)
		require.Equal(t, line, decoded)
	}
	for _, text := range []string{"", "q2" + stored[2:], strings.Replace(stored, "502", "x", 1), stored[:30]} {
		_, err := Decode(text)
		require.Error(t, err, text)
	}
}
