// Command goserver logs each request that runs, and answers with the peer's address. /drop ends its connection unanswered.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"time"
)

type connectionKey struct{}

func handleRequest(writer http.ResponseWriter, request *http.Request) {
	fmt.Println("ran", request.URL.Path)
	_, _ = io.Copy(io.Discard, request.Body)
	if request.URL.Path == "/drop" {
		_ = request.Context().Value(connectionKey{}).(net.Conn).Close()
	}
	_, _ = io.WriteString(writer, request.RemoteAddr)
}

func main() {
	idleTimeout, err := time.ParseDuration(os.Getenv("KEEP_ALIVE_MS") + "ms")
	if err != nil {
		log.Fatal(err)
	}
	server := &http.Server{
		Addr: "127.0.0.1:" + os.Getenv("PORT"), Handler: http.HandlerFunc(handleRequest), IdleTimeout: idleTimeout, Protocols: new(http.Protocols),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context { return context.WithValue(ctx, connectionKey{}, conn) },
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	log.Fatal(server.ListenAndServe())
}
