package main

import (
	"crypto/sha256"
	"debug/dwarf"
	"debug/elf"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"time"
	"unsafe"
)

// findStateOffset returns the offset of the generator in a runtime.m.
func findStateOffset() int64 {
	file, _ := elf.Open("/proc/self/exe")
	defer file.Close()
	data, _ := file.DWARF()
	for reader := data.Reader(); ; {
		if entry, _ := reader.Next(); entry.Tag == dwarf.TagStructType && entry.Val(dwarf.AttrName) == "runtime.m" {
			thread, _ := data.Type(entry.Offset)
			fields := thread.(*dwarf.StructType).Field
			return fields[slices.IndexFunc(fields, func(field *dwarf.StructField) bool { return field.Name == "chacha8" })].ByteOffset
		}
	}
}

// The generator has unread bytes, and is aligned like those of the runtime.
func init() {
	if os.Args[1] == "offset" {
		fmt.Println((findStateOffset() + 8) % 256) // 8 is the allocator's header
		os.Exit(0)
	}
	constructors["reader"] = func() func() uint64 {
		offset, _ := strconv.Atoi(os.Args[2])
		generator := (*rand.ChaCha8)(unsafe.Pointer(&make([]byte, 1024)[offset]))
		generator.Seed(sha256.Sum256([]byte(time.Now().String())))
		generator.Read(make([]byte, 12))
		return generator.Uint64
	}
}
