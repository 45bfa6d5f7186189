//go:build linux

package process

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

const closingServerAddress = sandboxtest.RemoteAddress + ":7001"

// serveClosingCommands forwards what it receives on the connection that it has half-closed to the one that the app has.
func serveClosingCommands(listener net.Listener) {
	reader, writer := io.Pipe()
	defer writer.Close()
	for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
		connection, command := accepted.(*net.TCPConn), make([]byte, 1)
		defer connection.Close()
		_, _ = connection.Read(command) // The app verifies the effect of each call.
		switch string(command) {
		case "c":
			_, _ = io.WriteString(connection, "alert")
			_ = connection.CloseWrite()
			go func() { _, _ = io.Copy(writer, connection) }()
		case "w":
			go func() { _, _ = io.Copy(connection, reader) }()
		case "r":
			_ = connection.SetLinger(0)
			connection.Close()
		}
	}
}

func TestSuspensionKeepsLoopbackAndHalfClosedConnections(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	sandboxtest.AddRemoteMachine(t, func() {
		listener, err := net.Listen("tcp", closingServerAddress)
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		go serveClosingCommands(listener)
	})
	app := startStatefulApp(t, driver.StartAuto, "CLOSING_SERVER_ADDRESS="+closingServerAddress)
	callApp(t, app.instance, "/open-connections", "")
	for range 3 {
		suspended := app.suspendInstance()
		require.Equal(t, []string{closingServerAddress, closingServerAddress}, suspended.ListConnections())
		app.resumeInstance(suspended)
		app.sendRequest()
	}
	require.Zero(t, app.peerEvents.Load())
	_, err := fetchBody(app.instance, "/verify-connections", "")
	require.NoError(t, err, "%s", &app.output)
	app.verifyAndStop()
}
