package publicapi

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/model/requestlog"
	"cirrus.example/cirrus/internal/util/redact"
)

const (
	maxContainsLength = 1024
	// platformSource is the instance ID of the platform's own entries.
	platformSource = "cirrus"
)

// logFilter selects and converts the entries of a host. It runs in the controller, after the
// redaction of paths, so that it matches the text that the caller sees and reveals no secret.
type logFilter struct {
	isRequestLog bool
	revision     naming.Revision
	// contains is lowercase.
	contains string
}

func parseLogFilter(request *cirrusv1.GetLogsRequest) (logFilter, error) {
	if len(request.Contains) > maxContainsLength {
		return logFilter{}, rpcerror.NewInvalidArgument("contains has %d bytes, above the maximum of %d", len(request.Contains), maxContainsLength)
	}
	revision, err := parseRevisionFilter(request.Revision)
	return logFilter{isRequestLog: request.Requests, revision: revision, contains: strings.ToLower(request.Contains)}, err
}

// isSelective reports whether a host's last lines may not be the last that match.
func (f logFilter) isSelective() bool { return f.revision != 0 || f.contains != "" }

// convertEntries returns the matching entries, and the notices of omitted ones. secrets is set for a request log.
func (f logFilter) convertEntries(host string, entries []*hostv1.LogEntry, secrets *redact.Matcher) (matches []*cirrusv1.LogEntry) {
	for _, entry := range entries {
		isNotice := entry.InstanceId == platformSource && entry.Revision == 0
		if !isNotice && f.revision != 0 && entry.Revision != uint64(f.revision) {
			continue
		}
		converted := &cirrusv1.LogEntry{
			Time: entry.Time, Revision: formatRevision(entry.Revision), Instance: entry.InstanceId, Host: host, Text: entry.Text, IsNotice: isNotice,
		}
		if f.isRequestLog && entry.Revision == 0 {
			converted.Revision = ""
		}
		if f.isRequestLog && !isNotice {
			if converted.Request = describeRequest(entry.Text, secrets); converted.Request == nil {
				continue
			}
			converted.Text = formatRequest(converted.Request)
		}
		if isNotice || f.contains == "" || strings.Contains(strings.ToLower(converted.Text), f.contains) {
			matches = append(matches, converted)
		}
	}
	return matches
}

// describeRequest returns nil if text is invalid.
func describeRequest(text string, secrets *redact.Matcher) *cirrusv1.LoggedRequest {
	line, err := requestlog.Decode(text)
	if err != nil {
		return nil
	}
	id, method, path, _ := line.Head.Redact(secrets).Split()
	return &cirrusv1.LoggedRequest{
		Id: id, StartTime: timestamppb.New(line.StartTime), Method: method, Path: path,
		Status: int32(line.Status), Outcome: line.Outcome,
		Duration: durationpb.New(line.Duration), Queue: durationpb.New(line.Queue), Wake: durationpb.New(line.Wake),
	}
}

// formatRequest returns "ID METHOD PATH STATUS DURATION queue=QUEUE wake=WAKE", and the outcome unless it is complete.
func formatRequest(request *cirrusv1.LoggedRequest) string {
	formatMillis := func(duration *durationpb.Duration) string {
		return strconv.FormatFloat(float64(duration.AsDuration())/float64(time.Millisecond), 'f', 1, 64) + "ms"
	}
	status := "-"
	if request.Status != 0 {
		status = strconv.Itoa(int(request.Status))
	}
	text := fmt.Sprintf("%s %s %s %s %s queue=%s wake=%s", cmp.Or(request.Id, "-"), request.Method, request.Path, status,
		formatMillis(request.Duration), formatMillis(request.Queue), formatMillis(request.Wake))
	if request.Outcome != requestlog.OutcomeComplete {
		text += " " + request.Outcome
	}
	return text
}
