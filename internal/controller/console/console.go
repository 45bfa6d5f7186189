// Package console serves the web console. Its files hold no cluster data: the
// page calls the public API with the token that the user enters.
//
// The files need no build step. static/lib has unchanged copies of lit-html, which renders the
// pages, and of uPlot, which draws the charts; copy-libraries.sh updates them.
package console

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed static
var files embed.FS

// Handler returns the console, to be mounted at / beside the API.
func Handler() http.Handler {
	static, _ := fs.Sub(files, "static") // Sub fails only for an invalid path.
	fileServer := http.FileServerFS(static)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'; base-uri 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		fileServer.ServeHTTP(w, r)
	})
}
