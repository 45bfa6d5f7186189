// Command stateful is the app of the suspension tests. Each request verifies
// all the state that earlier requests have left, and then changes it.
package main

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strconv"
	"sync"
	"syscall"
)

const pageSize, pageCount, changedPageCount = 4096, 4096, 16

var (
	mutex        sync.Mutex
	requestCount int
	random       = rand.New(rand.NewPCG(1, 2))
	memory       = requireValue(syscall.Mmap(-1, 0, pageSize*pageCount, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON))
	pageSeeds    [pageCount]uint64 // zero for a page of zeros
	pipeEnds     [2]int
	unlinkedFile *os.File
	cpuTime      int64

	server  net.Conn
	replies = make(chan string)
)

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireNoError(err)
	return value
}

func requireEqual[T comparable](name string, actual, expected T) {
	if actual != expected {
		log.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func generatePage(seed uint64) []byte {
	page := make([]byte, pageSize)
	if seed != 0 {
		rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%32d", seed))).Read(page)
	}
	return page
}

func getPage(index int) []byte { return memory[index*pageSize:][:pageSize] }

func writePage(index int) {
	pageSeeds[index] = random.Uint64()
	copy(getPage(index), generatePage(pageSeeds[index]))
}

func verifyPage(index int) {
	requireEqual(fmt.Sprint("the equality of page ", index), bytes.Equal(getPage(index), generatePage(pageSeeds[index])), true)
}

func advanceMemory() {
	for range changedPageCount {
		index := random.IntN(pageCount)
		verifyPage(index)
		writePage(index)
	}
	index := random.IntN(pageCount)
	pageSeeds[index] = 0
	requireNoError(syscall.Madvise(getPage(index), syscall.MADV_DONTNEED))
}

func advanceFiles() {
	previous, next := strconv.Itoa(requestCount-1), strconv.Itoa(requestCount)
	for _, directory := range []string{"/app/", "/tmp/"} {
		if requestCount > 0 {
			requireEqual("a file in "+directory, string(requireValue(os.ReadFile(directory+"count"))), previous)
		}
		requireNoError(os.WriteFile(directory+"count", []byte(next), 0o600))
	}
	if requestCount > 0 {
		content := make([]byte, 64)
		requireEqual("the pipe's content", string(content[:requireValue(syscall.Read(pipeEnds[0], content))]), previous)
	}
	requireValue(syscall.Write(pipeEnds[1], []byte(next)))
	requireEqual("the file position", requireValue(unlinkedFile.Seek(1, io.SeekCurrent)), int64(requestCount+1))
}

func serveCount(w http.ResponseWriter, _ *http.Request) {
	mutex.Lock()
	defer mutex.Unlock()
	requestCount++
	advanceMemory()
	advanceFiles()
	var usage syscall.Rusage
	requireNoError(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	requireEqual("the growth of CPU time", usage.Utime.Nano()+usage.Stime.Nano() >= cpuTime, true)
	cpuTime = usage.Utime.Nano() + usage.Stime.Nano()
	if server != nil {
		requireValue(fmt.Fprintln(server, requestCount))
		requireEqual("the server's reply", <-replies, strconv.Itoa(requestCount))
	}
	fmt.Fprint(w, requestCount)
}

// connectToServer waits for a greeting. The server then echoes numbers, and sends jobs for the app to echo.
func connectToServer(address string) {
	server = requireValue(net.Dial("tcp", address))
	go func() {
		for lines := bufio.NewScanner(server); lines.Scan(); {
			if bytes.HasPrefix(lines.Bytes(), []byte("job")) {
				fmt.Fprintln(server, lines.Text())
			} else {
				replies <- lines.Text()
			}
		}
		fmt.Println("the server has disconnected")
		close(replies)
	}()
	requireEqual("the greeting", <-replies, "locked")
}

func main() {
	for index := range pageCount {
		writePage(index)
	}
	requireNoError(syscall.Pipe(pipeEnds[:]))
	unlinkedFile = requireValue(os.CreateTemp("", ""))
	requireValue(unlinkedFile.WriteAt([]byte("content"), 0))
	requireNoError(os.Remove(unlinkedFile.Name()))
	advanceFiles()
	if address := os.Getenv("SERVER_ADDRESS"); address != "" {
		connectToServer(address)
	}
	terminations := make(chan os.Signal, 1)
	signal.Notify(terminations, syscall.SIGTERM)
	registerConnectionRoutes()
	http.HandleFunc("/count", serveCount)
	http.HandleFunc("/verify", func(http.ResponseWriter, *http.Request) {
		for index := range pageCount {
			verifyPage(index)
		}
	})
	http.HandleFunc("/allocate", func(_ http.ResponseWriter, request *http.Request) {
		size := requireValue(strconv.Atoi(request.FormValue("argument")))
		allocation := requireValue(syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON))
		for offset := 0; offset < size; offset += pageSize {
			allocation[offset] = 1
		}
	})
	http.HandleFunc("/watch", func(http.ResponseWriter, *http.Request) {
		requireValue(syscall.InotifyAddWatch(requireValue(syscall.InotifyInit()), "/app", syscall.IN_DELETE))
	})
	go func() { log.Fatal(http.ListenAndServe(":"+os.Getenv("PORT"), nil)) }()
	<-terminations
	fmt.Println("flushed", requestCount)
}
