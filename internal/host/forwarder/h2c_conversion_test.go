package forwarder

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/session"
)

func TestH2CResponseWithTrailersIsCheckedAgainstItsLength(t *testing.T) {
	for body, expectedCode := range map[string]failure.Code{"": failure.InstanceFailed, "wh": failure.InstanceFailed, "whole": failure.None} {
		f := newFixture(t, ProtocolH2C)
		f.serveHTTP(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Length", "5")
			writer.Header().Set("Trailer", "Checksum")
			_, _ = io.WriteString(writer, body)
			writer.Header().Set("Checksum", "1")
		})
		require.Equal(t, expectedCode, f.performCall(getHead).resetCode, "body %q", body)
	}
}

func TestH2CAppGetsAHeadThatTheRoutersFieldsTookOverTheLimits(t *testing.T) {
	const fieldCount = http1.MaxFieldCount + 6
	f := newFixture(t, ProtocolH2C)
	f.serveHTTP(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = fmt.Fprint(writer, len(request.Header.Values("A")))
	})
	line := "A: " + strings.Repeat("a", http1.MaxHeadSize/fieldCount) + "\r\n"
	head := session.RequestHead{Text: []byte("GET / HTTP/1.1\r\nHost: app\r\n" + strings.Repeat(line, fieldCount) + "\r\n")}
	f.performCall(head).requireComplete(t, fmt.Sprint(fieldCount))
}

func TestStreamResetByTheAppIsNoInstanceFailure(t *testing.T) {
	for timeout, isExpired := range map[string]bool{"1n": true, "1H": false, "99999999H": false, "": false, "n": false, "-1n": false} {
		f := newFixture(t, ProtocolH2C)
		f.serveFrames(func(framer *http2.Framer, frame http2.Frame) {
			if frame.Header().Type == http2.FrameHeaders {
				_ = framer.WriteRSTStream(frame.Header().StreamID, http2.ErrCodeCancel)
			}
		})
		response := f.performCall(session.RequestHead{Text: []byte("POST / HTTP/1.1\r\nHost: app\r\nGrpc-Timeout: " + timeout + "\r\n\r\n")})
		expectedCode, expectedOutcome := failure.InstanceFailed, OutcomeCanceled
		if isExpired {
			expectedCode, expectedOutcome = failure.DeadlineExceeded, OutcomeDeadlineExceeded
		}
		require.Equal(t, expectedCode, response.resetCode, "grpc-timeout %q", timeout)
		f.requireOutcome(expectedOutcome)
	}
}
