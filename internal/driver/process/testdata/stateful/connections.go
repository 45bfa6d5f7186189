package main

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// connectionChecks holds the functions that verify the connections of /open-connections.
var connectionChecks []func()

func dialTCP(address string) *net.TCPConn {
	return requireValue(net.Dial("tcp", address)).(*net.TCPConn)
}

func sendText(connection net.Conn, text string) { requireValue(io.WriteString(connection, text)) }

func requireText(connection net.Conn, expected string) {
	content := make([]byte, len(expected))
	requireValue(io.ReadFull(connection, content))
	requireEqual("the received text", string(content), expected)
}

func requireTextAndEOF(connection net.Conn, expected string) {
	requireEqual("the remaining text", string(requireValue(io.ReadAll(connection))), expected)
}

func waitForPeerClose(connection *net.TCPConn) {
	requireNoError(requireValue(connection.SyscallConn()).Read(func(descriptor uintptr) bool {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
		return readyCount == 1
	}))
}

func openLoopbackConnections() {
	listener := requireValue(net.Listen("tcp", ":9000")) // an IPv6 socket with IPv4 clients
	openPair := func() (client, server *net.TCPConn) {
		return dialTCP("127.0.0.1:9000"), requireValue(listener.Accept()).(*net.TCPConn)
	}
	client, server := openPair()
	sendText(client, "unread ")
	halfClosed, halfOpen := openPair()
	requireNoError(halfClosed.CloseWrite())
	abandoned, closed := openPair()
	sendText(closed, "last")
	requireNoError(closed.Close())
	connectionChecks = append(connectionChecks, func() {
		sendText(client, "request")
		requireText(server, "unread request")
		sendText(server, "response")
		requireText(client, "response")
		requireTextAndEOF(halfOpen, "")
		sendText(halfOpen, "reply")
		requireText(halfClosed, "reply")
		requireTextAndEOF(abandoned, "last")
		openPair()
	})
}

// openHalfClosedConnections sends the server at address one letter that selects how it closes.
func openHalfClosedConnections(address string) {
	dialWithCommand := func(command string) *net.TCPConn {
		connection := dialTCP(address)
		sendText(connection, command)
		return connection
	}
	closedByPeer, reset, closedByApp := dialWithCommand("c"), dialWithCommand("r"), dialWithCommand("w")
	requireNoError(closedByApp.CloseWrite())
	requireNoError(dialWithCommand("i").Close())
	waitForPeerClose(closedByPeer)
	waitForPeerClose(reset)
	connectionChecks = append(connectionChecks, func() {
		requireTextAndEOF(closedByPeer, "alert")
		sendText(closedByPeer, "forwarded")
		requireText(closedByApp, "forwarded")
		_, err := reset.Read(make([]byte, 1))
		requireEqual("the presence of ECONNRESET", errors.Is(err, syscall.ECONNRESET), true)
	})
}

func registerConnectionRoutes() {
	http.HandleFunc("/open-connections", func(http.ResponseWriter, *http.Request) {
		openLoopbackConnections()
		openHalfClosedConnections(os.Getenv("CLOSING_SERVER_ADDRESS"))
	})
	http.HandleFunc("/verify-connections", func(http.ResponseWriter, *http.Request) {
		for _, check := range connectionChecks {
			check()
		}
	})
}
