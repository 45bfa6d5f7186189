package target

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"
)

const connectRetryInterval = 50 * time.Microsecond

// TimeColdExec starts an app as a plain process, without sandbox or proxy, and
// returns the time from before exec to the head of its first response.
func TimeColdExec(ctx context.Context, directory string, arguments, environment []string) (time.Duration, error) {
	return RunPlainApp(ctx, directory, arguments, environment, func(string) error { return nil })
}

// RunPlainApp is TimeColdExec, and calls use with the app's address before it stops the app.
func RunPlainApp(ctx context.Context, directory string, arguments, environment []string, use func(address string) error) (time.Duration, error) {
	port, address, err := findFreeAddress()
	if err != nil {
		return 0, err
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Env = directory, append([]string{"PORT=" + port}, environment...)
	start := time.Now()
	if err := command.Start(); err != nil {
		return 0, err
	}
	defer (&Target{children: []*exec.Cmd{command}}).Stop()
	for {
		if _, err = FetchHead(address, "localhost"); err == nil {
			return time.Since(start), use(address)
		} else if ctx.Err() != nil || time.Since(start) > startTimeout {
			return 0, err
		}
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(connectRetryInterval))), nil)
	}
}

// FetchHead requests / on a new connection and returns the header of a 200 response.
func FetchHead(address, host string) (http.Header, error) {
	connection, err := net.Dial("tcp", address)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	fmt.Fprintf(connection, "GET / HTTP/1.1\r\nHost: %s\r\n\r\n", host)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET http://%s/: status %s", host, response.Status)
	}
	return response.Header, nil
}
