// Command loading listens at once and meanwhile performs the boot step that its
// first argument names. It answers 503 until that step has returned.
package main

import (
	"bufio"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// getSharedConnection never reconnects, like a database client without a pool.
var getSharedConnection = sync.OnceValue(dialDatabase)

func dialDatabase() net.Conn {
	connection, err := net.Dial("tcp", os.Getenv("DATABASE_ADDRESS"))
	if err != nil {
		log.Fatal(err)
	}
	return connection
}

func sendQuery(connection net.Conn, query string) string {
	fmt.Fprintln(connection, query)
	reply, err := bufio.NewReader(connection).ReadString('\n')
	if err != nil {
		log.Fatal(err)
	}
	return reply
}

func spinFor(duration time.Duration) {
	for startTime := time.Now(); time.Since(startTime) < duration; {
	}
}

var bootSteps = map[string]func(){
	"none":    func() {},
	"connect": func() { sendQuery(getSharedConnection(), "ping") },
	"migrate": func() {
		connection := dialDatabase()
		defer connection.Close()
		for _, query := range []string{"begin", "wait 1s", "commit"} {
			sendQuery(connection, query)
		}
	},
	"long poll":         func() { go sendQuery(dialDatabase(), "wait 3.5s") },
	"slow query":        func() { sendQuery(getSharedConnection(), "wait 3.5s") },
	"unanswered query":  func() { go sendQuery(dialDatabase(), "ignore") },
	"compute":           func() { spinFor(3500 * time.Millisecond) },
	"compute forever":   func() { go spinFor(time.Hour) },
	"sleep":             func() { time.Sleep(3 * time.Second) },
	"connect and sleep": func() { sendQuery(getSharedConnection(), "ping"); time.Sleep(3 * time.Second) },
}

func main() {
	bootID := time.Now().Format(time.RFC3339Nano)
	var isLoaded atomic.Bool
	go func() {
		bootSteps[os.Args[1]]()
		isLoaded.Store(true)
	}()
	log.Fatal(http.ListenAndServe(":"+os.Getenv("PORT"), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !isLoaded.Load():
			http.Error(w, "loading", http.StatusServiceUnavailable)
		case r.URL.Path == "/boot-id":
			fmt.Fprint(w, bootID)
		case r.URL.Path == "/" || r.URL.Path == "/query":
			fmt.Fprint(w, sendQuery(getSharedConnection(), "visit "+r.URL.Path))
		default:
			http.NotFound(w, r)
		}
	})))
}
