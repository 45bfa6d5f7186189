//go:build linux

package process

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

// backlogServer responds with the backlog of each of its listeners, which TCP_INFO has as tcpi_sacked.
const backlogServer = `
while True:
    for listener in select.select(listeners, [], [])[0]:
        with listener.accept()[0] as client, contextlib.suppress(OSError), client.makefile("rb") as request:
            while request.readline().strip(): pass
            backlogs = [struct.unpack("28xI", item.getsockopt(SOL_TCP, TCP_INFO, 32))[0] for item in listeners]
            client.sendall(f"HTTP/1.0 200 OK\r\n\r\n{backlogs}".encode())`

func TestBootRaisesTheBacklogOnTheAppPort(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	for name, test := range map[string]struct{ listeners, expected string }{
		"other port":   {`create_server(("", port), backlog=5) for port in (8080, 8081)`, "[4096, 5]"},
		"SO_REUSEPORT": {`create_server(("", 8080), backlog=5, reuse_port=True) for _ in range(2)`, "[4096, 4096]"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			script := "import contextlib, select, struct\nfrom socket import *\nlisteners = [" + test.listeners + "]" + backlogServer
			app := restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{
				Command:   []string{"sh", "-c", `python3 -c "$0"; exit`, script}, // The server is not the main process.
				StartMode: driver.StartBoot, ReadinessPath: "/",
			}))
			require.Equal(t, test.expected, callApp(t, app, "/", ""))
		})
	}
}
