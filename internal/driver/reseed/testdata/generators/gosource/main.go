// Command gosource answers with a value of the generator that its argument names, which it creates during its boot.
package main

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"log"
	oldrand "math/rand"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime"
	"sync"
)

var constructors = map[string]func() func() uint64{
	"read": func() func() uint64 {
		readValue := func() uint64 {
			var value [8]byte
			oldrand.Read(value[:3])
			return binary.LittleEndian.Uint64(value[:])
		}
		readValue()
		return readValue
	},
	"crypto": func() func() uint64 { return readEntropy },
	"prefix": func() func() uint64 {
		counter := readEntropy()
		return func() uint64 {
			counter++
			return counter
		}
	},
	"ordinary": func() func() uint64 { return oldrand.Uint64 },
	"threads": func() func() uint64 {
		for range 4 {
			var threads sync.WaitGroup
			for range 16 {
				threads.Go(runtime.LockOSThread) // The thread exits with its goroutine.
			}
			threads.Wait()
			runtime.GC()
		}
		return rand.Uint64
	},
}

func readEntropy() uint64 {
	var value [8]byte
	cryptorand.Read(value[:])
	return binary.LittleEndian.Uint64(value[:])
}

func main() {
	drawValue := constructors[os.Args[1]]()
	log.Fatal(http.ListenAndServe(":"+os.Getenv("PORT"), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, drawValue()) })))
}
