//go:build linux

package process

import (
	"bytes"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/util/redact"
)

// outputFilter redacts an app's output before anything can cut it inside a secret.
// It drops the chunks that exceed a rate, and says so in the output.
type outputFilter struct {
	sink    driver.LogSink
	secrets []string
	// withheld receives the bytes that may begin a secret when the instance is suspended, and is the next generation's inherited.
	withheld  chan []byte
	inherited <-chan []byte

	matcher      *redact.Matcher
	stream       *redact.Stream
	limiter      *rate.Limiter
	droppedBytes int
	// unsafeBytes bounds the rest of a secret that may have begun in a dropped chunk.
	unsafeBytes int
	// mayContinueBoot is true until the first chunk of a clone, whose buffers can hold the rest of a line.
	mayContinueBoot bool
}

func (f *outputFilter) startOutput(isRestored bool) {
	f.matcher, f.limiter = redact.GetMatcher(f.secrets), rate.NewLimiter(outputBytesPerSecond, outputBytesPerSecond)
	f.stream, f.mayContinueBoot = f.matcher.NewStream(), isRestored && f.inherited == nil
	if f.inherited != nil {
		f.writeChunk(<-f.inherited)
	}
}

func (f *outputFilter) writeChunk(chunk []byte) {
	if !f.limiter.AllowN(time.Now(), len(chunk)) {
		f.droppedBytes += len(f.stream.GetWithheld()) + len(chunk)
		f.stream, f.unsafeBytes = f.matcher.NewStream(), f.matcher.GetLongestSize()
		return
	}
	skippedBytes := min(f.unsafeBytes, len(chunk))
	f.unsafeBytes -= skippedBytes
	if index := bytes.IndexByte(chunk[:skippedBytes], '\n'); index >= 0 {
		skippedBytes, f.unsafeBytes = index+1, 0
	}
	f.stream.RedactChunk(chunk[:skippedBytes]) // Another secret may begin in those bytes.
	f.droppedBytes, chunk = f.droppedBytes+skippedBytes, chunk[skippedBytes:]
	if f.mayContinueBoot {
		f.mayContinueBoot, chunk = false, f.matcher.RedactLeadingFragment(chunk)
	}
	if len(chunk) > 0 {
		f.writeRedacted(f.stream.RedactChunk(chunk))
	}
}

func (f *outputFilter) writeRedacted(text []byte) {
	if f.droppedBytes > 0 {
		f.sink(fmt.Appendf(nil, "\n[cirrus: dropped %d bytes of output above %d bytes per second]\n", f.droppedBytes, outputBytesPerSecond))
		f.droppedBytes = 0
	}
	if len(text) > 0 {
		f.sink(text)
	}
}

func (f *outputFilter) endOutput(isSuspended bool) {
	if isSuspended {
		f.withheld <- bytes.Clone(f.stream.GetWithheld())
		f.writeRedacted(nil)
	} else {
		f.writeRedacted(f.stream.Flush())
	}
	close(f.withheld)
}
