package ingress_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/router/routertest"
)

func shortenAcknowledgementTimeout(f *routertest.Fixture) {
	f.Options.AcknowledgementTimeout = 500 * time.Millisecond
}

func TestStreamWithOutputReleasesTheLeaseOfALostClient(t *testing.T) {
	t.Parallel()
	for name, eventSize := range map[string]int{"open window": 1, "closed window": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := routertest.Start(t, func(w http.ResponseWriter, _ *http.Request) {
				for http.NewResponseController(w).Flush() == nil {
					_, _ = w.Write(make([]byte, eventSize))
					time.Sleep(20 * time.Millisecond)
				}
			}, shortenAcknowledgementTimeout)
			client := f.SendRaw(routertest.GetRequest)
			_, err := client.Reader.ReadByte()
			require.NoError(t, err)
			time.Sleep(200 * time.Millisecond) // large events fill the client's window
			controlSocket(t, client, func(fd int) error {
				// The socket drops each packet with a lower TTL. A socket filter would need CAP_NET_ADMIN.
				return unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_MINTTL, 255)
			})
			f.WaitForCount(&f.Hosts[0].LeaseCount, 0)
		})
	}
}

func TestClientWithAClosedWindowOutlastsTheAcknowledgementTimeout(t *testing.T) {
	t.Parallel()
	const size = 16 << 20
	f := routertest.Start(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, size)) }, shortenAcknowledgementTimeout)
	client := f.SendRaw(routertest.GetRequest)
	time.Sleep(4 * time.Second) // the interval between window probes grows beyond the timeout
	require.Equal(t, size, len(client.ReadResponse().Text))
}
