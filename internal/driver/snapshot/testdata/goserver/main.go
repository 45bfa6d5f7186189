// The Go test server. See serverCommands for its interface.
package main

import (
	"bytes"
	"crypto/rand"
	"io"
	"log"
	"net/http"
	"os"
	"runtime/debug"
	"strconv"
	"sync"
)

const blockSize = 64 << 10

// replaceBlocks frees every second block, returns its memory to the kernel and
// allocates it again.
func replaceBlocks(heap [][]byte) string {
	for index := 0; index < len(heap); index += 2 {
		heap[index] = nil
	}
	debug.FreeOSMemory()
	return fillBlocks(heap)
}

func fillBlocks(heap [][]byte) string {
	for index := range heap {
		if heap[index] == nil {
			heap[index] = make([]byte, blockSize)
			for offset := range heap[index] {
				heap[index][offset] += byte(index) | 1 // wrong unless the block was zero
			}
		}
		if bytes.Count(heap[index], []byte{byte(index) | 1}) != blockSize {
			return "corrupt block " + strconv.Itoa(index)
		}
	}
	return "ok"
}

func main() {
	heapMiB, err := strconv.Atoi(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	bootValue, heap := rand.Text(), make([][]byte, heapMiB<<20/blockSize)
	fillBlocks(heap)
	http.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, bootValue) })
	http.HandleFunc("/churn", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, replaceBlocks(heap)) })
	getBusyLoops, getDiscards := sync.OnceValue(startBusyLoops), sync.OnceValue(prepareDiscards)
	http.HandleFunc("/busy", func(http.ResponseWriter, *http.Request) { getBusyLoops()() })
	http.HandleFunc("/prepare-discards", func(http.ResponseWriter, *http.Request) { getDiscards() })
	http.HandleFunc("/discard", func(http.ResponseWriter, *http.Request) { getDiscards()() })
	log.Fatal(http.ListenAndServe(":8080", nil))
}
