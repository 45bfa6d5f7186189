package fusemount

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// maxRangesPerProgram keeps a program within the size of a stub's command.
const maxRangesPerProgram = 256

// PageLoader reads pages of a mount's files into the page cache, and marks them as used. It is
// a stub process for the reason given at OpenEntry. It is not safe for concurrent use.
type PageLoader struct {
	mount  *Mount
	helper *syscallvm.Helper // nil before the first call, and after a failure
}

// NewPageLoader starts no process yet.
func (m *Mount) NewPageLoader() *PageLoader { return &PageLoader{mount: m} }

// LoadPages takes a path below the mount's root, and page-aligned ranges of that file. It fails unless
// the kernel still has the path in its cache, so it never makes the server load a tree that nothing uses.
// The kernel also fails such a lookup if any mount on the machine changes meanwhile.
func (l *PageLoader) LoadPages(path string, ranges []image.Range) (err error) {
	if l.helper == nil {
		if l.helper, err = syscallvm.StartHelper(lookupProcessName, &unix.SysProcAttr{Setsid: true}); err != nil {
			return err
		}
	}
	for chunk := range slices.Chunk(ranges, maxRangesPerProgram) {
		if _, err := l.helper.Channel.Run(context.Background(), buildLoadProgram(path, chunk), l.mount.Root); err != nil {
			l.Close()
			return fmt.Errorf("load the pages of the FUSE file %s: %w", path, err)
		}
	}
	return nil
}

func buildLoadProgram(path string, ranges []image.Range) *syscallvm.Program {
	const address = syscallvm.ReservedEnd // No part of a new stub is there, and a result has only 32 bits.
	program := syscallvm.NewProgram()
	how := program.Words(unix.O_RDONLY, 0, resolveCached|unix.RESOLVE_BENEATH|unix.RESOLVE_NO_SYMLINKS)
	file := program.CallResult("open a FUSE file", unix.SYS_OPENAT2, syscallvm.Received(0), path, how, unix.SizeofOpenHow)
	for _, pages := range ranges {
		program.Call("map pages", unix.SYS_MMAP, address, pages.Size(), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_FIXED_NOREPLACE, file, pages.Start)
		program.Call("read pages", unix.SYS_MADVISE, address, pages.Size(), unix.MADV_POPULATE_READ)
		program.Call("unmap pages", unix.SYS_MUNMAP, address, pages.Size())
	}
	program.Call("close", unix.SYS_CLOSE, file)
	program.Call("close", unix.SYS_CLOSE, syscallvm.Received(0))
	return program
}

// Close ends the process.
func (l *PageLoader) Close() {
	if l.helper != nil {
		l.helper.Kill()
		l.helper = nil
	}
}
