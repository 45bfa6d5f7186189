package rewrite

import (
	"bytes"
	"net/netip"

	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/session"
)

// appendForwardingFields appends the fields that describe the client. Frameworks read
// either Forwarded (RFC 7239) or X-Forwarded-*, so both must give the same description.
func appendForwardingFields(output []byte, request *http1.Request, peer *Peer) []byte {
	scheme, host := peer.GetScheme(), request.Host
	var trusted http1.Head
	if peer.IsTrusted {
		trusted.Fields = request.Fields
		scheme, host = findForwardedScheme(&trusted, scheme), findForwardedHost(&trusted, host)
	}
	output = appendListElements(append(output, "X-Forwarded-For: "...), &trusted, http1.FieldXForwardedFor)
	output = append(peer.Address.AppendTo(output), "\r\n"...)
	if trusted.GetValue(http1.FieldXForwardedHost) == nil {
		output = http1.AppendField(output, "X-Forwarded-Host", host)
	}
	if trusted.GetValue(http1.FieldXForwardedProto) == nil {
		output = http1.AppendField(output, "X-Forwarded-Proto", scheme)
	}
	output = appendListElements(append(output, "Forwarded: "...), &trusted, http1.FieldForwarded)
	if trusted.GetValue(http1.FieldForwarded) == nil {
		output = appendConvertedElements(output, &trusted, host, scheme)
	}
	output = appendForwardedElement(output, peer.Address, host, scheme)
	output = append(append(output, "\r\nVia: "...), peer.GetVersion(request)...)
	return append(output, " cirrus\r\n"...)
}

// appendListElements appends the values of the fields of kind, each followed by a comma.
func appendListElements(output []byte, head *http1.Head, kind http1.FieldKind) []byte {
	for index := range head.Fields {
		if field := &head.Fields[index]; field.Kind == kind && len(field.Value) > 0 {
			output = append(append(output, field.Value...), ", "...)
		}
	}
	return output
}

// appendConvertedElements appends a Forwarded element and a comma for each element of X-Forwarded-For.
// Each repeats host, so it stops once output is too large to be sent.
func appendConvertedElements(output []byte, head *http1.Head, host []byte, scheme string) []byte {
	for index := range head.Fields {
		if field := &head.Fields[index]; field.Kind == http1.FieldXForwardedFor && len(field.Value) > 0 {
			for element := range bytes.SplitSeq(field.Value, []byte(",")) {
				if len(output) > session.MaxHeadSize {
					return output
				}
				if node := bytes.TrimSpace(element); len(node) > 0 {
					output = append(appendForwardedElement(output, parseNode(string(node)), host, scheme), ", "...)
				}
			}
		}
	}
	return output
}

// parseNode returns the zero Addr unless text is an IP address, with or without a port.
func parseNode(text string) netip.Addr {
	address, err := netip.ParseAddr(text)
	if err != nil {
		addressWithPort, _ := netip.ParseAddrPort(text)
		address = addressWithPort.Addr()
	}
	return address.WithZone("") // a zone may hold any character
}

// appendForwardedElement requires a host without a quote or backslash.
func appendForwardedElement(output []byte, address netip.Addr, host []byte, scheme string) []byte {
	switch {
	case address.Is4():
		output = address.AppendTo(append(output, "for="...))
	case address.Is6():
		output = append(address.AppendTo(append(output, `for="[`...)), `]"`...)
	default:
		output = append(output, "for=unknown"...)
	}
	output = append(append(output, `;host="`...), host...)
	return append(append(output, `";proto=`...), scheme...)
}

func getFirstElement(head *http1.Head, kind http1.FieldKind) []byte {
	element, _, _ := bytes.Cut(head.GetValue(kind), []byte(","))
	return bytes.TrimSpace(element)
}

func findForwardedHost(head *http1.Head, defaultHost []byte) []byte {
	if host := getFirstElement(head, http1.FieldXForwardedHost); len(host) > 0 && !bytes.ContainsAny(host, `"\;`) {
		return host
	}
	return defaultHost
}

// findForwardedScheme returns the client's scheme from X-Forwarded-Proto, or else from Forwarded.
func findForwardedScheme(head *http1.Head, defaultScheme string) string {
	const parameterPrefix = "proto="
	value := getFirstElement(head, http1.FieldXForwardedProto)
	for pair := range bytes.SplitSeq(getFirstElement(head, http1.FieldForwarded), []byte(";")) {
		if parameter := bytes.TrimSpace(pair); len(value) == 0 && http1.HasPrefixFold(parameter, parameterPrefix) {
			value = bytes.Trim(parameter[len(parameterPrefix):], `"`)
		}
	}
	for _, scheme := range [...]string{"https", "http", "wss", "ws"} {
		if http1.EqualFold(value, scheme) {
			return scheme
		}
	}
	return defaultScheme
}

// isAliasOfReservedField reports whether name, such as X_Forwarded_For, becomes the same
// variable as a field that the router sets or removes. CGI and WSGI servers turn "-" into
// "_", and PHP also turns "." into "_".
func isAliasOfReservedField(name []byte) bool {
	if bytes.IndexByte(name, '_') < 0 && bytes.IndexByte(name, '.') < 0 {
		return false
	}
	normalized := append(make([]byte, 0, 64), name...)
	for index, character := range normalized {
		if character == '_' || character == '.' {
			normalized[index] = '-'
		}
	}
	kind := http1.ClassifyField(normalized)
	return kind != http1.FieldOther && kind != http1.FieldContentType
}
