//go:build linux

package process

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/driver"
)

const (
	// Output beyond outputBytesPerSecond is dropped, so that a verbose app is
	// not slowed down. Beyond readBytesPerSecond the app's writes block, which
	// bounds the CPU that the host spends on a flood.
	outputBytesPerSecond = 1 << 20
	readBytesPerSecond   = 32 << 20
	// minimumReadCharge bounds the rate of small reads, which then coalesce in the pipe.
	minimumReadCharge = 16 << 10
	outputChunkBytes  = 64 << 10
	// outputDrainTimeout bounds the wait for end-of-file after the exit.
	outputDrainTimeout = time.Second
	outputTailBytes    = 16 << 10
)

var outputBuffers = sync.Pool{New: func() any { return new([outputChunkBytes]byte) }}

// forwardOutput passes what the app writes to its log. After the app's exit, the returned function waits for the last chunk.
func (i *instance) forwardOutput() (wait func()) {
	pipe, done := i.sandbox.Output(), make(chan struct{})
	go func() {
		defer close(done)
		i.output.startOutput(i.sandbox.Memory() != nil)
		defer func() {
			hasFailedToResume := i.output.inherited != nil && !isClosed(i.restored) // The next attempt inherits the bytes.
			i.output.endOutput(i.origin.isSuspended.Load() || hasFailedToResume)
		}()
		reads := rate.NewLimiter(readBytesPerSecond, outputBytesPerSecond)
		for {
			length := readChunk(pipe, i.output.writeChunk)
			if length <= 0 {
				return
			}
			time.Sleep(reads.ReserveN(time.Now(), max(length, minimumReadCharge)).Delay())
		}
	}()
	return func() {
		_ = pipe.SetReadDeadline(time.Now().Add(outputDrainTimeout)) // a pipe supports deadlines
		<-done
	}
}

// readChunk waits for one chunk without holding a buffer. Its result is not
// positive at the end of the output.
func readChunk(pipe *os.File, consume driver.LogSink) (length int) {
	connection, err := pipe.SyscallConn()
	if err != nil {
		return 0
	}
	err = connection.Read(func(descriptor uintptr) bool {
		buffer := outputBuffers.Get().(*[outputChunkBytes]byte)
		defer outputBuffers.Put(buffer)
		var err error
		if length, err = unix.Read(int(descriptor), buffer[:]); length > 0 {
			consume(buffer[:length])
		}
		return !errors.Is(err, unix.EAGAIN)
	})
	if err != nil {
		return 0
	}
	return length
}

// outputTail keeps the end of an app's output for a driver.BuildError.
type outputTail struct {
	mutex    sync.Mutex
	contents []byte
}

func (t *outputTail) writeChunk(chunk []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.contents = append(t.contents, chunk...)
	t.contents = t.contents[max(len(t.contents)-outputTailBytes, 0):]
}

func (t *outputTail) String() string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return strings.ToValidUTF8(string(t.contents), "\uFFFD")
}

// instanceLog interleaves the platform's notices with the output of one app.
type instanceLog struct {
	mutex sync.Mutex
	sink  driver.LogSink // nil discards
	// isMidLine means that the last chunk did not end with a newline.
	isMidLine bool
}

func (l *instanceLog) writeChunk(chunk []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writeChunkLocked(chunk)
}

func (l *instanceLog) writeChunkLocked(chunk []byte) {
	if l.sink != nil {
		l.sink(chunk)
		l.isMidLine = !bytes.HasSuffix(chunk, []byte("\n"))
	}
}

func (l *instanceLog) writeNotice(message string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isMidLine {
		l.writeChunkLocked([]byte("\n"))
	}
	l.writeChunkLocked([]byte("[cirrus: " + message + "]\n"))
}

// close discards all later notices.
func (l *instanceLog) close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sink = nil
}

func (l *instanceLog) replaceSink(sink driver.LogSink) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sink = sink
}
