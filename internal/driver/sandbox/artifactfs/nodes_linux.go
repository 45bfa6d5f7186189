package artifactfs

import (
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// Above maxNodeCount, the kernel's unused nodes are evicted, at most once per evictionInterval.
	// Those of a BaseTree are exempt: most wakes need them, and only the operator adds such trees.
	maxNodeCount     = 100_000
	evictionInterval = time.Minute
)

// location is a file in the terms of treeReader.
type location struct {
	tree Tree
	name string
}

// node is a file that the kernel has cached.
type node struct {
	// location is that of the first lookup. The tree of a file with an imagefs.Content.ID may have been deleted since.
	location
	inode
	id          uint64
	lookupCount uint64 // guarded by nodeTable.mutex
}

// getKey returns a value that is equal for the names of one inode.
func (n *node) getKey() location {
	if n.imageFile != nil && n.imageFile.Content.ID != "" {
		return location{name: n.imageFile.Content.ID}
	}
	return n.location
}

// nodeTable never reuses an ID, so no cached page of one artifact can appear in another.
type nodeTable struct {
	mutex        sync.Mutex
	byID         map[uint64]*node
	byKey        map[location]*node
	countByKind  map[TreeKind]int
	lastID       uint64
	evictionTime time.Time
}

func newNodeTable() nodeTable {
	return nodeTable{byID: map[uint64]*node{}, byKey: map[location]*node{}, countByKind: map[TreeKind]int{}, lastID: fuse.FUSE_ROOT_ID}
}

// findNode returns nil for the root.
func (t *nodeTable) findNode(id uint64) *node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byID[id]
}

func (t *nodeTable) addLookup(file location, description inode) (id uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	candidate := &node{location: file, inode: description}
	found := t.byKey[candidate.getKey()]
	if found == nil {
		t.lastID++
		found, candidate.id = candidate, t.lastID
		t.byID[found.id], t.byKey[found.getKey()] = found, found
		t.countByKind[file.tree.Kind]++
	}
	found.lookupCount++
	return found.id
}

func (t *nodeTable) removeLookups(id, count uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.byID[id]
	if found == nil {
		return
	}
	found.lookupCount -= count
	if found.lookupCount == 0 {
		delete(t.byID, id)
		delete(t.byKey, found.getKey())
		t.countByKind[found.tree.Kind]--
	}
}

// selectEvictions returns all trees but the bases if an eviction is due.
func (t *nodeTable) selectEvictions() (trees []Tree) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.byID)-t.countByKind[BaseTree] <= maxNodeCount || time.Since(t.evictionTime) < evictionInterval {
		return nil
	}
	t.evictionTime = time.Now()
	for file := range t.byKey {
		if file.name == "." && file.tree.Kind != BaseTree {
			trees = append(trees, file.tree)
		}
	}
	return trees
}
