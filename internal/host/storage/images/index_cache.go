package images

import (
	"container/list"
	"sync"

	"cirrus.example/cirrus/internal/model/imagefs"
)

// maxCachedBytes bounds indexCache, except for its newest index. The kernel caches the
// results of lookups, so an index is needed only while an app opens files for the first time.
const maxCachedBytes = 32 << 20

// indexCache evicts the least recently used index. The zero value is ready for use.
type indexCache struct {
	mutex     sync.Mutex
	byTree    map[string]*list.Element
	byLastUse list.List // of cachedIndex, newest first
	byteCount int
}

type cachedIndex struct {
	tree  string
	index imagefs.Index
}

func (c *indexCache) findIndex(tree string) imagefs.Index {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.byTree[tree]
	if element == nil {
		return nil
	}
	c.byLastUse.MoveToFront(element)
	return element.Value.(cachedIndex).index
}

func (c *indexCache) addIndex(tree string, index imagefs.Index) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byTree == nil {
		c.byTree = map[string]*list.Element{}
	}
	if c.byTree[tree] != nil {
		return
	}
	for c.byteCount += len(index); c.byteCount > maxCachedBytes && c.byLastUse.Len() > 0; {
		oldest := c.byLastUse.Remove(c.byLastUse.Back()).(cachedIndex)
		c.byteCount -= len(oldest.index)
		delete(c.byTree, oldest.tree)
	}
	c.byTree[tree] = c.byLastUse.PushFront(cachedIndex{tree, index})
}
