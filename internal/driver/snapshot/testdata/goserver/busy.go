package main

import (
	"bytes"
	"crypto/sha512"
	"log"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
)

// startBusyLoops keeps computing in vector registers and creating threads and
// processes. It returns a function that waits for each loop to make progress.
func startBusyLoops() func() {
	input := bytes.Repeat([]byte("input"), 1<<20)
	expected := sha512.Sum512(input)
	var completions []chan struct{}
	for _, step := range []func(){
		func() {
			if sha512.Sum512(input) != expected {
				log.Fatal("wrong digest")
			}
		},
		func() {
			var group sync.WaitGroup
			group.Go(runtime.LockOSThread) // the thread exits with the goroutine
			group.Wait()
		},
		func() {
			if output, err := exec.Command("/bin/sh", "-c", "echo text | cat").Output(); string(output) != "text\n" || err != nil {
				log.Fatalf("pipeline returned %q, %v", output, err)
			}
		},
	} {
		completion := make(chan struct{}, 1)
		completions = append(completions, completion)
		go func() {
			for {
				step()
				select {
				case completion <- struct{}{}:
				default:
				}
			}
		}()
	}
	return func() {
		for _, completion := range completions {
			for range 3 {
				<-completion
			}
		}
	}
}

// prepareDiscards fills pages and returns a function that discards them from
// many threads at once, which also signal each other.
func prepareDiscards() func() {
	const pageSize, threadCount, pagesPerThread = 4096, 8, 64
	memory, err := syscall.Mmap(-1, 0, pageSize*threadCount*pagesPerThread, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	if err != nil {
		log.Fatal(err)
	}
	copy(memory, bytes.Repeat([]byte{1}, len(memory)))
	return func() {
		var group sync.WaitGroup
		for thread := range threadCount {
			group.Go(func() {
				for offset := thread * pageSize; offset < len(memory); offset += threadCount * pageSize {
					before := memory[offset]
					if err := syscall.Madvise(memory[offset:offset+pageSize], syscall.MADV_DONTNEED); err != nil || before != 1 || memory[offset] != 0 {
						log.Fatalf("page at offset %d changed from %d to %d: %v", offset, before, memory[offset], err)
					}
					for id := range 40 {
						syscall.Tgkill(syscall.Getpid(), id, syscall.SIGURG)
					}
				}
			})
		}
		group.Wait()
	}
}
