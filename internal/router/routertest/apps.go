package routertest

import (
	"fmt"
	"io"
	"net/http"
)

// WriteOK responds with "ok".
func WriteOK(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "ok") }

// EchoBody reads the whole request body, and then responds with it.
func EchoBody(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	fmt.Fprintf(w, "%s", body)
}

// EchoFullDuplex writes each part of the request body back as it arrives.
func EchoFullDuplex(w http.ResponseWriter, r *http.Request) {
	controller := http.NewResponseController(w)
	_ = controller.EnableFullDuplex()
	buffer := make([]byte, 32<<10)
	for err := controller.Flush(); err == nil; {
		var byteCount int
		byteCount, err = r.Body.Read(buffer)
		_, _ = w.Write(buffer[:byteCount])
		_ = controller.Flush()
	}
	w.Header().Set(http.TrailerPrefix+"Echoed", r.Trailer.Get("Checksum"))
}
