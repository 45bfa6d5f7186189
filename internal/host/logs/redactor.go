package logs

import (
	"cmp"
	"slices"
	"strings"
)

const (
	// minSecretSize keeps values such as "1" from being redacted in unrelated text.
	minSecretSize = 4
	redactedText  = "[redacted]"
)

// Redactor removes the values of secrets from text. The zero value removes nothing.
type Redactor struct {
	secrets []string // longest first, because one can be a prefix of another
}

// NewRedactor returns a redactor of secrets. Output is stored by line, so each
// line of a multi-line secret is redacted by itself.
func NewRedactor(secrets []string) (redactor Redactor) {
	for _, secret := range secrets {
		for line := range strings.Lines(secret) {
			if line = strings.TrimSpace(line); len(line) >= minSecretSize {
				redactor.secrets = append(redactor.secrets, line)
			}
		}
	}
	slices.SortFunc(redactor.secrets, func(a, b string) int { return cmp.Compare(len(b), len(a)) })
	return redactor
}

func (r Redactor) getLongestSize() int {
	if len(r.secrets) == 0 {
		return 0
	}
	return len(r.secrets[0])
}

// Redact returns text without the secrets.
func (r Redactor) Redact(text string) string {
	redacted, _ := r.redactPrefix(text, len(text))
	return redacted
}

// redactPrefix returns the redaction of text[:end], where end is minEnd or the
// end of a secret that spans minEnd.
func (r Redactor) redactPrefix(text string, minEnd int) (redacted string, end int) {
	if !slices.ContainsFunc(r.secrets, func(secret string) bool { return strings.Contains(text, secret) }) {
		return text[:minEnd], minEnd
	}
	var output []byte
	for end < minEnd {
		if index := slices.IndexFunc(r.secrets, func(secret string) bool { return strings.HasPrefix(text[end:], secret) }); index >= 0 {
			output, end = append(output, redactedText...), end+len(r.secrets[index])
		} else {
			output, end = append(output, text[end]), end+1
		}
	}
	return string(output), end
}
