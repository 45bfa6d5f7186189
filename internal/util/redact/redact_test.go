package redact

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func redactNaively(secrets []string, text string) (redacted string) {
	matchEnd := 0
	for offset := range len(text) {
		isInMatch := offset < matchEnd
		for _, secret := range secrets {
			if strings.HasPrefix(text[offset:], secret) {
				matchEnd = max(matchEnd, offset+len(secret))
			}
		}
		if offset >= matchEnd {
			redacted += text[offset : offset+1]
		} else if !isInMatch {
			redacted += marker
		}
	}
	return redacted
}

func TestStreamAgreesWithANaiveSearchForAnyChunks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateText := func(size int) string {
		text := make([]byte, size)
		for index := range text {
			text[index] = "ab"[random.IntN(2)]
		}
		return string(text)
	}
	for range 5000 {
		secrets, text := []string{generateText(4), generateText(5), generateText(4 + random.IntN(8))}, generateText(60)+"\n"
		matcher := NewMatcher(secrets)
		stream, redacted := matcher.NewStream(), ""
		for rest := []byte(text); len(rest) > 0; {
			size := 1 + random.IntN(min(9, len(rest)))
			redacted, rest = redacted+string(stream.RedactChunk(rest[:size])), rest[size:]
		}
		require.Equal(t, redactNaively(secrets, text), redacted, "secrets %q in %q", secrets, text)
		require.Equal(t, redactNaively(secrets, text[:60]), matcher.Redact(text[:60]))
	}
}

func TestFragmentsAtACutAreRedacted(t *testing.T) {
	matcher := NewMatcher([]string{"0123456789"})
	stream := matcher.NewStream()
	require.Equal(t, "key=", string(stream.RedactChunk([]byte("key=01234"))))
	require.Equal(t, marker, string(stream.Flush()))
	require.Equal(t, marker+" ok", string(matcher.RedactLeadingFragment([]byte("56789 ok"))))
	require.Equal(t, "5678 ok", string(matcher.RedactLeadingFragment([]byte("5678 ok"))))
}

// A search for each pattern at each byte would need 4e11 comparisons, and exceed the timeout of the tests.
func TestSecretWithManyLines(t *testing.T) {
	var secret strings.Builder
	for index := range 20_000 {
		fmt.Fprintf(&secret, "%05d\n", index)
	}
	filler := strings.Repeat("x", 20<<20)
	require.True(t, NewMatcher([]string{secret.String()}).Redact(filler+"01234") == filler+marker)
}
