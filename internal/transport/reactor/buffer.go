package reactor

import (
	"math/bits"
	"sync"
	"unsafe"
)

const (
	minBufferShift = 11 // 2 KiB
	maxBufferShift = 22 // 4 MiB; a larger array is left to the garbage collector
)

// bufferPools holds a pointer to the first byte of each array, because putting
// a slice in a sync.Pool allocates.
var bufferPools [maxBufferShift + 1]sync.Pool

// Buffer is a byte queue that holds pooled memory only while it is not empty.
// The zero value is an empty queue. It must not be copied while in use.
type Buffer struct {
	array  []byte
	offset int
}

// Len returns the number of queued bytes.
func (b *Buffer) Len() int { return len(b.array) - b.offset }

// Cap returns the size of the memory that the queue holds.
func (b *Buffer) Cap() int { return cap(b.array) }

// Bytes returns the queued bytes. They are valid until the next change.
func (b *Buffer) Bytes() []byte { return b.array[b.offset:] }

// Append queues a copy of data.
func (b *Buffer) Append(data []byte) { copy(b.Extend(len(data)), data) }

// Extend queues byteCount bytes and returns them for the caller to fill.
func (b *Buffer) Extend(byteCount int) []byte {
	if len(b.array)+byteCount > cap(b.array) {
		b.reserve(b.Len() + byteCount)
	}
	start := len(b.array)
	b.array = b.array[:start+byteCount]
	return b.array[start:]
}

// Discard removes the first byteCount bytes.
func (b *Buffer) Discard(byteCount int) {
	if b.offset += byteCount; b.offset == len(b.array) {
		b.Reset()
	}
}

// Reset empties the queue and returns its memory to the pool.
func (b *Buffer) Reset() {
	if capacity := cap(b.array); capacity > 0 && capacity <= 1<<maxBufferShift {
		bufferPools[bits.TrailingZeros(uint(capacity))].Put(unsafe.SliceData(b.array))
	}
	*b = Buffer{}
}

func (b *Buffer) reserve(capacity int) {
	shift := max(bits.Len(uint(capacity-1)), minBufferShift)
	var array []byte
	if shift <= maxBufferShift {
		if first, ok := bufferPools[shift].Get().(*byte); ok {
			array = unsafe.Slice(first, 1<<shift)[:0]
		}
	}
	if array == nil {
		array = make([]byte, 0, 1<<shift)
	}
	array = append(array, b.Bytes()...)
	b.Reset()
	b.array = array
}
