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
// The event "begin" ends with "BOOT_ID/REQUEST_COUNT", which only clones repeat.
// DELIVERY_SOCKET gets only the event "begin", so it costs nothing per stream message.
var eventSocketPath = cmp.Or(os.Getenv("EVENT_SOCKET"), os.Getenv("DELIVERY_SOCKET"))

// eventSocket is open only while a request is, because a Unix connection that leaves the sandbox prevents suspension.
var (
	eventSocket      net.Conn
	eventSocketMutex sync.Mutex
)

func dialEventSocket() net.Conn {
	socket, err := net.Dial("unix", eventSocketPath)
	if err != nil {
		log.Fatal(err)
	}
	return socket
}

func getEventSocket() net.Conn {
	eventSocketMutex.Lock()
	defer eventSocketMutex.Unlock()
	if eventSocket == nil {
		eventSocket = dialEventSocket()
	}
	return eventSocket
}

// closeEventSocket must not run while a request is open.
func closeEventSocket() {
	eventSocketMutex.Lock()
	defer eventSocketMutex.Unlock()
	if eventSocket != nil {
		eventSocket.Close()
		eventSocket = nil
	}
}

type connectionKey struct{}

func storeConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

func sendEvent(event string, r *http.Request, eventTime time.Time, details ...any) {
	if id := r.FormValue("id"); eventSocketPath != "" && id != "" {
		writeEvent(event, id, eventTime, details...)
	}
}

func writeEvent(event, id string, eventTime time.Time, details ...any) {
	var socket net.Conn
	if brokerAddress == "" {
		socket = getEventSocket()
	} else { // The session also has events outside of requests.
		socket = dialEventSocket()
		defer socket.Close()
	}
	if _, err := fmt.Fprintln(socket, append([]any{event, id, eventTime.UnixNano()}, details...)...); err != nil {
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
