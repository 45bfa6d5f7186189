package http1

import "net/http"

// ParseError reports a message that violates RFC 9112 or exceeds a limit.
// The connection that carried it cannot be used again.
type ParseError struct {
	// Status is the response status that a server sends for such a request.
	Status  int
	Message string
}

func (e *ParseError) Error() string { return e.Message }

func newSyntaxError(message string) *ParseError {
	return &ParseError{Status: http.StatusBadRequest, Message: message}
}

// The errors are preallocated, and none quotes the peer's bytes.
var (
	errRequestLine        = newSyntaxError("the request line is not METHOD SP TARGET SP HTTP/1.x")
	errStatusLine         = newSyntaxError("the status line is not HTTP/1.x SP STATUS SP REASON")
	errTarget             = newSyntaxError("the request target is neither an absolute path nor an http or https URL")
	errLineEnding         = newSyntaxError("a line ends in LF instead of CRLF")
	errFieldName          = newSyntaxError("a field line does not start with a token followed directly by a colon")
	errFieldValue         = newSyntaxError("a field value contains a control character")
	errHost               = newSyntaxError("the request needs exactly one Host field with a valid host name")
	errContentLength      = newSyntaxError("Content-Length is not a single decimal number")
	errAmbiguousFraming   = newSyntaxError("Transfer-Encoding is combined with Content-Length or HTTP/1.0, or does not end in a single chunked")
	errCodingAfterChunked = newSyntaxError("Transfer-Encoding is repeated, or lists another coding after chunked")
	errTooManyOptions     = newSyntaxError("Connection exceeds the maximum of 32 options")
	errChunkSize          = newSyntaxError("a chunk size line is malformed or too long")
	errChunkEnding        = newSyntaxError("chunk data is not followed by CRLF")
	errTransferCoding     = &ParseError{http.StatusNotImplemented, "the only supported Transfer-Encoding is chunked"}
	errConnect            = &ParseError{http.StatusNotImplemented, "the CONNECT method is not supported"}
	errVersion            = &ParseError{http.StatusHTTPVersionNotSupported, "the HTTP major version is not 1"}
	errExpectation        = &ParseError{http.StatusExpectationFailed, "the only supported Expect value is 100-continue"}
	errStartLineTooLarge  = &ParseError{http.StatusRequestURITooLong, "the start line exceeds the maximum of 65536 bytes"}
	errHeadTooLarge       = &ParseError{http.StatusRequestHeaderFieldsTooLarge, "the header section exceeds the maximum of 65536 bytes"}
	errTooManyFields      = &ParseError{http.StatusRequestHeaderFieldsTooLarge, "the header section exceeds the maximum of 1024 fields"}
)

// ErrTrailersTooLarge reports trailers above MaxTrailerSize.
var ErrTrailersTooLarge = &ParseError{http.StatusRequestHeaderFieldsTooLarge, "the trailer section exceeds the maximum of 16384 bytes"}
