//go:build linux

package process

import (
	"context"
	"errors"
	"io"
	"net"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

const (
	settingsFrame = "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	goAwayFrame   = "\x00\x00\x08\x07\x00\x00\x00\x00\x00" + "\x00\x00\x00\x00\x00\x00\x00\x00"
	// http2PrefaceSize has a client's magic string, its empty SETTINGS frame and its acknowledgment.
	http2PrefaceSize = 24 + 2*len(settingsFrame)
)

// peerEnding is how a peer ends its connection during the sleep.
type peerEnding struct {
	lastData       string
	isReset        bool
	expectedStates []string // one of which the overdue timer must see
}

func TestOverdueTimerFollowsThePeersInput(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	accept, d := acceptRemoteConnections(t), startDriver(t, Config{})
	directory := copyTestApp(t, "peerinput", "CGO_ENABLED=0 go build -o server main.go")
	endings := []peerEnding{
		{"", false, []string{"closed"}},
		{"", true, []string{"closed"}},
		// As for any input, an event loop reads the data first, and may read the close only in its next iteration.
		{"HTTP/1.1 408 Request Timeout\r\n\r\n", false, []string{"data", "closed"}},
	}
	for command, endings := range map[string][]peerEnding{
		"node server.js":                   endings,
		"node server.js h2":                {{goAwayFrame, false, []string{"closed"}}},
		"python3 server.py EpollSelector":  endings,
		"python3 server.py PollSelector":   endings,
		"python3 server.py SelectSelector": endings,
		"python3 server.py thread":         endings,
		"./server":                         endings,
	} {
		t.Run(command, func(t *testing.T) {
			spec := buildSnapshot(t, d, driver.BuildSpec{
				ArtifactDirectory: directory, Command: strings.Fields(command), StartMode: driver.StartBoot,
				Environment: []string{"PEER_ADDRESS=" + remoteServerAddress},
			})
			app := restoreSnapshot(t, d, spec).(driver.Suspender)
			defer func() { app.Stop(0) }()
			_, peer := requestTimerResult(t, app, accept, strings.HasSuffix(command, "h2"))
			for _, ending := range endings {
				suspended := suspendInterpreter(t, app).(*suspendedInstance)
				suspended.snapshot.metadata.Realtime -= int64(2 * time.Hour)
				_, err := io.WriteString(peer, ending.lastData)
				require.NoError(t, err)
				if ending.isReset {
					require.NoError(t, peer.SetLinger(0))
				}
				require.NoError(t, peer.Close())
				app, err = suspended.Resume(t.Context(), spec)
				require.NoError(t, err)
				ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
				app.WaitUntilIdle(ctx)
				cancel()
				var state string
				state, peer = requestTimerResult(t, app, accept, strings.HasSuffix(command, "h2"))
				require.Contains(t, ending.expectedStates, state, "%+v", ending)
			}
		})
	}
}

// requestTimerResult returns the response of an app of testdata/peerinput, and the peer's end of its new connection.
func requestTimerResult(t *testing.T, app driver.Suspender, accept func() *net.TCPConn, isHTTP2 bool) (string, *net.TCPConn) {
	results := make(chan string, 1)
	go func() {
		body, err := fetchBody(app, "/", "")
		if err != nil {
			body = err.Error()
		}
		results <- body
	}()
	peer := accept()
	_, err := io.WriteString(peer, settingsFrame) // Each app awaits a greeting.
	require.NoError(t, err)
	if isHTTP2 { // Unread data would turn the close into a reset.
		_, err = io.ReadFull(peer, make([]byte, http2PrefaceSize))
		require.NoError(t, err)
	}
	return <-results, peer
}

func TestBlockingClientFindsAClosedConnectionAsAfterAPause(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	const openConnection = "import socket; connection = socket.create_connection('" + remoteServerAddress + "'.split(':'))"
	const useConnection = "print(connection.send(b'batch'), connection.recv(1))"
	accept, d := acceptRemoteConnections(t), startDriver(t, Config{})

	var expected strings.Builder
	reference := exec.CommandContext(t.Context(), "python3", "-c", openConnection+"; input(); "+useConnection)
	reference.Stdout = &expected
	input, err := reference.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, reference.Start())
	peer := accept()
	require.NoError(t, errors.Join(reference.Process.Signal(unix.SIGSTOP), peer.Close(), reference.Process.Signal(unix.SIGCONT)))
	_, err = io.WriteString(input, "\n")
	require.NoError(t, errors.Join(err, reference.Wait()))

	spec := buildInterpreter(t, d, driver.StartBoot)
	app := restoreSnapshot(t, d, spec)
	require.Empty(t, callApp(t, app, "/", openConnection))
	peer = accept()
	suspended := suspendInterpreter(t, app)
	require.NoError(t, peer.Close())
	app, err = suspended.Resume(t.Context(), spec)
	require.NoError(t, err)
	require.Equal(t, strings.TrimSpace(expected.String()), callApp(t, app, "/", useConnection))
}

func TestMonotonicClocksDoNotDriftOverResumes(t *testing.T) {
	t.Parallel()
	const resumeCount, maxDrift = 20, 2 * time.Millisecond
	// The maximum excludes the samples in which the process was preempted.
	const code = `print(max(time.clock_gettime_ns(clock) - time.time_ns() for _ in range(100)))`
	d := startDriver(t, Config{})
	spec := buildInterpreter(t, d, driver.StartBoot)
	app := restoreSnapshot(t, d, spec).(driver.Suspender)
	readOffset := func(clock string) float64 {
		offset, err := strconv.ParseInt(callApp(t, app, "/", "clock = time."+clock+"\n"+code), 10, 64)
		require.NoError(t, err)
		return float64(offset)
	}
	initialOffsets := map[string]float64{}
	for _, clock := range []string{"CLOCK_MONOTONIC", "CLOCK_BOOTTIME"} {
		initialOffsets[clock] = readOffset(clock)
	}
	for range resumeCount {
		suspended := suspendInterpreter(t, app)
		time.Sleep(20 * time.Millisecond) // A sleep below the lag of the coarse clock is rounded up to it.
		var err error
		app, err = suspended.Resume(t.Context(), spec)
		require.NoError(t, err)
	}
	for clock, initialOffset := range initialOffsets {
		require.InDelta(t, initialOffset, readOffset(clock), float64(maxDrift), clock)
	}
}
