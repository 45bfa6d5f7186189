//go:build linux

package egress

import (
	"io"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/syscallvm/helpertest"
)

// openTaggedConnection returns the peer of a socket that has tag.
func openTaggedConnection(t *testing.T, tag socketTag) net.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	tag.applyTo(connection.(*net.TCPConn))
	peer, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close(); peer.Close() })
	return peer
}

func readError(peer net.Conn, timeout time.Duration) error {
	_ = peer.SetReadDeadline(time.Now().Add(timeout))
	_, err := peer.Read(make([]byte, 1))
	return err
}

func TestWatchdogShutsDownOnlyTheSocketsOfEachCause(t *testing.T) {
	proxy := &Proxy{keptTag: newSocketTag(), relayedTag: newSocketTag()}
	// The scan reaches each socket before the one whose shutdown the test awaits.
	other, relayed, kept := openTaggedConnection(t, newSocketTag()), openTaggedConnection(t, proxy.relayedTag), openTaggedConnection(t, proxy.keptTag)
	watched := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, watched.Start())
	stop, err := proxy.StartWatchdog(watched.Process.Pid, 1024)
	require.NoError(t, err)
	defer stop()

	require.NoError(t, unix.TimerfdSettime(int(proxy.heartbeat.timerFile.Fd()), 0, &unix.ItimerSpec{Value: unix.Timespec{Nsec: 1}}, nil))
	require.ErrorIs(t, readError(kept, time.Minute), io.EOF)
	require.NotErrorIs(t, readError(relayed, 10*time.Millisecond), io.EOF)

	require.NoError(t, watched.Process.Kill())
	require.Error(t, watched.Wait())
	require.ErrorIs(t, readError(relayed, time.Minute), io.EOF)
	require.NotErrorIs(t, readError(other, 10*time.Millisecond), io.EOF)
}

func TestHeartbeatCoversAPauseThatBeginsBeforeARenewal(t *testing.T) {
	timer, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, 0)
	require.NoError(t, err)
	h, startTime := heartbeat{isRunning: true}, time.Now()
	h.replaceTimer(os.NewFile(uintptr(timer), "timer"))
	defer h.replaceTimer(nil)
	var remaining unix.ItimerSpec
	require.NoError(t, unix.TimerfdGettime(timer, &remaining))
	require.GreaterOrEqual(t, time.Duration(remaining.Value.Nano())+time.Since(startTime), heartbeatInterval+heartbeatTimeout)
}

func TestKilledWatchdogIsReplaced(t *testing.T) {
	proxy := &Proxy{keptTag: newSocketTag(), relayedTag: newSocketTag()}
	kept := openTaggedConnection(t, proxy.keptTag)
	stop, err := proxy.StartWatchdog(os.Getpid(), 1024)
	require.NoError(t, err)
	defer stop()
	helpertest.KillAndWaitForReplacement(t, "cirrus-egress")
	require.NoError(t, unix.TimerfdSettime(int(proxy.heartbeat.timerFile.Fd()), 0, &unix.ItimerSpec{Value: unix.Timespec{Nsec: 1}}, nil))
	require.ErrorIs(t, readError(kept, time.Minute), io.EOF)
}
