package node

import (
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/util/version"
)

// protocolHeader carries the server's version.Protocol in every response. Version 1 sent none.
const protocolHeader = "Cirrus-Protocol"

var (
	protocolText = strconv.Itoa(version.Protocol)
	// protocolPathPrefix precedes every procedure, so a server of another version executes none of the calls.
	protocolPathPrefix = "/protocol-" + protocolText
	// mismatchLogLimiter bounds the log's growth while the other node retries.
	mismatchLogLimiter = rate.Sometimes{Interval: 10 * time.Second}
)

// reportProtocolMismatch also logs the error that it returns, because many callers retry silently.
func reportProtocolMismatch(otherNode, ownNode string) error {
	err := fmt.Errorf("incompatible releases: %s uses cluster protocol version %d and %s does not; stop every node, then start them all with one release",
		ownNode, version.Protocol, otherNode)
	mismatchLogLimiter.Do(func() { slog.Error(err.Error()) })
	return err
}

// requireProtocolVersion refuses callers of another version, and removes protocolPathPrefix for handler.
func requireProtocolVersion(handler http.Handler, ownName string) http.Handler {
	handler = http.StripPrefix(protocolPathPrefix, handler)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(protocolHeader, protocolText)
		if strings.HasPrefix(r.URL.Path+"/", protocolPathPrefix+"/") {
			handler.ServeHTTP(w, r)
			return
		}
		_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeUnavailable, reportProtocolMismatch(GetCaller(r.Context()).Name, ownName)))
	})
}

// versionCheckingTransport turns the response of a server of another version into an error.
type versionCheckingTransport struct {
	*http.Transport
	ownName string
}

func (t versionCheckingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err != nil || response.Header.Get(protocolHeader) == protocolText {
		return response, err
	}
	response.Body.Close()
	return nil, reportProtocolMismatch("the node at "+request.URL.Host, t.ownName)
}
