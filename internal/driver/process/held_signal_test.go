//go:build linux

package process

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

// The worker's overdue timer signals its parent, which a restore holds until the worker is idle.
const signalingWorkerServer = `
import http.server, os, select, signal, socket, sys, threading, time
reader, writer = os.pipe()
signal.signal(signal.SIGUSR1, lambda *_: os.write(writer, b"handled"))
def signal_after_restore(boot_host_name=socket.gethostname()):
    while socket.gethostname() == boot_host_name:
        time.sleep(0.2)
    os.kill(os.getppid(), signal.SIGUSR1)
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body = os.read(reader, 7) if self.path.startswith("/result") and select.select([reader], [], [], 10)[0] else b"none"
        self.send_response(200)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)
if os.fork() == 0:
    threading.Thread(target=signal_after_restore, daemon=True).start()
    http.server.HTTPServer(("", int(os.environ["PORT"])), Handler).serve_forever()
for _ in range(int(sys.argv[2])):
    threading.Thread(target=threading.Event().wait, daemon=True).start()
while True:
    eval(sys.argv[1])
`

func TestSignalDuringARestoreInterruptsTheSavedCall(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	directory := writeArtifact(t, "python3", map[string]string{"server.py": signalingWorkerServer})
	for name, arguments := range map[string][]string{"pause": {"signal.pause()", "0"}, "wait beside threads": {"os.wait()", "8"}} {
		t.Run(name, func(t *testing.T) {
			spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: append([]string{"python3", "server.py"}, arguments...), StartMode: driver.StartClone})
			time.Sleep(200 * time.Millisecond) // makes the timer overdue
			require.Equal(t, "handled", callApp(t, restoreSnapshot(t, d, spec), "/result", ""))
		})
	}
}
