// Command minimalapp answers every bodiless HTTP/1.1 request with the same 1 KB.
// It costs two system calls per request, so that a throughput benchmark can
// spend its cores on the proxies.
package main

import (
	"bufio"
	"log"
	"net"
	"os"
	"strings"
)

var response = []byte("HTTP/1.1 200 OK\r\nContent-Type: text/plain\r\nContent-Length: 1000\r\n\r\n" + strings.Repeat("x", 1000))

func main() {
	listener, err := net.Listen("tcp", "127.0.0.1:"+os.Getenv("PORT"))
	for err == nil {
		var conn net.Conn
		if conn, err = listener.Accept(); err == nil {
			go serveConnection(conn)
		}
	}
	log.Fatal(err)
}

func serveConnection(conn net.Conn) {
	defer conn.Close()
	for reader := bufio.NewReader(conn); ; {
		line, err := reader.ReadSlice('\n')
		if string(line) == "\r\n" {
			_, err = conn.Write(response)
		}
		if err != nil {
			return
		}
	}
}
