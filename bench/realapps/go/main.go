// Command go is a net/http server with a pgx pool that connects at boot.
package main

import (
	"context"
	"crypto/hmac"
	"crypto/md5"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"html/template"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
)

var (
	page     = template.Must(template.New("").Parse("<ul>{{range .}}<li>{{.}}</li>{{end}}</ul>"))
	bootTime = time.Now()
)

func computeMD5(text string) string { return fmt.Sprintf("%x", md5.Sum([]byte(text))) }

func listItems(r *http.Request) (items []string) {
	for index := range 50 {
		items = append(items, computeMD5(fmt.Sprintf("%s-%d", r.FormValue("seed"), index)))
	}
	return items
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	var pool *pgxpool.Pool
	if url := os.Getenv("DATABASE_URL"); url != "" {
		var err error
		if pool, err = pgxpool.New(ctx, url); err == nil {
			err = pool.Ping(ctx)
		}
		if err != nil {
			log.Fatal(err)
		}
	}
	http.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { _ = page.Execute(w, listItems(r)) })
	http.HandleFunc("/items", func(w http.ResponseWriter, r *http.Request) { _ = json.NewEncoder(w).Encode(listItems(r)) })
	http.HandleFunc("/sign", func(w http.ResponseWriter, r *http.Request) {
		mac := hmac.New(sha256.New, []byte(os.Getenv("SECRET")))
		mac.Write([]byte(r.FormValue("seed")))
		fmt.Fprintf(w, "%x", mac.Sum(nil))
	})
	http.HandleFunc("/file", func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, "data.txt") })
	http.HandleFunc("/query", func(w http.ResponseWriter, r *http.Request) {
		var digest string
		if pool == nil {
			digest = computeMD5(r.FormValue("seed"))
		} else if err := pool.QueryRow(r.Context(), "SELECT md5($1::text)", r.FormValue("seed")).Scan(&digest); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
		fmt.Fprint(w, digest)
	})
	http.HandleFunc("/probe", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(w, cryptorand.Text(), rand.Uint64(), time.Now().UnixMilli(), time.Since(bootTime).Milliseconds())
	})
	go func() { log.Fatal(http.ListenAndServe(":"+os.Getenv("PORT"), nil)) }()
	<-ctx.Done()
	fmt.Println("shutdown complete")
}
