package main

import (
	"fmt"
	"net/http"
	"os"
	"time"
)

// newPageHandler serves a page whose scripts exist only in this VERSION, like a bundler's hashed files.
func newPageHandler() http.Handler {
	const scriptCount = 8
	version, mux := os.Getenv("VERSION"), http.NewServeMux()
	mux.HandleFunc("/{$}", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		fmt.Fprintf(w, `<!doctype html><link rel="icon" href="data:,"><title>%s %s %d</title>`, version, r.Method, len(r.PostFormValue("text")))
		fmt.Fprint(w, `<form method="post"><input name="text" value="hello"></form>`)
		for index := range scriptCount {
			fmt.Fprintf(w, `<script type="%s" src="/%s/%d.js"></script>`, []string{"text/javascript", "module"}[index%2], version, index)
		}
	})
	mux.HandleFunc("/"+version+"/", func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(20 * time.Millisecond) // makes an HTTP/1.1 browser use all its connections
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Content-Type", "text/javascript")
		fmt.Fprint(w, `document.title += "+";`)
	})
	return mux
}
