package ingress

import (
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
)

func echoFullDuplex(w http.ResponseWriter, r *http.Request) {
	controller := http.NewResponseController(w)
	_ = controller.EnableFullDuplex()
	buffer := make([]byte, 32<<10)
	for err := controller.Flush(); err == nil; {
		var byteCount int
		byteCount, err = r.Body.Read(buffer)
		_, _ = w.Write(buffer[:byteCount])
		_ = controller.Flush()
	}
	w.Header().Set(http.TrailerPrefix+"Echoed", r.Trailer.Get("Checksum"))
}

// respondRaw returns a handler that writes text and then resets or closes its connection.
func respondRaw(text string, isReset bool) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		if fmt.Fprint(conn, text); isReset {
			_ = conn.(*net.TCPConn).SetLinger(0)
		}
	}
}

// openEcho opens a stream to echoFullDuplex.
func (c *testClient) openEcho() (response *http.Response, upload *io.PipeWriter, exchangeMessage func(string)) {
	reader, upload := io.Pipe()
	request := c.newRequest(http.MethodPost, "app", reader)
	request.Trailer = http.Header{"Checksum": {"42"}}
	response, err := c.Do(request)
	require.NoError(c.t, err)
	return response, upload, func(message string) {
		fmt.Fprint(upload, message)
		echoed := make([]byte, len(message))
		_, err := io.ReadFull(response.Body, echoed)
		require.NoError(c.t, err)
		require.Equal(c.t, message, string(echoed))
	}
}

func TestBodiesStreamBothWaysWithTrailers(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, protocol string) {
		response, upload, exchangeMessage := startFixture(t, echoFullDuplex).newClient(protocol).openEcho()
		for index := range 20 {
			exchangeMessage(fmt.Sprint("message ", index))
		}
		upload.Close()
		require.NoError(t, readResult(response, nil).err)
		require.Equal(t, "42", response.Trailer.Get("Echoed"))
	})
}

func TestLargeBodiesArriveIntact(t *testing.T) {
	const size = 24 << 20
	runForEachProtocol(t, func(t *testing.T, protocol string) {
		client := startFixture(t, echoFullDuplex).newClient(protocol)
		for _, contentLength := range []int64{size, -1} {
			sent, received := crc32.NewIEEE(), crc32.NewIEEE()
			request := client.newRequest(http.MethodPut, "app", io.TeeReader(io.LimitReader(rand.NewChaCha8([32]byte{}), size), sent))
			request.ContentLength = contentLength
			response, err := client.Do(request)
			require.NoError(t, err)
			byteCount, err := io.Copy(received, response.Body)
			require.NoError(t, err)
			require.EqualValues(t, size, byteCount)
			require.Equal(t, sent.Sum32(), received.Sum32())
		}
	})
}

func TestTruncatedResponseIsAnError(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, protocol string) {
		for _, handler := range []http.HandlerFunc{
			respondRaw("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nfirst", false),
			respondRaw("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nfirst\r\n", false),
			respondRaw("HTTP/1.1 200 OK\r\n\r\nfirst", true),
		} {
			response := <-startFixture(t, handler).newClient(protocol).startRequests("app", 1)
			require.Error(t, response.err)
			require.Equal(t, "first", response.body)
		}
	})
}

func TestDroppedRequestIsNotReplayed(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, protocol string) {
		f := startFixture(t, respondRaw("", true))
		f.newClient(protocol).fetch(http.MethodGet, "app", nil).requireRefusal(t, failure.InstanceFailed)
		require.EqualValues(t, 1, f.appCalls.Load())
	})
}

func TestHeadAndInterimResponses(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, protocol string) {
		client := startFixture(t, respondRaw("HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 7\r\nCirrus-Error: x\r\n\r\n", false)).newClient(protocol)
		var interim string
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got1xxResponse: func(status int, header textproto.MIMEHeader) error {
			interim = fmt.Sprint(status, " ", header.Get("Link"))
			return nil
		}})
		response := readResult(client.Do(client.newRequest(http.MethodHead, "app", nil).WithContext(ctx)))
		require.NoError(t, response.err)
		require.Equal(t, "103 </a>", interim)
		require.EqualValues(t, 7, response.ContentLength)
		for _, name := range []string{"Link", "Content-Type", "Cirrus-Error", "Cirrus-Wake"} {
			require.NotContains(t, response.Header, name)
		}
		client.fetch(http.MethodHead, "x--app", nil).requireRefusal(t, failure.ServiceNotFound)
	})
}

func TestOversizedHeadIsRefused(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, protocol string) {
		client := startFixture(t, writeOK).newClient(protocol)
		for size, expectedStatus := range map[int]int{60_000: http.StatusOK, 70_000: http.StatusRequestHeaderFieldsTooLarge} {
			request := client.newRequest(http.MethodGet, "app", nil)
			request.Header.Set("Cookie", strings.Repeat("a", size))
			response := readResult(client.Do(request))
			require.NoError(t, response.err)
			require.Equal(t, expectedStatus, response.StatusCode)
		}
	})
}

func TestClientAbortReleasesTheLeaseAtEachStage(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, protocol string) {
		f := startFixture(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Host == "mid-body.localhost" {
				_ = http.NewResponseController(w).Flush()
			}
			<-r.Context().Done()
		})
		f.hosts[0].queueService("queued")
		client := f.newClient(protocol)
		for index, service := range []string{"queued", "before-head", "mid-body"} {
			ctx, abort := context.WithCancel(t.Context())
			go func() { readResult(client.Do(client.newRequest(http.MethodGet, service, nil).WithContext(ctx))) }()
			f.waitForCount(&f.hosts[0].leaseCount, 1)
			f.waitForCount(&f.appCalls, int64(index))
			f.waitForMetric("responses_total", float64(index/2))
			abort()
			f.waitForCount(&f.hosts[0].leaseCount, 0)
		}
		require.Zero(t, f.lostCount.Load())
	})
}

func TestStalledReaderBlocksOnlyItsOwnStream(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, protocol string) {
		var lastWriteTime atomic.Pointer[time.Time]
		f := startFixture(t, func(w http.ResponseWriter, r *http.Request) {
			for err := error(nil); err == nil && r.Host == "download.localhost"; {
				lastWriteTime.Store(new(time.Now()))
				_, err = w.Write(make([]byte, 32<<10))
			}
		})
		client := f.newClient(protocol)
		download, err := client.Do(client.newRequest(http.MethodGet, "download", nil))
		require.NoError(t, err)
		defer download.Body.Close()
		require.Eventually(t, func() bool { return time.Since(*lastWriteTime.Load()) > 100*time.Millisecond }, waitTimeout, time.Millisecond)
		require.Equal(t, http.StatusOK, client.fetch(http.MethodGet, "app", nil).StatusCode)
		require.Less(t, f.readMetric("response_body_bytes_total"), float64(32<<20), "more than socket buffers and flow control windows hold")
	})
}

func TestDrainWaitsForOpenStreams(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, protocol string) {
		t.Parallel()
		f := startFixture(t, echoFullDuplex)
		idle := f.sendRaw(getRequest)
		idle.readResponse()
		response, upload, exchangeMessage := f.newClient(protocol).openEcho()
		f.ingress.Drain()
		idle.requireEOF()
		exchangeMessage("after the idle connection closed")
		upload.Close()
		require.NoError(t, readResult(response, nil).err)
		f.waitForMetric("connections", 0)
	})
}
