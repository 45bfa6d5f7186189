package pager

import (
	"strconv"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
	"cirrus.example/cirrus/internal/lab"
)

// legacyFilesystem is served by go-fuse's loop, in the variant "base".
type legacyFilesystem struct {
	fuse.RawFileSystem
	*filesystem
}

// Lookup implements fuse.RawFileSystem.
func (f legacyFilesystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, entry *fuse.EntryOut) fuse.Status {
	f.firstLookup.Do(func() { f.disableInterrupts(header.Unique) })
	nodeID, err := strconv.ParseUint(name, 10, 64)
	if err != nil {
		return fuse.ENOENT
	}
	*entry = fuse.EntryOut{
		NodeId: nodeID, EntryValid: attributeTimeout, AttrValid: attributeTimeout,
		Attr: fuse.Attr{Ino: nodeID, Size: nodeSize, Mode: unix.S_IFREG | 0o500, Nlink: 1},
	}
	return fuse.OK
}

// Open implements fuse.RawFileSystem.
func (legacyFilesystem) Open(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status {
	return fuse.ENOSYS
}

// Flush implements fuse.RawFileSystem.
func (legacyFilesystem) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

// Read implements fuse.RawFileSystem. A short reply would read as zeros, so it is complete or an error.
func (f legacyFilesystem) Read(_ <-chan struct{}, request *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	found, isOpen := f.sessions.Load(request.NodeId)
	if !isOpen {
		return nil, fuse.EIO
	}
	lab.RequestCount.Add(1)
	lab.ServedPageCount.Add(int64(request.Size / pagefile.PageSize))
	f.waitWhileDelayed(found.(*session))
	regions, err := found.(*session).serveRead(buffer[:request.Size], int64(request.Offset))
	if err != nil {
		return nil, fuse.EIO
	}
	return &readResult{fuse.ReadResultData(buffer[:request.Size]), found.(*session), regions}, fuse.OK
}

// readResult prefetches after the reply, so that the app does not wait for that.
type readResult struct {
	fuse.ReadResult
	session *session
	regions []uint32
}

// Done implements fuse.ReadResult.
func (r *readResult) Done() { r.session.prefetchRegions(r.regions) }
