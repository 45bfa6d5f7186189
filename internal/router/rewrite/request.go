// Package rewrite holds the HTTP semantics that every client protocol shares:
// how a request head is rewritten for the app, and the router's own responses.
package rewrite

import (
	"bytes"
	"net/http"
	"net/netip"
	"strconv"

	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/session"
)

// Peer describes the client side of a connection.
type Peer struct {
	// PlacementKey is a random value that selects the event loop for the connection.
	PlacementKey uint64
	Address      netip.Addr
	IsTLS        bool
	IsHTTP2      bool
	// IsTrusted marks a proxy whose Forwarded and X-Forwarded-* fields are kept.
	IsTrusted bool
}

// GetScheme returns "http" or "https".
func (p *Peer) GetScheme() string {
	if p.IsTLS {
		return "https"
	}
	return "http"
}

// GetVersion returns the HTTP version in which the peer sent request.
func (p *Peer) GetVersion(request *http1.Request) string {
	switch {
	case p.IsHTTP2:
		return "2"
	case request.MinorVersion == 0:
		return "1.0"
	}
	return "1.1"
}

// SelectFraming returns how the request's body reaches the app. An upgrade to
// h2c is ignored: its tunnel would carry many requests under one lease.
func SelectFraming(request *http1.Request) session.BodyFraming {
	switch {
	case request.Chunked:
		return session.BodyChunked
	case request.ContentLength > 0:
		return session.BodySized
	case request.Upgrade != nil && !bytes.Contains(bytes.ToLower(request.Upgrade), []byte("h2c")):
		return session.BodyUpgrade
	}
	return session.BodyNone
}

// AppendAppHead appends the head that the app receives for request.
func AppendAppHead(output []byte, request *http1.Request, peer *Peer, id *session.RequestID) []byte {
	output = http1.AppendRequestLine(output, request.Method, request.Target)
	output = http1.AppendField(output, "Host", request.Host)
	for index := range request.Fields {
		switch field := &request.Fields[index]; {
		case field.Kind == http1.FieldMaxForwards && getMaxForwards(request) > 0:
			output = http1.AppendField(output, field.Name, strconv.Itoa(getMaxForwards(request)-1))
		case isCopied(field.Kind, request, peer):
			output = http1.AppendField(output, field.Name, field.Value)
		}
	}
	output = appendHopByHopFields(output, request)
	output = appendForwardingFields(output, request, peer)
	return append(appendRequestID(output, id), "\r\n"...)
}

// isCopied reports whether fields of this kind reach the app unchanged.
func isCopied(kind http1.FieldKind, request *http1.Request, peer *Peer) bool {
	switch kind {
	case http1.FieldHost, http1.FieldPlatform, http1.FieldForwarded, http1.FieldXForwardedFor:
		return false
	case http1.FieldXForwardedHost, http1.FieldXForwardedProto, http1.FieldXForwardedOther:
		return peer.IsTrusted
	case http1.FieldExpect:
		return request.ExpectContinue
	}
	return !kind.IsHopByHop()
}

func appendHopByHopFields(output []byte, request *http1.Request) []byte {
	switch SelectFraming(request) {
	case session.BodyUpgrade:
		return http1.AppendField(append(output, "Connection: Upgrade\r\n"...), "Upgrade", request.Upgrade)
	case session.BodyChunked:
		output = append(output, "Transfer-Encoding: chunked\r\n"...)
	}
	if request.AcceptsTrailers {
		output = append(output, "Connection: TE\r\nTE: trailers\r\n"...)
	}
	return output
}

func appendForwardingFields(output []byte, request *http1.Request, peer *Peer) []byte {
	output = appendTrustedList(append(output, "X-Forwarded-For: "...), request, peer, http1.FieldXForwardedFor)
	output = append(peer.Address.AppendTo(output), "\r\n"...)
	if !peer.IsTrusted || request.GetValue(http1.FieldXForwardedHost) == nil {
		output = http1.AppendField(output, "X-Forwarded-Host", request.Host)
	}
	if !peer.IsTrusted || request.GetValue(http1.FieldXForwardedProto) == nil {
		output = http1.AppendField(output, "X-Forwarded-Proto", peer.GetScheme())
	}
	output = appendTrustedList(append(output, "Forwarded: "...), request, peer, http1.FieldForwarded)
	if peer.Address.Is6() {
		output = append(peer.Address.AppendTo(append(output, `for="[`...)), `]"`...)
	} else {
		output = peer.Address.AppendTo(append(output, "for="...))
	}
	// The parser admits no quote or backslash in Host.
	output = append(append(output, `;host="`...), request.Host...)
	output = append(append(output, `";proto=`...), peer.GetScheme()...)
	output = append(append(output, "\r\nVia: "...), peer.GetVersion(request)...)
	return append(output, " cirrus\r\n"...)
}

// appendTrustedList appends the list elements that a trusted proxy has sent.
func appendTrustedList(output []byte, request *http1.Request, peer *Peer, kind http1.FieldKind) []byte {
	if !peer.IsTrusted {
		return output
	}
	for index := range request.Fields {
		if field := &request.Fields[index]; field.Kind == kind && len(field.Value) > 0 {
			output = append(append(output, field.Value...), ", "...)
		}
	}
	return output
}

// CheckMaxForwards returns a refusal if Max-Forwards forbids forwarding request
// (RFC 9110, section 7.6.2), and else nil.
func CheckMaxForwards(request *http1.Request) *Refusal {
	if getMaxForwards(request) != 0 {
		return nil
	}
	return new(NewInvalidRequest(http.StatusNotImplemented, "Max-Forwards is 0, and the router implements neither OPTIONS nor TRACE itself"))
}

// getMaxForwards returns a negative value if the field is absent, is invalid or does not apply.
func getMaxForwards(request *http1.Request) int {
	if string(request.Method) != http.MethodOptions && string(request.Method) != http.MethodTrace {
		return -1
	}
	hopCount, err := strconv.Atoi(string(request.GetValue(http1.FieldMaxForwards)))
	if err != nil {
		return -1
	}
	return hopCount
}
