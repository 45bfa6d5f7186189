// Each request returns what the previous timer had seen of its connection, and then opens another and starts a timer.
// Go does not order a timer and a reader, so the timer tests the socket as database drivers do.
package main

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

func readState(peer *net.TCPConn) (state string) {
	socket, _ := peer.SyscallConn()
	_ = socket.Control(func(descriptor uintptr) {
		switch length, err := syscall.Read(int(descriptor), make([]byte, 1024)); {
		case length > 0:
			state = "data"
		case errors.Is(err, syscall.EAGAIN):
			state = "open"
		default:
			state = "closed"
		}
	})
	return state
}

func main() {
	var result atomic.Value
	result.Store("none")
	panic(http.ListenAndServe(":8080", http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		peer, err := net.Dial("tcp", os.Getenv("PEER_ADDRESS"))
		if err != nil {
			panic(err)
		}
		_, _ = peer.Read(make([]byte, 1024))
		_, _ = io.WriteString(response, result.Swap("pending").(string))
		time.AfterFunc(time.Hour, func() {
			result.Store(readState(peer.(*net.TCPConn)))
			peer.Close()
		})
	})))
}
