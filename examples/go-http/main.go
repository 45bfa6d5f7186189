// Command go-http serves pages of a catalog that it computes once, during boot.
package main

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"os"
	"runtime/debug"
	"strconv"
	"time"
)

const pageSize, pageCount = 1000, 100

type item struct {
	ID     int    `json:"id"`
	Digest string `json:"digest"`
}

func main() {
	bootID := time.Now().Format(time.RFC3339Nano)
	catalog := make([]item, pageSize*pageCount)
	for id := range catalog {
		catalog[id] = item{id, fmt.Sprintf("%x", sha256.Sum256([]byte(strconv.Itoa(id))))}
	}
	log.Println("booted", bootID)

	http.HandleFunc("GET /items", func(w http.ResponseWriter, r *http.Request) {
		page, err := strconv.Atoi(cmp.Or(r.FormValue("page"), "0"))
		if err != nil || page < 0 || page >= pageCount {
			http.NotFound(w, r)
			return
		}
		var statistics debug.GCStats
		debug.ReadGCStats(&statistics)
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(map[string]any{
			"boot_id":    bootID,
			"request_id": rand.Text(),
			"gc_count":   statistics.NumGC,
			"items":      catalog[page*pageSize:][:pageSize],
		})
	})
	log.Fatal(http.ListenAndServe(":"+os.Getenv("PORT"), nil))
}
