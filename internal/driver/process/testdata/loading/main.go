// Command loading listens at once and meanwhile performs the boot step that its
// first argument names. It answers 503 until that step has returned.
package main

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

var getConnection = sync.OnceValue(func() net.Conn {
	connection, err := net.Dial("tcp", os.Getenv("DATABASE_ADDRESS"))
	if err != nil {
		log.Fatal(err)
	}
	return connection
})

// sendQuery never reconnects, like a database client without a pool.
func sendQuery(query string) string {
	fmt.Fprintln(getConnection(), query)
	reply, err := bufio.NewReader(getConnection()).ReadString('\n')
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
	"connect": func() { sendQuery("ping") },
	"migrate": func() {
		for _, query := range []string{"begin", "slow", "commit"} {
			sendQuery(query)
		}
		getConnection().Close()
	},
	"unanswered query":  func() { go sendQuery("ignore") },
	"compute":           func() { spinFor(3500 * time.Millisecond) },
	"compute forever":   func() { go spinFor(time.Hour) },
	"sleep":             func() { time.Sleep(3 * time.Second) },
	"sleep forever":     func() { time.Sleep(1000 * time.Hour) },
	"connect and sleep": func() { sendQuery("ping"); time.Sleep(3 * time.Second) },
}

func main() {
	bootID := rand.Text()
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
		default:
			fmt.Fprint(w, sendQuery("visit "+r.URL.Path))
		}
	})))
}
