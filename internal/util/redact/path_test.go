package redact

import (
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func listEncodings(secret string) []string {
	return []string{
		secret, url.PathEscape(secret), url.QueryEscape(secret), url.QueryEscape(url.QueryEscape(secret)),
		strings.NewReplacer("+", "%2b", "/", "%2f", "%", "%25", "Z", "%5a").Replace(secret),
	}
}

func TestPathIsRedactedInEveryEncoding(t *testing.T) {
	secrets := []string{"q7Zk+Vt3/9xLmP2aRw8sYb==", "two words+é", "100%41%"}
	matcher := NewMatcher(secrets)
	for _, secret := range secrets {
		for _, encoded := range listEncodings(secret) {
			require.Equal(t, "/a%20b+%zz/[redacted]/%4", matcher.RedactPath("/a%20b+%zz/"+encoded+"/%4", false), encoded)
			require.Equal(t, "/[redacted]", matcher.RedactPath("/"+encoded, false), encoded)
		}
	}
	require.Equal(t, "/two%20words", matcher.RedactPath("/two%20words", false))
}

func TestTruncatedPathHasNoPartOfASecret(t *testing.T) {
	const secret = "q7Zk+Vt3/9 xLmP2aRw8sYb=="
	matcher, padding := NewMatcher([]string{secret}), strings.Repeat("_", 200)
	for _, encoded := range listEncodings(secret) {
		for size := range len(encoded) + 1 {
			require.Regexp(t, `^_{150,}$`, matcher.RedactPath(padding+encoded[:size], true))
		}
	}
}

func TestTruncatedPathDoesNotConfirmAGuessedPrefix(t *testing.T) {
	matcher, padding := NewMatcher([]string{"correct-secret"}), strings.Repeat("_", 200)
	for _, guesses := range [][2]string{{"c", "x"}, {"correct-s", "correct-x"}} {
		require.Equal(t, matcher.RedactPath(padding+guesses[0], true), matcher.RedactPath(padding+guesses[1], true))
	}
}
