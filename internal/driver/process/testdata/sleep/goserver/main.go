// Command goserver answers whether both a deadline and a timer of one hour have expired.
package main

import (
	"io"
	"log"
	"net/http"
	"os"
	"sync/atomic"
	"time"
)

func main() {
	var hasFired atomic.Bool
	expiry := time.Now().Add(time.Hour)
	time.AfterFunc(time.Hour, func() { hasFired.Store(true) })
	log.Fatal(http.ListenAndServe(":"+os.Getenv("PORT"), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if time.Now().After(expiry) && hasFired.Load() {
			io.WriteString(w, "expired")
		} else {
			io.WriteString(w, "valid")
		}
	})))
}
