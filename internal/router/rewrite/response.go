package rewrite

import (
	"encoding/hex"
	"errors"
	"net/http"
	"strconv"
	"time"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/session"
)

// Lease describes the instance that serves a request.
type Lease struct {
	Revision naming.Revision
	Instance string
	// WakeDuration is zero unless the request waited for a restore.
	WakeDuration time.Duration
}

// AppendFields appends the field lines that the platform adds to an app's response.
func (l *Lease) AppendFields(output []byte, id *session.RequestID) []byte {
	output = strconv.AppendUint(append(output, "Cirrus-Revision: r"...), uint64(l.Revision), 10)
	output = http1.AppendField(append(output, "\r\n"...), "Cirrus-Instance", l.Instance)
	if l.WakeDuration > 0 {
		output = append(output, "Cirrus-Wake: true\r\nServer-Timing: wake;dur="...)
		output = append(strconv.AppendFloat(output, l.WakeDuration.Seconds()*1000, 'f', 3, 64), "\r\n"...)
	}
	return appendRequestID(output, id)
}

func appendRequestID(output []byte, id *session.RequestID) []byte {
	return append(hex.AppendEncode(append(output, "Cirrus-Request-Id: "...), id[:]), "\r\n"...)
}

// Refusal is a response that the router generates in place of the app's.
type Refusal struct {
	failure.Description
	// Code is failure.None for an invalid request.
	Code failure.Code
	// Location is set for a redirect.
	Location string
	// grpcContentType and grpcOrigin are the request's Content-Type and Origin if it is a gRPC call.
	grpcContentType, grpcOrigin string
}

// NewRefusal returns the response for code.
func NewRefusal(code failure.Code) Refusal { return Refusal{Description: code.Describe(), Code: code} }

// NewInvalidRequest returns the response to a request that the router does not forward.
func NewInvalidRequest(status int, message string) Refusal {
	return Refusal{Description: failure.Description{Name: "invalid_request", Status: status, Delivery: failure.DeliveryNone, Message: message}}
}

// DescribeParseError returns the response for an error of package http1.
func DescribeParseError(err error) Refusal {
	if parseError, ok := errors.AsType[*http1.ParseError](err); ok {
		return NewInvalidRequest(parseError.Status, parseError.Message)
	}
	return NewInvalidRequest(http.StatusBadRequest, err.Error())
}

// Format returns the response in the form in which an app's response arrives from a host.
func (r *Refusal) Format(id *session.RequestID) (head *session.ResponseHead, body []byte) {
	status, text := r.Status, make([]byte, 0, 384)
	if r.grpcContentType != "" {
		// gRPC clients map any 429, 502, 503 or 504 to UNAVAILABLE, so the error must be in Grpc-Status.
		status = http.StatusOK
		text = http1.AppendStatusLine(text, status, http.StatusText(status))
		text = r.appendCORSFields(r.AppendGRPCStatus(http1.AppendField(text, "Content-Type", r.grpcContentType)))
	} else {
		body = []byte(r.Name + ": " + r.Message + "\n")
		text = http1.AppendStatusLine(text, status, http.StatusText(status))
		text = append(text, "Content-Type: text/plain; charset=utf-8\r\n"...)
	}
	text = append(text, "Cache-Control: no-store\r\n"...)
	text = http1.AppendField(text, "Content-Length", strconv.Itoa(len(body)))
	text = http1.AppendField(text, "Date", time.Now().UTC().Format(http.TimeFormat))
	text = http1.AppendField(text, "Cirrus-Error", r.Name)
	text = http1.AppendField(text, "Cirrus-Delivery", r.Delivery)
	if r.Location != "" {
		text = http1.AppendField(append(text, "Retry-After: 0\r\n"...), "Location", r.Location)
	} else {
		text = append(text, "Retry-After: 1\r\n"...)
	}
	return &session.ResponseHead{Text: appendRequestID(text, id), Status: status, BodyLength: int64(len(body))}, body
}
