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

// maxOriginSize exceeds a scheme, the longest host name and a port.
const maxOriginSize = 512

// FindGRPCContentType returns the Content-Type of a request or response head if
// it is that of gRPC or gRPC-Web, and else "".
func FindGRPCContentType(headText []byte) string {
	return findFieldValue(headText, "content-type:", IsGRPCContentType)
}

// findFieldValue returns the first value that isMatch accepts of the field whose name and colon are namePrefix, or "".
func findFieldValue(headText []byte, namePrefix string, isMatch func(value []byte) bool) string {
	for line := range bytes.Lines(headText) {
		if !http1.HasPrefixFold(line, namePrefix) {
			continue
		}
		if value := bytes.TrimSpace(line[len(namePrefix):]); isMatch(value) {
			return string(value)
		}
	}
	return ""
}

// AdaptToGRPC makes the refusal a gRPC response if the request with appHead is a call of gRPC or gRPC-Web.
func (r *Refusal) AdaptToGRPC(appHead []byte) {
	if r.grpcContentType = FindGRPCContentType(appHead); r.grpcContentType != "" {
		r.grpcOrigin = findFieldValue(appHead, "origin:", func(value []byte) bool { return len(value) <= maxOriginSize })
	}
}

// appendCORSFields lets a page of another origin read the refusal of its gRPC-Web call. A browser
// sends that Content-Type only after a preflight, so the app has already allowed the origin.
func (r *Refusal) appendCORSFields(output []byte) []byte {
	if r.grpcOrigin == "" {
		return output
	}
	return append(http1.AppendField(output, "Access-Control-Allow-Origin", r.grpcOrigin), "Access-Control-Allow-Credentials: true\r\n"+
		"Access-Control-Expose-Headers: Grpc-Status, Grpc-Message, Grpc-Retry-Pushback-Ms, Retry-After, Cirrus-Error, Cirrus-Delivery, Cirrus-Request-Id\r\n"...)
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
	case r.Code != failure.None && r.Delivery == failure.DeliveryNone:
		return codes.Unavailable
	}
	return codes.Internal
}
