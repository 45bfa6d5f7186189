// Command go answers with one line of "name value" for each generator.
package main

import (
	"crypto/ecdh"
	cryptorand "crypto/rand"
	"crypto/tls"
	"fmt"
	"hash/maphash"
	"io"
	"log"
	oldrand "math/rand"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"runtime"
	_ "unsafe"
)

var seeded = rand.NewChaCha8([32]byte([]byte("a seed that the app chose itself")))

//go:linkname cheaprand runtime.cheaprand
func cheaprand() uint32

func readClientRandom() []byte {
	client, server := net.Pipe()
	defer server.Close()
	go tls.Client(client, &tls.Config{ServerName: "test"}).Handshake()
	hello := make([]byte, 43)
	io.ReadFull(server, hello)
	return hello[11:]
}

func writeValues(output io.Writer) {
	key, _ := ecdh.X25519().GenerateKey(cryptorand.Reader)
	fmt.Fprintln(output, "math/rand", oldrand.Int63())
	fmt.Fprintln(output, "math/rand/v2", rand.Uint64())
	fmt.Fprintln(output, "cheaprand", cheaprand(), cheaprand())
	fmt.Fprintln(output, "maphash", maphash.MakeSeed())
	fmt.Fprintln(output, "crypto/rand", cryptorand.Text())
	fmt.Fprintf(output, "ecdh %x\ntls %x\n", key.Bytes(), readClientRandom())
	fmt.Fprintln(output, "seeded", seeded.Uint64())
	// Each goroutine ends its thread, so the later ones run on new threads.
	for range 16 {
		value := make(chan uint64)
		go func() {
			runtime.LockOSThread()
			value <- rand.Uint64()
		}()
		fmt.Fprintln(output, "thread", <-value)
	}
}

func main() {
	if os.Getenv("SKIP_BOOT_VALUES") == "" {
		writeValues(io.Discard)
	}
	log.Fatal(http.ListenAndServe(":"+os.Getenv("PORT"), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { writeValues(w) })))
}
