package main

import (
	"crypto/rand"
	"encoding/json"
	"hash/crc32"
	"io"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/coder/websocket"

	"cirrus.example/cirrus/bench/payload"
)

func (a *app) buildRoutes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/{$}", serveWork)
	mux.HandleFunc("/work", serveWork)
	mux.HandleFunc("/info", a.serveInfo)
	mux.HandleFunc("/status", serveStatus)
	mux.HandleFunc("/echo", serveEcho)
	mux.HandleFunc("/events", serveEvents)
	mux.HandleFunc("/websocket", serveWebSocket)
	mux.HandleFunc("/drop", func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	mux.HandleFunc("/crash", serveCrash)
	mux.HandleFunc("/after-restore", serveAfterRestore)
	mux.HandleFunc("/break", a.serveBreak)
	mux.HandleFunc("/confirmed-events", a.serveConfirmedEvents)
	mux.HandleFunc("/confirm", a.serveConfirmation)
	return mux
}

func getInteger(r *http.Request, name string) int64 {
	value, _ := strconv.ParseInt(r.FormValue(name), 10, 64)
	return value
}

// waitForDuration sleeps for the duration in parameter name and reports whether the client is still connected.
func waitForDuration(r *http.Request, name string) bool {
	if duration, _ := time.ParseDuration(r.FormValue(name)); duration > 0 {
		select {
		case <-time.After(duration):
			reportIfOpen(r)
		case <-r.Context().Done():
			return false
		}
	}
	return true
}

// serveWork verifies a request body of upload bytes, waits for delay and sends
// size bytes. App-Delay has the nanoseconds that the wait really took.
func serveWork(w http.ResponseWriter, r *http.Request) {
	id := r.FormValue("id")
	if err := payload.Verify(r.Body, id, getInteger(r, "upload")); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if r.Form.Has("delay") {
		start := time.Now()
		if !waitForDuration(r, "delay") {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("App-Delay", strconv.FormatInt(int64(time.Since(start)), 10))
	}
	consumeCPUTime(cpuTimePerRequest)
	size := getInteger(r, "size")
	w.Header().Set("Content-Type", "text/plain")
	w.Header().Set("Content-Length", strconv.FormatInt(size, 10))
	_, _ = payload.NewBody(id, size).WriteTo(w)
}

// serveStatus answers with the status in RESPONSE_STATUS, or with 200.
func serveStatus(w http.ResponseWriter, _ *http.Request) {
	if status, err := strconv.Atoi(os.Getenv("RESPONSE_STATUS")); err == nil {
		w.WriteHeader(status)
	}
}

func (a *app) serveInfo(w http.ResponseWriter, r *http.Request) {
	a.mutex.Lock()
	requestCount, peakActiveCount := a.requestCount, a.peakActiveCount
	a.mutex.Unlock()
	_ = json.NewEncoder(w).Encode(map[string]any{
		"boot_id":           a.bootID,
		"version":           a.version,
		"is_heap_intact":    crc32.ChecksumIEEE(a.heap) == a.heapChecksum,
		"request_count":     requestCount,
		"peak_active_count": peakActiveCount,
		"random":            rand.Text(),
		"time":              time.Now(),
		"host":              r.Host,
		"headers":           r.Header,
		"environment":       os.Environ(),
	})
}

type flushWriter struct{ http.ResponseWriter }

func (w flushWriter) Write(data []byte) (int, error) {
	count, err := w.ResponseWriter.Write(data)
	if err == nil {
		err = http.NewResponseController(w.ResponseWriter).Flush()
	}
	return count, err
}

// serveEcho returns each part of the request body as it arrives.
func serveEcho(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).EnableFullDuplex()
	if _, err := io.Copy(flushWriter{w}, r.Body); err != nil {
		panic(http.ErrAbortHandler)
	}
}

// serveEvents sends count server-sent events, the first at once and the others interval apart.
func serveEvents(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/event-stream")
	for index := range int(getInteger(r, "count")) {
		if index > 0 && !waitForDuration(r, "interval") {
			panic(http.ErrAbortHandler)
		}
		if _, err := io.WriteString(flushWriter{w}, payload.FormatEvent(r.FormValue("id"), index)); err != nil {
			return
		}
	}
}

// serveWebSocket returns each message.
func serveWebSocket(w http.ResponseWriter, r *http.Request) {
	connection, err := websocket.Accept(w, r, nil)
	if err != nil {
		return
	}
	defer func() { _ = connection.CloseNow() }()
	connection.SetReadLimit(-1)
	for {
		messageType, message, err := connection.Read(r.Context())
		reportIfOpen(r)
		if err != nil || connection.Write(r.Context(), messageType, message) != nil {
			return
		}
	}
}

var partialResponses = map[string]string{
	"length":  "HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\npartial",
	"chunked": "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n7\r\npartial\r\n",
	"close":   "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\npartial",
}

// serveCrash sends the body "partial" in the given framing (nothing without one), waits for delay and exits.
func serveCrash(w http.ResponseWriter, r *http.Request) {
	if connection, _, err := http.NewResponseController(w).Hijack(); err == nil {
		_, _ = io.WriteString(connection, partialResponses[r.FormValue("framing")])
		defer connection.Close()
	}
	waitForDuration(r, "delay")
	os.Exit(1)
}
