package logs

import (
	"cirrus.example/cirrus/internal/util/redact"
)

// Redactor removes the values of secrets from text. The zero value removes nothing.
type Redactor struct {
	secrets []string
}

// NewRedactor returns a redactor of secrets. It does no work, since every wake and suspended instance has one.
func NewRedactor(secrets []string) Redactor { return Redactor{secrets} }

// Redact returns text without the secrets.
func (r Redactor) Redact(text string) string { return redact.GetMatcher(r.secrets).Redact(text) }
