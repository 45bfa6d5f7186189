package ingress_test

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
	"cirrus.example/cirrus/internal/router/routertest"
)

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

func TestBodiesStreamBothWaysWithTrailers(t *testing.T) {
	routertest.RunForEachProtocol(t, func(t *testing.T, protocol string) {
		response, upload, exchangeMessage := routertest.Start(t, routertest.EchoFullDuplex).NewClient(protocol).OpenEcho()
		for index := range 20 {
			exchangeMessage(fmt.Sprint("message ", index))
		}
		upload.Close()
		require.NoError(t, routertest.ReadResult(response, nil).Err)
		require.Equal(t, "42", response.Trailer.Get("Echoed"))
	})
}

func TestLargeBodiesArriveIntact(t *testing.T) {
	const size = 24 << 20
	routertest.RunForEachProtocol(t, func(t *testing.T, protocol string) {
		client := routertest.Start(t, routertest.EchoFullDuplex).NewClient(protocol)
		for _, contentLength := range []int64{size, -1} {
			sent, received := crc32.NewIEEE(), crc32.NewIEEE()
			request := client.NewRequest(http.MethodPut, "app", io.TeeReader(io.LimitReader(rand.NewChaCha8([32]byte{}), size), sent))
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
	routertest.RunForEachProtocol(t, func(t *testing.T, protocol string) {
		for _, handler := range []http.HandlerFunc{
			respondRaw("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nfirst", false),
			respondRaw("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nfirst\r\n", false),
			respondRaw("HTTP/1.1 200 OK\r\n\r\nfirst", true),
		} {
			response := <-routertest.Start(t, handler).NewClient(protocol).StartRequests("app", 1)
			require.Error(t, response.Err)
			require.Equal(t, "first", response.Text)
		}
	})
}

func TestDroppedRequestIsNotReplayed(t *testing.T) {
	routertest.RunForEachProtocol(t, func(t *testing.T, protocol string) {
		f := routertest.Start(t, respondRaw("", true))
		f.NewClient(protocol).Fetch(http.MethodGet, "app", nil).RequireRefusal(t, failure.InstanceFailed)
		require.EqualValues(t, 1, f.AppCalls.Load())
	})
}

func TestHeadAndInterimResponses(t *testing.T) {
	routertest.RunForEachProtocol(t, func(t *testing.T, protocol string) {
		client := routertest.Start(t, respondRaw("HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 7\r\nCirrus-Error: x\r\n\r\n", false)).NewClient(protocol)
		var interim string
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got1xxResponse: func(status int, header textproto.MIMEHeader) error {
			interim = fmt.Sprint(status, " ", header.Get("Link"))
			return nil
		}})
		response := routertest.ReadResult(client.Do(client.NewRequest(http.MethodHead, "app", nil).WithContext(ctx)))
		require.NoError(t, response.Err)
		require.Equal(t, "103 </a>", interim)
		require.EqualValues(t, 7, response.ContentLength)
		for _, name := range []string{"Link", "Content-Type", "Cirrus-Error", "Cirrus-Wake"} {
			require.NotContains(t, response.Header, name)
		}
		client.Fetch(http.MethodHead, "x--app", nil).RequireRefusal(t, failure.ServiceNotFound)
	})
}

func TestOversizedHeadIsRefused(t *testing.T) {
	routertest.RunForEachProtocol(t, func(t *testing.T, protocol string) {
		client := routertest.Start(t, routertest.WriteOK).NewClient(protocol)
		for size, expectedStatus := range map[int]int{60_000: http.StatusOK, 70_000: http.StatusRequestHeaderFieldsTooLarge} {
			request := client.NewRequest(http.MethodGet, "app", nil)
			request.Header.Set("Cookie", strings.Repeat("a", size))
			response := routertest.ReadResult(client.Do(request))
			require.NoError(t, response.Err)
			require.Equal(t, expectedStatus, response.StatusCode)
		}
	})
}

func TestClientAbortReleasesTheLeaseAtEachStage(t *testing.T) {
	routertest.RunForEachProtocol(t, func(t *testing.T, protocol string) {
		f := routertest.Start(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Host == "mid-body.localhost" {
				_ = http.NewResponseController(w).Flush()
			}
			<-r.Context().Done()
		})
		f.Hosts[0].QueueService("queued")
		client := f.NewClient(protocol)
		for index, service := range []string{"queued", "before-head", "mid-body"} {
			ctx, abort := context.WithCancel(t.Context())
			go func() {
				routertest.ReadResult(client.Do(client.NewRequest(http.MethodGet, service, nil).WithContext(ctx)))
			}()
			f.WaitForCount(&f.Hosts[0].LeaseCount, 1)
			f.WaitForCount(&f.AppCalls, int64(index))
			f.WaitForMetric("responses_total", float64(index/2))
			abort()
			f.WaitForCount(&f.Hosts[0].LeaseCount, 0)
		}
		require.Zero(t, f.LostCount.Load())
	})
}

func TestStalledReaderBlocksOnlyItsOwnStream(t *testing.T) {
	routertest.RunForEachProtocol(t, func(t *testing.T, protocol string) {
		var lastWriteTime atomic.Pointer[time.Time]
		f := routertest.Start(t, func(w http.ResponseWriter, r *http.Request) {
			for err := error(nil); err == nil && r.Host == "download.localhost"; {
				lastWriteTime.Store(new(time.Now()))
				_, err = w.Write(make([]byte, 32<<10))
			}
		})
		client := f.NewClient(protocol)
		download, err := client.Do(client.NewRequest(http.MethodGet, "download", nil))
		require.NoError(t, err)
		defer download.Body.Close()
		require.Eventually(t, func() bool { return time.Since(*lastWriteTime.Load()) > 100*time.Millisecond }, routertest.WaitTimeout, time.Millisecond)
		require.Equal(t, http.StatusOK, client.Fetch(http.MethodGet, "app", nil).StatusCode)
		require.Less(t, f.ReadMetric("response_body_bytes_total"), float64(32<<20), "more than socket buffers and flow control windows hold")
	})
}

func TestDrainWaitsForOpenStreams(t *testing.T) {
	routertest.RunForEachProtocol(t, func(t *testing.T, protocol string) {
		t.Parallel()
		f := routertest.Start(t, routertest.EchoFullDuplex)
		idle := f.SendRaw(routertest.GetRequest)
		idle.ReadResponse()
		response, upload, exchangeMessage := f.NewClient(protocol).OpenEcho()
		f.Ingress.Drain()
		idle.RequireEOF()
		exchangeMessage("after the idle connection closed")
		upload.Close()
		require.NoError(t, routertest.ReadResult(response, nil).Err)
		f.WaitForMetric("connections", 0)
	})
}
