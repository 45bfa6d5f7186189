// Command goserver is the differential test's app on net/http, with HTTP/1.1 and h2c.
package main

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"log"
	"net/http"
	"os"
	"strconv"
	"strings"
)

func handleRequest(writer http.ResponseWriter, request *http.Request) {
	query, hash := request.URL.Query(), sha256.New()
	_, _ = io.Copy(hash, request.Body)
	fields := map[string]string{"host": request.Host}
	for _, header := range []http.Header{request.Header, request.Trailer} {
		for name, values := range header {
			fields[strings.ToLower(name)] = strings.Join(values, ", ")
		}
	}
	received, _ := json.Marshal(map[string]any{"method": request.Method, "target": request.RequestURI, "fields": fields, "digest": hex.EncodeToString(hash.Sum(nil))})
	status, _ := strconv.Atoi(query.Get("status"))
	repeatCount, _ := strconv.Atoi(query.Get("repeat"))
	body := strings.Repeat("0123456789", repeatCount)
	if status == http.StatusCreated {
		writer.WriteHeader(http.StatusEarlyHints)
	}
	writer.Header().Set("X-Received", string(received))
	writer.Header()["Set-Cookie"] = []string{"a=1", "b=2"}
	if query.Get("framing") == "sized" {
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	} else if body != "" {
		writer.Header().Set("Trailer", "X-Checksum")
		defer writer.Header().Set("X-Checksum", "abc")
	}
	writer.WriteHeader(status)
	_, _ = io.WriteString(writer, body)
}

func main() {
	server := &http.Server{Addr: "127.0.0.1:" + os.Getenv("PORT"), Handler: http.HandlerFunc(handleRequest), Protocols: new(http.Protocols)}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	log.Fatal(server.ListenAndServe())
}
