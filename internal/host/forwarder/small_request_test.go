package forwarder

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/transport/session"
)

func buildSizedHead(fields string, bodySize int) session.RequestHead {
	return session.RequestHead{Text: fmt.Appendf(nil, "POST / HTTP/1.1\r\nHost: app\r\ncontent-length: %d\r\n%s\r\n", bodySize, fields), Framing: session.BodySized}
}

func (f *fixture) disableSmallBodyTimeout() {
	for _, worker := range f.server.workers {
		worker.loop.Call(func() { worker.smallBodyTimeout = time.Hour })
	}
}

func TestSmallRequestLetsTheAppClose(t *testing.T) {
	for _, order := range []string{"grant head body", "head grant body", "head body grant"} {
		t.Run(order, func(t *testing.T) {
			f := newClosingFixture(t)
			f.disableSmallBodyTimeout()
			f.serveHTTP(func(writer http.ResponseWriter, request *http.Request) {
				body, _ := io.ReadAll(request.Body)
				_, _ = fmt.Fprintf(writer, "%s %t", body, request.Close)
			})
			service := "queued"
			var upload *call
			for event := range strings.FieldsSeq(order) {
				switch {
				case event == "head":
					upload = f.startCall(service, buildSizedHead("", 2))
				case event == "body":
					upload.writeBody([]byte("ok"))
					upload.endBody("")
				case upload == nil:
					service = "app"
				default:
					(<-f.waiters).Deliver(f.grant)
				}
				f.waitForPong()
			}
			upload.waitForEnd().requireComplete(t, "ok true")
			require.EqualValues(t, 1, f.instance.connectCount.Load())
		})
	}
}

func TestHeadThatPrecedesItsBodyKeepsTheConnectionAlive(t *testing.T) {
	for name, head := range map[string]session.RequestHead{
		"withheld":    buildSizedHead("", 2),
		"unsupported": buildSizedHead("", 2),
		"large":       buildSizedHead("", maxSmallRequestSize),
		"Expect":      buildSizedHead("Expect: 100-continue\r\n", 2),
	} {
		t.Run(name, func(t *testing.T) {
			f := newClosingFixture(t)
			f.instance.supportsClose.Store(name != "unsupported")
			if name != "withheld" {
				f.disableSmallBodyTimeout()
			}
			f.serveHTTP(func(writer http.ResponseWriter, request *http.Request) {
				_ = http.NewResponseController(writer).EnableFullDuplex()
				_, _ = fmt.Fprint(writer, request.Close)
				_ = http.NewResponseController(writer).Flush()
			})
			upload := f.startCall("app", head)
			upload.waitForBody("false")
			f.routerLoop.Call(upload.stream.Reset)
		})
	}
}

func TestSmallRequestThatIsCanceledBeforeItsBodyReachesNoApp(t *testing.T) {
	f := newClosingFixture(t)
	f.disableSmallBodyTimeout()
	upload := f.startCall("app", buildSizedHead("", 2))
	f.waitForLeaseCount(1)
	f.routerLoop.Call(upload.stream.Reset)
	f.requireOutcome(OutcomeCanceled)
	require.Zero(t, f.instance.connectCount.Load())
}
