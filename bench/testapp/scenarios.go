package main

import (
	"io"
	"net/http"
	"os"

	"cirrus.example/cirrus/bench/payload"
)

// serveAfterRestore hangs or exits if the content of RESTORE_FAULT_FILE is "hang" or "exit".
func serveAfterRestore(_ http.ResponseWriter, r *http.Request) {
	fault, _ := os.ReadFile(os.Getenv("RESTORE_FAULT_FILE")) // A missing file means no fault.
	switch string(fault) {
	case "hang":
		<-r.Context().Done()
	case "exit":
		os.Exit(1)
	}
}

// serveBreak makes this instance exit, refuse connections or drop requests, as parameter fault says.
func (a *app) serveBreak(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Connection", "close")
	switch r.FormValue("fault") {
	case "exit":
		os.Exit(1)
	case "refuse":
		a.listener.Close()
	case "drop":
		a.dropsRequests.Store(true)
	}
}

// serveConfirmedEvents sends count events, and waits for a request to /confirm between two.
func (a *app) serveConfirmedEvents(w http.ResponseWriter, r *http.Request) {
	if r.Form.Has("length") {
		w.Header().Set("Content-Length", r.FormValue("length"))
	}
	for index := range int(getInteger(r, "count")) {
		if index > 0 {
			select {
			case <-a.confirmations:
			case <-r.Context().Done():
				return
			}
		}
		_, _ = io.WriteString(flushWriter{w}, payload.FormatEvent(r.FormValue("id"), index))
	}
}

func (a *app) serveConfirmation(_ http.ResponseWriter, r *http.Request) {
	select {
	case a.confirmations <- struct{}{}:
	case <-r.Context().Done():
	}
}
