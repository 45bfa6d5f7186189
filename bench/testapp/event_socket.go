package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// eventSocketPath names a Unix socket that gets a line "EVENT ID UNIX_NANOS" for
// each event of a request with an id parameter. Unlike standard output, it does
// not pass through the platform, so a killed or paused host loses no line.
// DELIVERY_SOCKET gets only the event "begin", so it costs nothing per stream message.
var eventSocketPath = cmp.Or(os.Getenv("EVENT_SOCKET"), os.Getenv("DELIVERY_SOCKET"))

// getEventSocket connects at the first event, which comes after the restore.
var getEventSocket = sync.OnceValue(dialEventSocket)

func dialEventSocket() net.Conn {
	socket, err := net.Dial("unix", eventSocketPath)
	if err != nil {
		log.Fatal(err)
	}
	return socket
}

type connectionKey struct{}

func storeConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

func sendEvent(event string, r *http.Request, eventTime time.Time) {
	if id := r.FormValue("id"); eventSocketPath != "" && id != "" {
		writeEvent(event, id, eventTime)
	}
}

func writeEvent(event, id string, eventTime time.Time) {
	var socket net.Conn
	if brokerAddress == "" {
		socket = getEventSocket()
	} else { // A Unix connection that leaves the sandbox would prevent suspension.
		socket = dialEventSocket()
		defer socket.Close()
	}
	if _, err := fmt.Fprintln(socket, event, id, eventTime.UnixNano()); err != nil {
		log.Fatal(err)
	}
}

// reportIfOpen sends the event "open" with a time at which the platform had not
// closed the connection of r. It asks the kernel, because r.Context ends later.
func reportIfOpen(r *http.Request) {
	connection, isStored := r.Context().Value(connectionKey{}).(*net.TCPConn)
	if !isStored || r.ProtoMajor != 1 { // An HTTP/2 connection outlives a reset stream.
		return
	}
	checkTime, isOpen := time.Now(), false
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			isOpen = err == nil && info.State == unix.BPF_TCP_ESTABLISHED
		})
	}
	if isOpen {
		sendEvent("open", r, checkTime)
	}
}
