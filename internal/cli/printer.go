package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

// printer writes results to stdout, and progress and warnings to stderr.
type printer struct {
	stdout, stderr io.Writer
	useJSON        bool
}

// row is one line of a table.
type row []any

// printTable prints rows in aligned columns, or with --json prints result on one line.
func (p printer) printTable(result proto.Message, rows ...row) error {
	if p.useJSON {
		data, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(result)
		if err != nil {
			return err
		}
		return p.printJSON(data)
	}
	buffer := bufio.NewWriter(p.stdout) // The tabwriter writes each cell separately.
	table := tabwriter.NewWriter(buffer, 0, 0, 2, ' ', 0)
	for _, cells := range rows {
		texts := make([]string, len(cells))
		for index, cell := range cells {
			texts[index] = escapeControlCharacters(fmt.Sprint(cell), "")
		}
		fmt.Fprintln(table, strings.Join(texts, "\t"))
	}
	return errors.Join(table.Flush(), buffer.Flush())
}

// printJSON prints data on one line. It also escapes the control characters that JSON allows in a string.
func (p printer) printJSON(data json.RawMessage) error {
	compact, err := json.Marshal(data)
	if err != nil {
		return err
	}
	var line strings.Builder
	for _, character := range string(compact) {
		if isTerminalControl(character) {
			fmt.Fprintf(&line, `\u%04x`, character)
		} else {
			line.WriteRune(character)
		}
	}
	_, err = fmt.Fprintln(p.stdout, line.String())
	return err
}

// isTerminalControl includes the characters that reorder the text around them.
func isTerminalControl(character rune) bool {
	return unicode.In(character, unicode.Cc, unicode.Bidi_Control)
}

// printLine prints one formatted line, or with --json prints result.
func (p printer) printLine(result proto.Message, format string, arguments ...any) error {
	return p.printTable(result, row{fmt.Sprintf(format, arguments...)})
}

func (p printer) printProgress(message string) {
	if !p.useJSON {
		fmt.Fprintln(p.stderr, escapeControlCharacters(message, ""))
	}
}

// printWarning prints nothing for an empty message.
func (p printer) printWarning(message string) {
	if message != "" {
		fmt.Fprintln(p.stderr, "warning:", escapeControlCharacters(message, "\n"))
	}
}

func (p printer) warnUnreachable(hosts []string) {
	if len(hosts) > 0 {
		p.printWarning("the result is incomplete, because these hosts did not answer: " + strings.Join(hosts, ", "))
	}
}

// escapeControlCharacters keeps text that came from an app from controlling the
// terminal. The characters in allowed are left as they are.
func escapeControlCharacters(text, allowed string) string {
	var escaped strings.Builder
	for _, character := range text {
		if isTerminalControl(character) && !strings.ContainsRune(allowed, character) {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

func formatTime(timestamp *timestamppb.Timestamp) string {
	if timestamp == nil {
		return "-"
	}
	return timestamp.AsTime().Local().Format(time.DateTime)
}

func formatAge(timestamp *timestamppb.Timestamp) string {
	return time.Since(timestamp.AsTime()).Round(100 * time.Millisecond).String()
}

func formatTraffic(targets []*cirrusv1.TrafficTarget) string {
	parts := make([]string, len(targets))
	for index, target := range targets {
		parts[index] = fmt.Sprintf("%s=%d%%", target.GetRevision(), target.GetPercent())
	}
	return strings.Join(parts, " ")
}
