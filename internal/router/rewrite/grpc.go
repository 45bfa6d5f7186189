package rewrite

import (
	"bytes"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/http1"
)

// FindGRPCContentType returns the Content-Type of a request or response head if
// it is that of gRPC or gRPC-Web, and else "".
func FindGRPCContentType(headText []byte) string {
	const namePrefix = "content-type:"
	for line := range bytes.Lines(headText) {
		if !http1.HasPrefixFold(line, namePrefix) {
			continue
		}
		if value := bytes.TrimSpace(line[len(namePrefix):]); IsGRPCContentType(value) {
			return string(value)
		}
	}
	return ""
}

// IsGRPCContentType reports whether value is a Content-Type of gRPC or gRPC-Web.
func IsGRPCContentType(value []byte) bool { return http1.HasPrefixFold(value, "application/grpc") }

// AppendGRPCStatus appends the field lines that end a gRPC call with this refusal.
func (r *Refusal) AppendGRPCStatus(output []byte) []byte {
	output = http1.AppendField(output, "Grpc-Status", strconv.Itoa(int(r.selectGRPCCode())))
	output = http1.AppendField(output, "Grpc-Message", strings.ReplaceAll(url.PathEscape(r.Name+": "+r.Message), "%20", " "))
	if r.Delivery != failure.DeliveryNone {
		// A negative pushback forbids a retry whatever codes the client's policy lists (gRFC A6).
		output = append(output, "Grpc-Retry-Pushback-Ms: -1\r\n"...)
	}
	return output
}

// selectGRPCCode returns Unavailable, which clients retry, only for an undelivered call.
func (r *Refusal) selectGRPCCode() codes.Code {
	switch {
	case r.Status == http.StatusGatewayTimeout:
		return codes.DeadlineExceeded
	case r.Code == failure.ServiceNotFound:
		return codes.Unimplemented
	case r.RetryAfter && r.Delivery == failure.DeliveryNone:
		return codes.Unavailable
	}
	return codes.Internal
}
