package artifactfs

import (
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// Above maxNodeCount, the kernel's unused nodes are evicted, at most once per evictionInterval.
	maxNodeCount     = 100_000
	evictionInterval = time.Minute
)

// location is a file in the terms of driver.ArtifactReader.
type location struct{ directory, name string }

// node is a file that the kernel has cached.
type node struct {
	location
	id, size    uint64
	lookupCount uint64 // guarded by nodeTable.mutex
}

// nodeTable never reuses an ID, so no cached page of one artifact can appear in another.
type nodeTable struct {
	mutex        sync.Mutex
	byID         map[uint64]*node
	byLocation   map[location]*node
	lastID       uint64
	evictionTime time.Time
}

func newNodeTable() nodeTable {
	return nodeTable{byID: map[uint64]*node{}, byLocation: map[location]*node{}, lastID: fuse.FUSE_ROOT_ID}
}

// findNode returns nil for the root.
func (t *nodeTable) findNode(id uint64) *node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byID[id]
}

func (t *nodeTable) addLookup(file location, size uint64) (id uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.byLocation[file]
	if found == nil {
		t.lastID++
		found = &node{location: file, id: t.lastID, size: size}
		t.byID[found.id], t.byLocation[file] = found, found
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
		delete(t.byLocation, found.location)
	}
}

// selectEvictions returns the directories of all artifacts if an eviction is due.
func (t *nodeTable) selectEvictions() (directories []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.byID) <= maxNodeCount || time.Since(t.evictionTime) < evictionInterval {
		return nil
	}
	t.evictionTime = time.Now()
	for file := range t.byLocation {
		if file.name == "." {
			directories = append(directories, file.directory)
		}
	}
	return directories
}
