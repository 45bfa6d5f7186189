// Command probe is the app of the driver's tests. Each route performs one
// operation on its "argument" parameter, and returns the result or the error.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	bootID    = time.Now().Format(time.RFC3339Nano)
	hookCount atomic.Int32
)

var operations = map[string]func(argument string) (any, error){
	"/":           func(string) (any, error) { return bootID, nil },
	"/hook":       func(string) (any, error) { return hookCount.Add(1), nil },
	"/hook-count": func(string) (any, error) { return hookCount.Load(), nil },
	"/shell": func(script string) (any, error) {
		output, err := exec.Command("/bin/sh", "-c", script).CombinedOutput()
		return strings.TrimSpace(string(output)), err
	},
	"/syscall": func(argument string) (any, error) {
		var number, first, second, third uintptr
		fmt.Sscan(argument, &number, &first, &second, &third)
		_, _, errno := syscall.Syscall(number, first, second, third)
		return int(errno), nil
	},
	"/lock": func(path string) (any, error) {
		descriptor, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
		if err != nil {
			return "", err
		}
		return "locked", syscall.Flock(descriptor, syscall.LOCK_EX|syscall.LOCK_NB)
	},
	"/read-cpu-time": func(argument string) (any, error) {
		goroutineCount, err := strconv.Atoi(argument)
		var readers sync.WaitGroup
		for range goroutineCount {
			readers.Go(func() { syscall.Syscall(syscall.SYS_TIMES, 0, 0, 0) })
		}
		readers.Wait()
		return "ok", err
	},
	"/dial": func(address string) (any, error) {
		connection, err := net.DialTimeout("tcp", address, 10*time.Second)
		if err != nil {
			return "", err
		}
		defer connection.Close()
		connection.Write([]byte("ping"))
		connection.(*net.TCPConn).CloseWrite()
		reply, err := io.ReadAll(connection)
		return string(reply), err
	},
	"/resolve": func(argument string) (any, error) {
		network, name, _ := strings.Cut(argument, " ")
		resolver := net.Resolver{PreferGo: true, Dial: func(_ context.Context, _, server string) (net.Conn, error) {
			return net.Dial(network, server)
		}}
		return resolver.LookupIP(context.Background(), "ip4", name)
	},
	"/exit": func(argument string) (any, error) {
		status, err := strconv.Atoi(argument)
		os.Exit(status)
		return "", err
	},
	"/leak": func(string) (any, error) {
		for retained := []string{}; ; {
			retained = append(retained, strings.Repeat("x", 1<<20))
		}
	},
}

func main() {
	fmt.Println("booted", bootID)
	terminations := make(chan os.Signal, 1)
	signal.Notify(terminations, syscall.SIGTERM)
	go func() {
		<-terminations
		fmt.Println("received SIGTERM")
		if os.Getenv("IGNORE_SIGTERM") == "" {
			os.Exit(0)
		}
	}()
	log.Fatal(http.ListenAndServe(os.Getenv("LISTEN_HOST")+":"+os.Getenv("PORT"), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		operation := operations[r.URL.Path]
		if operation == nil {
			http.NotFound(w, r)
			return
		}
		if address := os.Getenv("DEPENDENCY_ADDRESS"); address != "" {
			operations["/dial"](address)
		}
		result, err := operation(r.FormValue("argument"))
		fmt.Fprint(w, result)
		if err != nil {
			fmt.Fprint(w, " error: ", err)
		}
	})))
}
