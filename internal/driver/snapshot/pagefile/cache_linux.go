package pagefile

import (
	"slices"
	"sync"
)

// maxIdleChunkCount covers the regions that a few wakes prefetch at once. Each chunk occupies a workspace.
const maxIdleChunkCount = 16

// chunkCache shares decoded chunks between calls of ReadAt. The kernel requests each run of absent
// pages separately, and a run is much shorter than a Hot chunk.
type chunkCache struct {
	mutex  sync.Mutex
	chunks []*sharedChunk // the most recently acquired is last
}

type sharedChunk struct {
	address   chunkAddress
	userCount int // guarded by chunkCache.mutex
	decoded   decodedChunk
	loadOnce  func() error
}

// recentChunks is global, so that an idle instance holds no workspace.
var recentChunks chunkCache

func (c *chunkCache) acquireChunk(address chunkAddress) (chunk *sharedChunk) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.chunks, func(other *sharedChunk) bool { return other.address == address }); index >= 0 {
		chunk = c.chunks[index]
		c.chunks = slices.Delete(c.chunks, index, index+1)
	} else {
		chunk = &sharedChunk{address: address}
		chunk.loadOnce = sync.OnceValue(func() error { return chunk.decoded.load(address) })
	}
	chunk.userCount++
	c.chunks = append(c.chunks, chunk)
	return chunk
}

func (c *chunkCache) releaseChunk(chunk *sharedChunk) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	chunk.userCount--
	excessCount := len(c.chunks) - maxIdleChunkCount
	c.chunks = slices.DeleteFunc(c.chunks, func(other *sharedChunk) bool {
		if excessCount <= 0 || other.userCount > 0 {
			return false
		}
		excessCount--
		other.decoded.space.release()
		return true
	})
}

func (r *Reader) copyPage(destination []byte, offset int64) (int, error) {
	address, index, isStored := r.findChunk(uint32(offset / PageSize))
	if !isStored {
		return copy(destination, zeroPage[offset%PageSize:]), nil
	}
	chunk := recentChunks.acquireChunk(address)
	defer recentChunks.releaseChunk(chunk)
	if err := chunk.loadOnce(); err != nil {
		return 0, err
	}
	return copy(destination, chunk.decoded.plain[index*PageSize:][offset%PageSize:PageSize]), nil
}
