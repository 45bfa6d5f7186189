// Package memory reads and searches the address space of a stopped process, and
// collects the patches that a restore applies to it.
//
// The content is untrusted. A pointer may have any value, so reading an unmapped
// address yields zeros and is not an error.
package memory

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/util/background"
)

// WordSize is the size of a pointer in bytes.
const WordSize = 8

const (
	// maxResultCount bounds the patches of a Space, and each list of addresses.
	maxResultCount     = 1 << 16
	maxCachedPageCount = 1024
	chunkSize          = 256 << 10
)

type page [image.PageSize]byte

// Findings are the results of a search of one process.
type Findings struct {
	Patches []image.Patch // without their PID
	// Hazard is the first reason why a restore would be wrong despite Patches, or nil.
	Hazard error
}

// Space is the address space of one process. It is not safe for concurrent use.
// After a failure, reads yield zeros, searches end, and Close returns the error.
type Space struct {
	// Areas are the mappings of the process, sorted by address.
	Areas []procfs.Area
	// Executable is the path of the program, in the form of Areas.
	Executable string

	ctx      context.Context
	memory   *procfs.Memory
	written  []image.Range // the private writable pages that the process has used
	cache    map[uint64]*page
	findings Findings
	err      error
}

// Open returns the address space of the stopped process pid.
func Open(ctx context.Context, pid int) (*Space, error) {
	areas, err := procfs.ReadAreas(pid, "maps")
	if err != nil {
		return nil, err
	}
	s := &Space{Areas: areas, ctx: ctx, cache: map[uint64]*page{}}
	if s.Executable, err = os.Readlink(procfs.FormatPath(pid, "exe")); err != nil {
		return nil, err
	}
	if s.memory, err = procfs.OpenMemory(pid); err != nil {
		return nil, err
	}
	for _, area := range areas {
		if area.Shared || area.Protection&unix.PROT_WRITE == 0 {
			continue
		}
		pages, err := s.memory.FindPages(area.Range)
		if err != nil {
			return nil, errors.Join(err, s.memory.Close())
		}
		s.written = append(s.written, pages.Private...)
	}
	return s, nil
}

// Search runs find on the address space of the stopped process pid.
func Search(ctx context.Context, pid int, find func(*Space) error) (Findings, error) {
	space, err := Open(ctx, pid)
	if err != nil {
		return Findings{}, err
	}
	findErr := find(space)
	findings, err := space.Close()
	return findings, cmp.Or(err, findErr) // findErr may be only a consequence of err
}

// ReportHazard sets Findings.Hazard, unless it is set.
func (s *Space) ReportHazard(format string, arguments ...any) {
	s.findings.Hazard = cmp.Or(s.findings.Hazard, fmt.Errorf(format, arguments...))
}

// ReadArea returns up to 64 MiB of the content of area.
func (s *Space) ReadArea(area procfs.Area) []byte {
	return s.ReadBytes(area.Start, int(min(area.Size(), 64<<20)))
}

// Close returns the findings, or the first failure.
func (s *Space) Close() (Findings, error) {
	return s.findings, errors.Join(s.err, s.memory.Close())
}

func (s *Space) hasFailed() bool {
	if s.err == nil && s.ctx.Err() != nil {
		s.err = context.Cause(s.ctx)
	}
	return s.err != nil
}

// ReadBytes returns size bytes at address.
func (s *Space) ReadBytes(address uint64, size int) []byte {
	data := make([]byte, size)
	s.readInto(data, address)
	return data
}

func (s *Space) readInto(data []byte, address uint64) {
	for len(data) > 0 && !s.hasFailed() {
		start := address &^ (image.PageSize - 1)
		content := s.cache[start]
		if content == nil {
			if len(s.cache) == maxCachedPageCount {
				clear(s.cache)
			}
			content = new(page)
			_, _ = s.memory.ReadAt(content[:], int64(start)) // an unmapped page stays zero
			s.cache[start] = content
		}
		count := copy(data, content[address-start:])
		data, address = data[count:], address+uint64(count)
	}
}

// ReadInteger returns the unsigned integer of size bytes at address.
func (s *Space) ReadInteger(address uint64, size int) uint64 {
	var word [WordSize]byte
	s.readInto(word[:size], address)
	return binary.LittleEndian.Uint64(word[:])
}

// ReadWord returns the pointer or 64-bit integer at address.
func (s *Space) ReadWord(address uint64) uint64 { return s.ReadInteger(address, WordSize) }

// ReadString returns at most 128 bytes of the NUL-terminated string at address.
func (s *Space) ReadString(address uint64) string {
	return unix.ByteSliceToString(s.ReadBytes(address, 128))
}

// readChunks yields the written memory. Each chunk ends with overlap bytes of
// what follows it.
func (s *Space) readChunks(overlap int) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		buffer := make([]byte, chunkSize+overlap)
		for _, pages := range s.written {
			for address := pages.Start; address < pages.End && !s.hasFailed(); address += chunkSize {
				background.YieldUntil(s.ctx.Done())
				size := int(min(chunkSize, pages.End-address))
				if _, err := s.memory.ReadAt(buffer[:size], int64(address)); err != nil {
					s.err = fmt.Errorf("read memory at %#x: %w", address, err)
					return
				}
				s.readInto(buffer[size:size+overlap], address+uint64(size))
				if !yield(address, buffer[:size+overlap]) {
					return
				}
			}
		}
	}
}

// FindBytes yields each address in written memory at which one of patterns begins.
func (s *Space) FindBytes(patterns ...[]byte) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		overlap := len(slices.MaxFunc(patterns, func(a, b []byte) int { return len(a) - len(b) })) - 1
		for address, chunk := range s.readChunks(overlap) {
			for _, pattern := range patterns {
				for offset := 0; ; offset++ {
					index := bytes.Index(chunk[offset:len(chunk)-overlap+len(pattern)-1], pattern)
					if index < 0 {
						break
					}
					if offset += index; !yield(address + uint64(offset)) {
						return
					}
				}
			}
		}
	}
}

// FindWords yields the address of each aligned, nonzero word in written memory that matches.
func (s *Space) FindWords(matches func(word uint64) bool) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for address, chunk := range s.readChunks(0) {
			for ; len(chunk) >= WordSize; chunk, address = chunk[WordSize:], address+WordSize {
				if word := binary.LittleEndian.Uint64(chunk); word != 0 && matches(word) && !yield(address) {
					return
				}
			}
		}
	}
}

// FindPointers yields the address of each word in written memory that is one of pointers.
func (s *Space) FindPointers(pointers []uint64) iter.Seq[uint64] {
	if len(pointers) == 0 {
		return slices.Values(pointers)
	}
	pointers = slices.Sorted(slices.Values(pointers))
	var hasLowBits [1 << 16]bool // rejects most words without a search
	for _, pointer := range pointers {
		hasLowBits[uint16(pointer/WordSize)] = true
	}
	return s.FindWords(func(word uint64) (found bool) {
		if hasLowBits[uint16(word/WordSize)] {
			_, found = slices.BinarySearch(pointers, word)
		}
		return found
	})
}

// AppendResult appends result to results, or fails s if there are too many.
func AppendResult[T any](s *Space, results []T, result T) []T {
	if len(results) == maxResultCount {
		s.err = fmt.Errorf("more than %d objects in memory resemble random number generators", maxResultCount)
		return results
	}
	return append(results, result)
}

// RandomizeBytes makes every restore fill size bytes at address from the kernel's generator.
func (s *Space) RandomizeBytes(address uint64, size int) {
	s.findings.Patches = AppendResult(s, s.findings.Patches, image.Patch{Address: address, RandomLength: size})
}

// PatchInteger makes every restore store value, of size bytes, at address.
func (s *Space) PatchInteger(address uint64, size int, value uint64) {
	if s.ReadInteger(address, size) != value { // a patch costs a page copy
		data := binary.LittleEndian.AppendUint64(nil, value)[:size]
		s.findings.Patches = AppendResult(s, s.findings.Patches, image.Patch{Address: address, Data: data})
	}
}
