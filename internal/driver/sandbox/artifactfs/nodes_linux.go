package artifactfs

import (
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/time/rate"
)

const (
	// Above maxNodeCount, the kernel's unused nodes are evicted, at most once per evictionInterval.
	maxNodeCount     = 100_000
	evictionInterval = time.Minute

	// A lookup of a missing name takes one token, and a direct read one more for each bytesPerToken.
	// The burst covers the missing names of a large boot.
	tokensPerSecond = 2000
	maxTokenCount   = 10_000
	bytesPerToken   = 32 << 10
)

// location is a file in the terms of driver.ArtifactReader.
type location struct{ directory, name string }

// node is a file that the kernel has cached.
type node struct {
	location
	id, size    uint64
	limiter     *rate.Limiter // shared by the nodes of an artifact; see waitForTokens
	lookupCount uint64        // guarded by nodeTable.mutex
}

// waitForTokens bounds the host's CPU time for requests that an app can repeat without limit. Only a request for which
// a thread of the app waits may be delayed, because readahead requests of all projects share one queue.
func (n *node) waitForTokens(count int) { time.Sleep(n.limiter.ReserveN(time.Now(), count).Delay()) }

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

func (t *nodeTable) addLookup(file location, size uint64, parent *node) (id uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.byLocation[file]
	if found == nil {
		t.lastID++
		found = &node{location: file, id: t.lastID, size: size}
		if parent != nil {
			found.limiter = parent.limiter
		} else {
			found.limiter = rate.NewLimiter(tokensPerSecond, maxTokenCount)
		}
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
