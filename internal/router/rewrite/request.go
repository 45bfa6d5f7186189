// Package rewrite holds the HTTP semantics that every client protocol shares:
// how a request head is rewritten for the app, and the router's own responses.
package rewrite

import (
	"net/http"
	"strconv"

	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/session"
)

// SelectFraming returns how the request's body reaches the app.
func SelectFraming(request *http1.Request) session.BodyFraming {
	switch {
	case request.Chunked:
		return session.BodyChunked
	case request.ContentLength > 0:
		return session.BodySized
	case request.HasUpgradeOption && len(appendUpgradeOffer(nil, request)) > 0:
		return session.BodyUpgrade
	}
	return session.BodyNone
}

// appendUpgradeOffer appends the list of protocols that the app may switch to. It omits
// h2c, whose tunnel would carry many requests under one lease.
func appendUpgradeOffer(output []byte, request *http1.Request) []byte {
	separator := ""
	for protocol, text := range request.IterateUpgradeProtocols() {
		if protocol != http1.UpgradeH2C {
			output, separator = append(append(output, separator...), text...), ", "
		}
	}
	return output
}

// AppendAppHead appends the head that the app receives for request.
// A result above session.MaxHeadSize may be incomplete, and must be refused.
func AppendAppHead(output []byte, request *http1.Request, peer *Peer, id *session.RequestID) []byte {
	output = http1.AppendRequestLine(output, request.Method, request.Target)
	output = http1.AppendField(output, "Host", request.Host)
	for index := range request.Fields {
		switch field := &request.Fields[index]; {
		case field.Kind == http1.FieldMaxForwards && getMaxForwards(request) > 0:
			output = http1.AppendField(output, field.Name, strconv.Itoa(getMaxForwards(request)-1))
		case isCopied(field, request, peer):
			output = http1.AppendField(output, field.Name, field.Value)
		}
	}
	output = appendHopByHopFields(output, request)
	output = appendForwardingFields(output, request, peer)
	return append(appendRequestID(output, id), "\r\n"...)
}

// isCopied reports whether field reaches the app unchanged.
func isCopied(field *http1.Field, request *http1.Request, peer *Peer) bool {
	switch field.Kind {
	case http1.FieldOther:
		return !isAliasOfReservedField(field.Name)
	case http1.FieldHost, http1.FieldPlatform, http1.FieldForwarded, http1.FieldXForwardedFor:
		return false
	case http1.FieldXForwardedHost, http1.FieldXForwardedProto, http1.FieldXForwardedOther:
		return peer.IsTrusted
	case http1.FieldExpect:
		return request.ExpectContinue
	}
	return !field.Kind.IsHopByHop()
}

func appendHopByHopFields(output []byte, request *http1.Request) []byte {
	switch SelectFraming(request) {
	case session.BodyUpgrade:
		return append(appendUpgradeOffer(append(output, "Connection: Upgrade\r\nUpgrade: "...), request), "\r\n"...)
	case session.BodyChunked:
		output = append(output, "Transfer-Encoding: chunked\r\n"...)
	}
	if request.AcceptsTrailers {
		output = append(output, "Connection: TE\r\nTE: trailers\r\n"...)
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
