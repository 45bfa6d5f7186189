// Command minimalapp answers every bodiless HTTP/1.1 request with the same 1 KB.
// It costs two system calls per request and no goroutine switch, so that a
// throughput benchmark can spend its cores on the proxies.
package main

import (
	"bytes"
	"log"
	"net"
	"net/netip"
	"os"
	"strings"

	"cirrus.example/cirrus/internal/transport/reactor"
)

var (
	endOfHead = []byte("\r\n\r\n")
	response  = []byte("HTTP/1.1 200 OK\r\nContent-Type: text/plain\r\nContent-Length: 1000\r\n\r\n" + strings.Repeat("x", 1000))
)

func main() {
	listener, err := net.Listen("tcp", "127.0.0.1:"+os.Getenv("PORT"))
	exitOnError(err)
	group, err := reactor.NewGroup(1)
	exitOnError(err)
	loop := group.Loops()[0]
	loop.Post(func() {
		_, err := loop.Listen(listener, func(fd int, _ netip.AddrPort) {
			conn, err := loop.Adopt(fd, reactor.NopHandler{})
			exitOnError(err)
			conn.SetHandler(connection{conn: conn})
		})
		exitOnError(err)
	})
	select {}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

type connection struct {
	reactor.NopHandler
	conn *reactor.Conn
}

func (c connection) OnData(data []byte) (consumed int) {
	for {
		index := bytes.Index(data[consumed:], endOfHead)
		if index < 0 {
			return consumed
		}
		c.conn.Write(response)
		consumed += index + len(endOfHead)
	}
}

func (c connection) OnEOF() { c.conn.Close() }
