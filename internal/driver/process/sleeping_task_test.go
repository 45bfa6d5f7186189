//go:build linux

package process

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

// steppingServer starts a task at SIGUSR1 or after an hour. The task sleeps for 1 s between its steps, and has no end.
// The response is the number of finished steps. The argument is the port, where 0 selects a free one.
const steppingServer = `
import http.server, signal, sys, threading, time
step_count, is_due = 0, threading.Event()
def run_task():
    global step_count
    is_due.wait(3600)
    while True:
        time.sleep(1)
        step_count += 1
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(str(step_count).encode())
signal.signal(signal.SIGUSR1, lambda *_: is_due.set())
threading.Thread(target=run_task).start()
server = http.server.HTTPServer(("127.0.0.1", int(sys.argv[1])), Handler)
print(server.server_port, flush=True)
server.serve_forever()`

// wakePausedProcess returns the first response of steppingServer, whose task becomes due while SIGSTOP pauses it.
func wakePausedProcess(t *testing.T) string {
	server := exec.Command("/usr/bin/python3", "-c", steppingServer, "0")
	output, err := server.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, server.Start())
	defer func() { _, _ = server.Process.Kill(), server.Wait() }()
	port, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	require.NoError(t, server.Process.Signal(syscall.SIGSTOP))
	require.NoError(t, server.Process.Signal(syscall.SIGUSR1))
	connection, err := net.Dial("tcp", "127.0.0.1:"+strings.TrimSpace(port))
	require.NoError(t, err)
	defer connection.Close()
	fmt.Fprint(connection, "GET / HTTP/1.0\r\n\r\n")
	require.NoError(t, server.Process.Signal(syscall.SIGCONT))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func TestFirstRequestOvertakesASleepingTaskAsInAPausedProcess(t *testing.T) {
	t.Parallel()
	app := &statefulApp{T: t, driver: startDriver(t, Config{})}
	app.spec = buildSnapshot(t, app.driver, driver.BuildSpec{Command: []string{"python3", "-c", steppingServer, "8080"}, StartMode: driver.StartAuto})
	wakeInstance := func(t *testing.T) string {
		app.instance = restoreSnapshot(t, app.driver, app.spec).(driver.Suspender)
		suspended, err := suspendOnceIdle(t, app.instance, false)
		require.NoError(t, err)
		suspended.(*suspendedInstance).snapshot.metadata.Realtime -= int64(2 * time.Hour)
		app.resumeInstance(suspended)
		defer app.instance.Stop(0)
		firstBody := callApp(t, app.instance, "/", "")
		require.Eventually(t, func() bool {
			body, err := fetchBody(app.instance, "/", "")
			return err == nil && body != "0"
		}, testTimeout, 100*time.Millisecond, "the task must continue after the request")
		return firstBody
	}
	for name, wakeApp := range map[string]func(*testing.T) string{"paused process": wakePausedProcess, "suspended instance": wakeInstance} {
		const maxAttemptCount = 10 // A loaded machine can delay a request until after the first step.
		stepCount := wakeApp(t)
		for attemptCount := 1; stepCount != "0" && attemptCount < maxAttemptCount; attemptCount++ {
			stepCount = wakeApp(t)
		}
		require.Equal(t, "0", stepCount, name)
	}
}
