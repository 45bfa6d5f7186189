package ingress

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
	"cirrus.example/cirrus/internal/router/uploads"
)

const (
	smallConnectionLimit = 64
	otherProjectRequest  = "GET / HTTP/1.1\r\nHost: app.other.localhost\r\n\r\n"
)

func useSmallConnectionLimit(f *fixture) { f.maxClients = smallConnectionLimit }

func TestIdleConnectionsDoNotStopAnotherProject(t *testing.T) {
	for name, openIdle := range map[string]func(*fixture){
		"without a request": func(f *fixture) { f.sendRaw("") },
		"HTTP/1.1":          func(f *fixture) { require.Equal(f.t, "ok", f.sendRaw(getRequest).readResponse().body) },
		"HTTP/2":            func(f *fixture) { require.Equal(f.t, "ok", f.newClient("h2").fetch(http.MethodGet, "app", nil).body) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, writeOK, useSmallConnectionLimit)
			oldest := f.sendRaw(otherProjectRequest)
			oldest.readResponse()
			for range 2 * smallConnectionLimit {
				openIdle(f)
				newest := f.sendRaw(otherProjectRequest)
				require.Equal(t, "ok", newest.readResponse().body)
				newest.Close()
				// The headroom of this limit is too small to cover a late eviction.
				require.Eventually(t, func() bool { return f.readMetric("connections") <= smallConnectionLimit*7/8 }, waitTimeout, time.Millisecond)
			}
			require.Equal(t, "ok", oldest.sendText(otherProjectRequest).readResponse().body)
		})
	}
}

func TestStreamsOfOneProjectLeaveConnectionsForAnother(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, protocol string) {
		f := startFixture(t, func(w http.ResponseWriter, r *http.Request) {
			writeOK(w, r)
			if r.Host == "app.localhost" {
				w.(http.Flusher).Flush()
				<-r.Context().Done()
			}
		}, useSmallConnectionLimit)
		streamCount := 0
		for ; ; streamCount++ {
			client := f.newClient(protocol)
			response, err := client.Do(client.newRequest(http.MethodGet, "app", nil))
			require.NoError(t, err)
			if response.StatusCode != http.StatusOK {
				readResult(response, nil).requireRefusal(t, failure.QueueFull)
				break
			}
		}
		require.Greater(t, streamCount, smallConnectionLimit*7/8)
		require.Equal(t, "ok", f.sendRaw(otherProjectRequest).readResponse().body)
		f.waitForMetric("open_requests", float64(streamCount))
	})
}

// startEndlessUpload sends a body until the connection fails.
func (f *fixture) startEndlessUpload(service string) *rawClient {
	client := f.sendRaw(fmt.Sprintf("PUT / HTTP/1.1\r\nHost: %s.localhost\r\nContent-Length: %d\r\n\r\n", service, 1<<40))
	go func() { _, _ = io.Copy(client.TCPConn, rand.NewChaCha8([32]byte{})) }()
	return client
}

func requireStalledUpload(t *testing.T, response result, expectedMessage string) {
	t.Helper()
	require.NoError(t, response.err)
	require.Equal(t, http.StatusGatewayTimeout, response.StatusCode)
	require.Equal(t, "upload_stalled", response.Header.Get("Cirrus-Error"))
	require.Equal(t, failure.DeliveryUnknown, response.Header.Get("Cirrus-Delivery"))
	require.Contains(t, response.body, expectedMessage)
}

func TestUploadWithoutProgressLosesItsLease(t *testing.T) {
	t.Parallel()
	f := startFixture(t, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }, func(f *fixture) { f.options.UploadStallTimeout = 300 * time.Millisecond })
	requireStalledUpload(t, f.startEndlessUpload("app").readResponse(), "timeout of 300ms")
	f.waitForCount(&f.hosts[0].leaseCount, 0)
}

func TestUploadOutlastsTheStallTimeoutWhileItWaitsOrProgresses(t *testing.T) {
	t.Parallel()
	const stallTimeout, stepCount = 3 * time.Second, 40
	f := startFixture(t, func(w http.ResponseWriter, r *http.Request) {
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
	}, func(f *fixture) { f.options.UploadStallTimeout = stallTimeout })
	waiters := f.hosts[0].queueService("queued")
	queued := f.startEndlessUpload("queued")
	for _, client := range []*rawClient{f.startEndlessUpload("reading"), f.startEndlessUpload("responding"), queued} {
		if client == queued {
			(<-waiters).Deliver(f.hosts[0].grantLease(1))
		}
		response, err := client.reader.ReadString('!')
		require.NoError(t, err, response)
	}
}

func TestStalledUploadsAreLimitedByProject(t *testing.T) {
	t.Parallel()
	f := startFixture(t, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }, func(f *fixture) {
		f.options.UploadStallTimeout, f.options.MaxStalledUploads = 4*time.Second, 1
	})
	clients := []*rawClient{f.startEndlessUpload("first"), f.startEndlessUpload("second")}
	other := f.startEndlessUpload("app.other")
	responses := make(chan result, len(clients))
	for _, client := range clients {
		go func() { responses <- readResult(http.ReadResponse(client.reader, nil)) }()
	}
	requireStalledUpload(t, <-responses, "limit of 1 stalled uploads")
	requireStalledUpload(t, <-responses, "timeout of 4s")
	requireStalledUpload(t, other.readResponse(), "timeout of 4s")
}

func TestStalledUploadBeyondTheLargeOnesKeepsLittleSocketMemory(t *testing.T) {
	hasStalled := make(chan struct{})
	f := startFixture(t, func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.CopyN(io.Discard, r.Body, 64<<20) // lets autotuning enlarge the buffers
		close(hasStalled)
		<-t.Context().Done()
	}, func(f *fixture) { f.options.UploadStallTimeout = 4 * time.Second })
	for isAcquired := true; isAcquired; {
		isAcquired = new(uploads.Charge).TryAcquire(&f.ingress.largeUploads, "app")
	}
	client := f.startEndlessUpload("app")
	<-hasStalled
	output, err := exec.CommandContext(t.Context(), "ss", "-tmn", "src", client.RemoteAddr().String(), "dst", client.LocalAddr().String()).Output()
	require.NoError(t, err)
	_, receiveBufferText, _ := strings.Cut(string(output), ",rb")
	var receiveBufferSize int
	_, err = fmt.Sscanf(receiveBufferText, "%d", &receiveBufferSize)
	require.NoError(t, err, "%s", output)
	require.LessOrEqual(t, receiveBufferSize, 512<<10)
}
