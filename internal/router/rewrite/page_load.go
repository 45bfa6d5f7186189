package rewrite

import (
	"bytes"
	"net/http"
	"strings"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/http1"
)

// A page and its scripts must come from one revision, but a browser spreads them over
// old and new connections. So a connection whose revision is superseded serves no part
// of a page load: it redirects the request to its own URL and closes.

// maxRedirectedBodySize is the largest form that a browser is asked to send twice.
const maxRedirectedBodySize = 64 << 10

// IsPageLoad reports whether request is a browser's navigation, or loads a resource
// for a page of the same host. Browsers follow a redirect of those unconditionally.
func IsPageLoad(request *http1.Request, peer *Peer) bool {
	var isNavigation, isSameHost, isBrowser bool
	// Browsers send "Connection: keep-alive" in HTTP/1.1, and proxies such as nginx do not.
	// A proxy's pool can hold more connections than a browser follows redirects.
	isDirect := peer.IsHTTP2
	for index := range request.Fields {
		switch field := &request.Fields[index]; {
		case field.Kind == http1.FieldConnection:
			isDirect = http1.EqualFold(field.Value, "keep-alive")
		case field.Kind == http1.FieldXForwardedFor, field.Kind == http1.FieldForwarded, http1.EqualFold(field.Name, "via"):
			return false
		case http1.EqualFold(field.Name, "sec-fetch-dest") && string(field.Value) == "empty":
			return false // fetch() may treat a redirect as an error
		case http1.EqualFold(field.Name, "upgrade-insecure-requests"), http1.EqualFold(field.Name, "sec-fetch-mode") && string(field.Value) == "navigate":
			isNavigation = true // Sec-Fetch-* is sent to secure origins only
		case http1.EqualFold(field.Name, "referer"):
			_, location, _ := bytes.Cut(field.Value, []byte("://"))
			host, _, _ := bytes.Cut(location, []byte("/"))
			isSameHost = isSameHost || bytes.Equal(host, request.Host)
		case http1.EqualFold(field.Name, "sec-fetch-site") && string(field.Value) == "same-origin":
			isSameHost = true // a Referrer-Policy can suppress Referer
		case http1.EqualFold(field.Name, "user-agent"):
			isBrowser = http1.HasPrefixFold(field.Value, "mozilla/")
		}
	}
	return isBrowser && isDirect && (isNavigation || isSameHost && !request.HasBody()) &&
		!request.Chunked && request.ContentLength <= maxRedirectedBodySize && isAbsolutePath(request.Target) && !mayBeServiceWorkerScript(request)
}

// mayBeServiceWorkerScript reports whether request may load a service worker or one of its imports, for which
// a redirect fails the installation. No field marks importScripts(), so this includes the imports of other workers.
// Without Referer, it misses an import for which the browser may use its cache, as in most updates.
func mayBeServiceWorkerScript(request *http1.Request) bool {
	getValue := func(name string) string {
		for index := range request.Fields {
			if field := &request.Fields[index]; http1.EqualFold(field.Name, name) {
				return string(field.Value)
			}
		}
		return ""
	}
	destination := getValue("sec-fetch-dest")
	if destination == "serviceworker" || getValue("service-worker") != "" {
		return true
	}
	if destination != "script" || getValue("sec-fetch-mode") != "no-cors" {
		return false
	}
	referrer, _, _ := strings.Cut(getValue("referer"), "?")
	return strings.HasSuffix(referrer, ".js") || referrer == "" && getValue("cache-control") == "max-age=0"
}

// isAbsolutePath is false for a target that, as a Location, could name another host.
func isAbsolutePath(target []byte) bool {
	return bytes.HasPrefix(target, []byte("/")) && !bytes.HasPrefix(target, []byte("//")) && !bytes.HasPrefix(target, []byte(`/\`))
}

// NewSelfRedirect returns the response that makes a browser repeat a request for
// which IsPageLoad is true. appHead is that request's result of AppendAppHead.
func NewSelfRedirect(appHead []byte) Refusal {
	return Refusal{Location: string(bytes.SplitN(appHead, []byte(" "), 3)[1]), Description: failure.Description{
		Name: "revision_superseded", Status: http.StatusTemporaryRedirect, Delivery: failure.DeliveryNone,
		Message: "this connection belongs to a superseded revision; repeat the request on a new connection",
	}}
}
