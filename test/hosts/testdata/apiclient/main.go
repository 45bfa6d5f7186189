// Command apiclient posts its request count to $API_URL on a keep-alive connection, and returns the reply.
package main

import (
	"io"
	"log"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
)

func main() {
	var requestCount atomic.Int64
	http.HandleFunc("/count", func(w http.ResponseWriter, _ *http.Request) {
		response, err := http.Post(os.Getenv("API_URL"), "text/plain", strings.NewReader(strconv.FormatInt(requestCount.Add(1), 10)))
		if err != nil {
			log.Fatal(err)
		}
		defer response.Body.Close()
		io.Copy(w, response.Body)
	})
	log.Fatal(http.ListenAndServe(":"+os.Getenv("PORT"), nil))
}
