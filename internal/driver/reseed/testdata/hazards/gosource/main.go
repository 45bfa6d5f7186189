// Command gosource answers with a value of the generator that its argument names, which it creates during its boot.
package main

import (
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log"
	oldrand "math/rand"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"
)

var constructors = map[string]func() func() uint64{
	"source":  func() func() uint64 { return oldrand.New(oldrand.NewSource(time.Now().UnixNano())).Uint64 },
	"chacha8": func() func() uint64 { return rand.NewChaCha8(sha256.Sum256([]byte(time.Now().String()))).Uint64 },
	"read": func() func() uint64 {
		readValue := func() uint64 {
			var value [8]byte
			oldrand.Read(value[:3])
			return binary.LittleEndian.Uint64(value[:])
		}
		readValue()
		return readValue
	},
	"text": func() func() uint64 {
		// The first two words are valid indexes of a source, and the others are "aaaaaaaa".
		words := slices.Concat([]uint64{273, 0}, slices.Repeat([]uint64{0x6161616161616161}, 607))
		return func() uint64 { return rand.Uint64() + words[rand.IntN(len(words))] }
	},
	"used-source": func() func() uint64 {
		generator := oldrand.New(oldrand.NewSource(time.Now().UnixNano()))
		for range 334 { // leaves the indexes at 273 and 0
			generator.Uint64()
		}
		return generator.Uint64
	},
	"crypto": func() func() uint64 { return readEntropy },
	"prefix": func() func() uint64 {
		counter := readEntropy()
		return func() uint64 {
			counter++
			return counter
		}
	},
	"device-prefix": func() func() uint64 {
		var prefix uint64
		device, _ := os.Open("/dev/urandom")
		defer device.Close()
		binary.Read(device, binary.LittleEndian, &prefix)
		return func() uint64 { return prefix }
	},
	"ordinary": func() func() uint64 { return oldrand.Uint64 },
	"ordinary-prefix": func() func() uint64 {
		prefix := oldrand.Uint64()
		return func() uint64 { return prefix }
	},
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
