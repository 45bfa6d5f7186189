package ingress_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/routertest"
	"cirrus.example/cirrus/internal/router/uploads"
)

const (
	smallConnectionLimit = 64
	otherProjectRequest  = "GET / HTTP/1.1\r\nHost: app.other.localhost\r\n\r\n"
)

func useSmallConnectionLimit(f *routertest.Fixture) { f.MaxClients = smallConnectionLimit }

func TestIdleConnectionsDoNotStopAnotherProject(t *testing.T) {
	for name, openIdle := range map[string]func(*routertest.Fixture){
		"without a request": func(f *routertest.Fixture) { f.SendRaw("") },
		"HTTP/1.1": func(f *routertest.Fixture) {
			require.Equal(f.T, "ok", f.SendRaw(routertest.GetRequest).ReadResponse().Text)
		},
		"HTTP/2": func(f *routertest.Fixture) {
			require.Equal(f.T, "ok", f.NewClient("h2").Fetch(http.MethodGet, "app", nil).Text)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := routertest.Start(t, routertest.WriteOK, useSmallConnectionLimit)
			oldest := f.SendRaw(otherProjectRequest)
			oldest.ReadResponse()
			for range 2 * smallConnectionLimit {
				openIdle(f)
				newest := f.SendRaw(otherProjectRequest)
				require.Equal(t, "ok", newest.ReadResponse().Text)
				newest.Close()
				// The headroom of this limit is too small to cover a late eviction.
				require.Eventually(t, func() bool { return f.ReadMetric("connections") <= smallConnectionLimit*7/8 }, routertest.WaitTimeout, time.Millisecond)
			}
			require.Equal(t, "ok", oldest.SendText(otherProjectRequest).ReadResponse().Text)
		})
	}
}

func TestStreamsOfOneProjectLeaveConnectionsForAnother(t *testing.T) {
	routertest.RunForEachProtocol(t, func(t *testing.T, protocol string) {
		f := routertest.Start(t, func(w http.ResponseWriter, r *http.Request) {
			routertest.WriteOK(w, r)
			if r.Host == "app.localhost" {
				w.(http.Flusher).Flush()
				<-r.Context().Done()
			}
		}, useSmallConnectionLimit)
		streamCount := 0
		for ; ; streamCount++ {
			client := f.NewClient(protocol)
			response, err := client.Do(client.NewRequest(http.MethodGet, "app", nil))
			require.NoError(t, err)
			if response.StatusCode != http.StatusOK {
				routertest.ReadResult(response, nil).RequireRefusal(t, failure.QueueFull)
				break
			}
		}
		require.Greater(t, streamCount, smallConnectionLimit*7/8)
		require.Equal(t, "ok", f.SendRaw(otherProjectRequest).ReadResponse().Text)
		f.WaitForMetric("open_requests", float64(streamCount))
	})
}

// startEndlessUpload sends a body until the connection fails.
func startEndlessUpload(f *routertest.Fixture, service string) *routertest.RawClient {
	client := f.SendRaw(fmt.Sprintf("PUT / HTTP/1.1\r\nHost: %s.localhost\r\nContent-Length: %d\r\n\r\n", service, 1<<40))
	go func() { _, _ = io.Copy(client.TCPConn, rand.NewChaCha8([32]byte{})) }()
	return client
}

func requireStalledUpload(t *testing.T, response routertest.Result, expectedMessage string) {
	t.Helper()
	require.NoError(t, response.Err)
	require.Equal(t, http.StatusGatewayTimeout, response.StatusCode)
	require.Equal(t, "upload_stalled", response.Header.Get("Cirrus-Error"))
	require.Equal(t, failure.DeliveryUnknown, response.Header.Get("Cirrus-Delivery"))
	require.Contains(t, response.Text, expectedMessage)
}

func TestUploadWithoutProgressLosesItsLease(t *testing.T) {
	t.Parallel()
	f := routertest.Start(t, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }, func(f *routertest.Fixture) { f.Options.UploadStallTimeout = 300 * time.Millisecond })
	requireStalledUpload(t, startEndlessUpload(f, "app").ReadResponse(), "timeout of 300ms")
	f.WaitForCount(&f.Hosts[0].LeaseCount, 0)
}

func TestUploadOutlastsTheStallTimeoutWhileItWaitsOrProgresses(t *testing.T) {
	t.Parallel()
	const stallTimeout, stepCount = 3 * time.Second, 40
	f := routertest.Start(t, func(w http.ResponseWriter, r *http.Request) {
		controller := http.NewResponseController(w)
		_ = controller.EnableFullDuplex()
		for step := 0; step < stepCount && r.Host != "queued.localhost"; step++ {
			time.Sleep(stallTimeout * 4 / 3 / stepCount)
			if r.Host == "reading.localhost" {
				_, _ = io.CopyN(io.Discard, r.Body, 1<<20)
			} else {
				fmt.Fprint(w, ".")
				_ = controller.Flush()
			}
		}
		fmt.Fprint(w, "!")
		_ = controller.Flush()
		<-t.Context().Done()
	}, func(f *routertest.Fixture) { f.Options.UploadStallTimeout = stallTimeout })
	waiters := f.Hosts[0].QueueService("queued")
	queued := startEndlessUpload(f, "queued")
	for _, client := range []*routertest.RawClient{startEndlessUpload(f, "reading"), startEndlessUpload(f, "responding"), queued} {
		if client == queued {
			(<-waiters).Deliver(f.Hosts[0].GrantLease(1))
		}
		response, err := client.Reader.ReadString('!')
		require.NoError(t, err, response)
	}
}

func TestStalledUploadsAreLimitedByProject(t *testing.T) {
	t.Parallel()
	f := routertest.Start(t, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }, func(f *routertest.Fixture) {
		f.Options.UploadStallTimeout, f.Options.MaxStalledUploads = 4*time.Second, 1
	})
	clients := []*routertest.RawClient{startEndlessUpload(f, "first"), startEndlessUpload(f, "second")}
	other := startEndlessUpload(f, "app.other")
	responses := make(chan routertest.Result, len(clients))
	for _, client := range clients {
		go func() { responses <- routertest.ReadResult(http.ReadResponse(client.Reader, nil)) }()
	}
	requireStalledUpload(t, <-responses, "limit of 1 stalled uploads")
	requireStalledUpload(t, <-responses, "timeout of 4s")
	requireStalledUpload(t, other.ReadResponse(), "timeout of 4s")
}

func TestStalledUploadBeyondTheLargeOnesKeepsLittleSocketMemory(t *testing.T) {
	hasStalled := make(chan struct{})
	f := routertest.Start(t, func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.CopyN(io.Discard, r.Body, 64<<20) // lets autotuning enlarge the buffers
		close(hasStalled)
		<-t.Context().Done()
	}, func(f *routertest.Fixture) { f.Options.UploadStallTimeout = 4 * time.Second })
	for isAcquired := true; isAcquired; {
		isAcquired = new(uploads.Charge).TryAcquire(f.Ingress.GetLargeUploads(), "app")
	}
	client := startEndlessUpload(f, "app")
	<-hasStalled
	output, err := exec.CommandContext(t.Context(), "ss", "-tmn", "src", client.RemoteAddr().String(), "dst", client.LocalAddr().String()).Output()
	require.NoError(t, err)
	_, receiveBufferText, _ := strings.Cut(string(output), ",rb")
	var receiveBufferSize int
	_, err = fmt.Sscanf(receiveBufferText, "%d", &receiveBufferSize)
	require.NoError(t, err, "%s", output)
	require.LessOrEqual(t, receiveBufferSize, 512<<10)
}
