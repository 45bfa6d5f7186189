// Command testapp is the ordinary net/http server that tests and benchmarks deploy.
//
// Environment: PORT; VERSION, reported by /info and the App-Version header;
// HEAP_MB of random live heap; LOG_REQUESTS=1 to print "begin ID UNIX_NANOS" and
// "end ID UNIX_NANOS" for each request with an id parameter; KEEP_ALIVE_TIMEOUT; BOOT_DELAY;
// CPU_TIME that each /work request uses, such as 20ms;
// EVENT_SOCKET or DELIVERY_SOCKET (see event_socket.go); RESTORE_FAULT_FILE (see scenarios.go);
// BROKER_ADDRESS and BROKER_LOGIN, which need EVENT_SOCKET (see broker.go).
// It prints "boot BOOT_ID" once, ignores its arguments, and speaks HTTP/1.1, h2c and gRPC (see grpc.go).
package main

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"log"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

type app struct {
	bootID       string
	version      string
	logsRequests bool
	heap         []byte
	heapChecksum uint32

	listener      net.Listener
	dropsRequests atomic.Bool
	confirmations chan struct{}

	mutex           sync.Mutex
	requestCount    int
	activeCount     int
	peakActiveCount int
}

// fillWithKeystream fills data with incompressible bytes that depend on seed.
func fillWithKeystream(data []byte, seed string) {
	key := sha256.Sum256([]byte(seed))
	block, _ := aes.NewCipher(key[:]) // The key has a valid size.
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(data, data)
}

func main() {
	heapMegabytes, _ := strconv.Atoi(os.Getenv("HEAP_MB"))
	keepAliveTimeout, _ := time.ParseDuration(os.Getenv("KEEP_ALIVE_TIMEOUT"))
	bootDelay, _ := time.ParseDuration(os.Getenv("BOOT_DELAY"))
	time.Sleep(bootDelay)
	a := &app{
		bootID:        strconv.FormatInt(time.Now().UnixNano(), 36), // After a use of crypto/rand, earlier releases would not clone.
		version:       os.Getenv("VERSION"),
		logsRequests:  os.Getenv("LOG_REQUESTS") == "1",
		heap:          make([]byte, heapMegabytes<<20),
		confirmations: make(chan struct{}),
	}
	fillWithKeystream(a.heap, a.bootID)
	a.heapChecksum = crc32.ChecksumIEEE(a.heap)
	fmt.Println("boot", a.bootID)
	if brokerAddress != "" && !strings.HasSuffix(os.Getenv("BROKER_LOGIN"), ",lazy") {
		getBrokerSession()
	}

	protocols := &http.Protocols{}
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{Handler: a.countRequests(adaptGRPC(a.buildRoutes())), Protocols: protocols, IdleTimeout: keepAliveTimeout}
	if os.Getenv("EVENT_SOCKET") != "" {
		server.ConnContext = storeConnection
	}
	var err error
	if a.listener, err = net.Listen("tcp", ":"+os.Getenv("PORT")); err == nil {
		err = server.Serve(a.listener)
	}
	if errors.Is(err, net.ErrClosed) {
		time.Sleep(time.Hour) // serveBreak leaves a running process without a listener.
	}
	log.Fatal(err)
}

func (a *app) countRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Form = r.URL.Query() // FormValue must not consume the body.
		a.mutex.Lock()
		a.requestCount++
		a.activeCount++
		requestCount, activeCount := a.requestCount, a.activeCount
		a.peakActiveCount = max(a.peakActiveCount, activeCount)
		a.mutex.Unlock()
		a.logEvent("begin", r)
		sendEvent("begin", r, time.Now(), fmt.Sprint(a.bootID, "/", requestCount))
		if brokerAddress != "" && r.FormValue("id") != "" {
			getBrokerSession().runStep("request")
		}
		defer func() {
			a.logEvent("end", r)
			a.mutex.Lock()
			if a.activeCount--; a.activeCount == 0 {
				closeEventSocket()
			}
			a.mutex.Unlock()
		}()
		if a.dropsRequests.Load() {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("App-Version", a.version)
		if eventSocketPath != "" {
			w.Header().Set("App-Boot-Id", a.bootID)
		}
		w.Header().Set("App-Active-Count", strconv.Itoa(activeCount))
		next.ServeHTTP(w, r)
	})
}

func (a *app) logEvent(event string, r *http.Request) {
	if id := r.FormValue("id"); a.logsRequests && id != "" {
		fmt.Println(event, id, time.Now().UnixNano())
	}
}
