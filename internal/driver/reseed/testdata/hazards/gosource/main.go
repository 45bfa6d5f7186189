// Command gosource answers with a value of a source that it seeded with the time of its boot.
package main

import (
	"fmt"
	"log"
	"math/rand"
	"net/http"
	"os"
	"time"
)

func main() {
	source := rand.NewSource(time.Now().UnixNano())
	log.Fatal(http.ListenAndServe(":"+os.Getenv("PORT"), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, source.Int63()) })))
}
