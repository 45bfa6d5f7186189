package telemetry

import (
	"sync"

	"cirrus.example/cirrus/internal/model/requestlog"
	"cirrus.example/cirrus/internal/util/redact"
)

// Secrets removes the secrets of an instance from the paths that a host stores. A nil one removes nothing.
// A controller redacts paths again, with the secrets of all retained revisions.
type Secrets struct{ getMatcher func() *redact.Matcher }

// NewSecrets builds no matcher, since it is part of a wake.
func NewSecrets(values []string) *Secrets {
	if len(values) == 0 {
		return nil
	}
	return &Secrets{sync.OnceValue(func() *redact.Matcher { return redact.GetMatcher(values) })}
}

func (s *Secrets) redactHead(head requestlog.Head) requestlog.Head {
	if s == nil {
		return head
	}
	return head.Redact(s.getMatcher())
}

// redactEncodedLine takes a result of requestlog.Line.Encode.
func redactEncodedLine(text string, knownSecrets []*Secrets) string {
	line, err := requestlog.Decode(text)
	if err != nil || len(knownSecrets) == 0 {
		return text
	}
	for _, secrets := range knownSecrets {
		line.Head = secrets.redactHead(line.Head)
	}
	return line.Encode()
}
