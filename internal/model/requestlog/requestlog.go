// Package requestlog defines what tenants are shown of a request, and its encoding in a request log.
package requestlog

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/util/redact"
)

// The outcomes that are no value of Cirrus-Error.
const (
	OutcomeComplete     = "complete"
	OutcomeClientClosed = "client_closed"
	// OutcomeRouterLost means that the host lost the session of the request, for example in a crash of the router.
	OutcomeRouterLost = "router_lost"
)

// The limits on the values that a client chooses.
const (
	maxMethodLength = 32
	maxPathLength   = 256
	maxClientLength = 128
)

// truncationMark ends a value that was over its limit.
const truncationMark = "…"

// Head is "ID METHOD PATH CLIENT". It is one string, so that a request costs one allocation, and need not be valid UTF-8.
type Head string

// ParseHead copies the values from a request head that a router has rewritten for the app.
// It omits the query, which often carries credentials.
func ParseHead(text []byte) Head {
	method, target, _ := bytes.Cut(text, []byte(" "))
	pathLength := 0
	for pathLength < len(target) && target[pathLength] != ' ' && target[pathLength] != '?' && target[pathLength] != '#' {
		pathLength++
	}
	head := append(make([]byte, 0, 512), findRequestID(text)...)
	head = appendTruncated(append(head, ' '), method, maxMethodLength)
	head = appendTruncated(append(head, ' '), target[:pathLength], maxPathLength)
	return Head(appendTruncated(append(head, ' '), findClient(text), maxClientLength))
}

// FormatUnknownHead returns the head of a request of which only the ID remains.
func FormatUnknownHead(id string) Head { return Head(id + " - - ") }

// findRequestID returns the value of the last field, which a router always makes Cirrus-Request-Id.
func findRequestID(text []byte) []byte {
	const prefix, idLength, suffix = "\nCirrus-Request-Id: ", 32, "\r\n\r\n"
	field := text[max(0, len(text)-len(prefix)-idLength-len(suffix)):]
	if value, isFound := bytes.CutPrefix(field, []byte(prefix)); isFound {
		return bytes.TrimSuffix(value, []byte(suffix))
	}
	return nil
}

// findClient returns the value of X-Forwarded-For, which only the router sets.
// The search starts at the name, and not at the line feed, since few bytes of a head are "X".
func findClient(text []byte) []byte {
	for {
		before, after, isFound := bytes.Cut(text, []byte("X-Forwarded-For: "))
		if !isFound || bytes.HasSuffix(before, []byte("\n")) {
			value, _, _ := bytes.Cut(after, []byte("\r"))
			return value
		}
		text = after
	}
}

func appendTruncated(output, value []byte, maxLength int) []byte {
	if len(value) > maxLength {
		return append(append(output, value[:maxLength]...), truncationMark...)
	}
	return append(output, value...)
}

// String returns h in valid UTF-8.
func (h Head) String() string { return strings.ToValidUTF8(string(h), "\uFFFD") }

// Split returns the values in valid UTF-8. client is that of X-Forwarded-For.
func (h Head) Split() (id, method, path, client string) {
	id, rest, _ := strings.Cut(h.String(), " ")
	method, rest, _ = strings.Cut(rest, " ")
	path, client, _ = strings.Cut(rest, " ")
	return id, method, path, client
}

// Redact returns h without the secrets in its path. Webhook URLs often hold one.
func (h Head) Redact(secrets *redact.Matcher) Head {
	id, method, path, client := h.Split()
	start, isTruncated := strings.CutSuffix(path, truncationMark)
	redacted := secrets.RedactPath(start, isTruncated)
	if redacted == start {
		return h
	}
	return Head(id + " " + method + " " + redacted + path[len(start):] + " " + client)
}

// Line is a request that has ended. The log entry around it has the revision and the instance.
type Line struct {
	// Head is stored without its client.
	Head      Head
	StartTime time.Time
	// Status is zero without a response.
	Status int
	// Outcome is one of the Outcome constants or a value of Cirrus-Error.
	Outcome               string
	Duration, Queue, Wake time.Duration
}

// IsFailure reports whether the request got no response, a 5xx, a refusal or an abort.
func (l *Line) IsFailure() bool {
	return l.Status == 0 || l.Status >= 500 || l.Outcome != OutcomeComplete && l.Outcome != OutcomeClientClosed
}

const (
	formatVersion = "q1"
	fieldCount    = 10
)

// Encode returns "q1 START STATUS DURATION QUEUE WAKE OUTCOME ID METHOD PATH", with times in
// microseconds. A later release may append fields.
func (l *Line) Encode() string {
	text := append(make([]byte, 0, 512), formatVersion...)
	for _, number := range [...]int64{
		l.StartTime.UnixMicro(), int64(l.Status), l.Duration.Microseconds(), l.Queue.Microseconds(), l.Wake.Microseconds(),
	} {
		text = strconv.AppendInt(append(text, ' '), number, 10)
	}
	id, method, path, _ := l.Head.Split()
	for _, value := range [...]string{l.Outcome, id, method, path} {
		text = append(append(text, ' '), value...)
	}
	return string(text)
}

// Decode is the inverse of Line.Encode.
func Decode(text string) (Line, error) {
	fields := strings.Split(text, " ")
	if len(fields) < fieldCount || fields[0] != formatVersion {
		return Line{}, fmt.Errorf("request line %.20q does not have the format %s", text, formatVersion)
	}
	var numbers [5]int64
	for index := range numbers {
		var err error
		if numbers[index], err = strconv.ParseInt(fields[1+index], 10, 64); err != nil {
			return Line{}, fmt.Errorf("decode request line: %w", err)
		}
	}
	return Line{
		StartTime: time.UnixMicro(numbers[0]),
		Status:    int(numbers[1]),
		Duration:  time.Duration(numbers[2]) * time.Microsecond,
		Queue:     time.Duration(numbers[3]) * time.Microsecond,
		Wake:      time.Duration(numbers[4]) * time.Microsecond,
		Outcome:   fields[6],
		Head:      Head(strings.Join(fields[7:fieldCount], " ") + " "),
	}, nil
}
