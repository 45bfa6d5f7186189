// Package artifactfs presents deployed directories and images through a read-only FUSE file system, so that all
// that an instance reads of them passes a reader that verifies it. The kernel caches the results, and
// so the reader sees each read from the disk, but no read from memory.
//
// Files of images with the same imagefs.Content.ID are one inode, with one copy in the page cache.
package artifactfs

import (
	"fmt"
	"log/slog"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/fusemount"
	"cirrus.example/cirrus/internal/model/imagefs"
)

// maxBackgroundCount bounds the concurrent readahead requests, each of which can block a thread.
const maxBackgroundCount = 4 * driver.MaxWaitingReads

// Config configures a Filesystem.
type Config struct {
	// These are as in fusemount.Config.
	IsPrivileged bool
	WatchedPID   int
	// OnFailure is called when the FUSE connection has ended.
	OnFailure   func()
	Reader      driver.ArtifactReader
	ImageReader imagefs.Reader
	// GeneratedFiles are part of every PrivateTree, by relative path. They include their parents, and have no content.
	GeneratedFiles map[string]imagefs.File
	Logger         *slog.Logger
}

// Filesystem has a subdirectory of its root for each Tree. It is safe for concurrent use.
type Filesystem struct {
	fuse.RawFileSystem // answers ENOSYS, after which the kernel no longer sends opens and closes
	config             Config
	mount              *fusemount.Mount
	server             *fuse.Server
	nodes              nodeTable
	budgets            budgetTable
	listings           listingCache
	firstLookup        sync.Once

	mutex sync.Mutex
	// openings has the calls of OpenTree in progress, by the name of their subdirectory.
	openings map[string]*opening
}

type opening struct {
	tree      Tree
	callCount int
}

// Start mounts the file system, which needs /dev/fuse and Linux 6.15.
func Start(config Config) (f *Filesystem, err error) {
	f = &Filesystem{RawFileSystem: fuse.NewDefaultRawFileSystem(), config: config, nodes: newNodeTable(), openings: map[string]*opening{}}
	if f.mount, err = fusemount.Start(fusemount.Config{IsPrivileged: config.IsPrivileged, WatchedPID: config.WatchedPID, IsDetached: true}); err != nil {
		return nil, err
	}
	f.server, err = fuse.NewServer(f, fmt.Sprintf("/dev/fd/%d", f.mount.Device), &fuse.MountOptions{
		IDMappedMount:            true,
		MaxBackground:            maxBackgroundCount,
		ExplicitDataCacheControl: true,
		EnableSymlinkCaching:     true,
		DisableReadDirPlus:       true,
		DisableSplice:            true,
		Logger:                   slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	})
	if err != nil {
		f.Close()
		return nil, fmt.Errorf("start the FUSE server: %w", err)
	}
	go func() {
		f.server.Serve()
		config.OnFailure()
	}()
	return f, nil
}

// Close follows the death of all processes that use the file system.
func (f *Filesystem) Close() {
	f.mount.AbortConnection()
	unix.Close(f.mount.Root)
}

// OpenTree returns an O_PATH descriptor of the subdirectory for tree.
func (f *Filesystem) OpenTree(tree Tree) (int, error) {
	name := tree.FormatSubdirectoryName()
	f.countOpening(name, tree, 1)
	defer f.countOpening(name, tree, -1)
	return f.mount.OpenEntry(name, unix.O_PATH|unix.O_DIRECTORY)
}

// NewPageLoader is fusemount.Mount.NewPageLoader.
func (f *Filesystem) NewPageLoader() *fusemount.PageLoader { return f.mount.NewPageLoader() }

func (f *Filesystem) countOpening(name string, tree Tree, change int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.openings[name] == nil {
		f.openings[name] = &opening{tree: tree}
	}
	f.openings[name].callCount += change
	if f.openings[name].callCount == 0 {
		delete(f.openings, name)
	}
}

func (f *Filesystem) findOpening(name string) (tree Tree, isFound bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if found := f.openings[name]; found != nil {
		return found.tree, true
	}
	return Tree{}, false
}

// evictNodes makes the kernel drop, and then forget, the files of trees that no instance has open.
func (f *Filesystem) evictNodes(trees []Tree) {
	for _, tree := range trees {
		f.mount.InvalidateEntry(f.server, tree.FormatSubdirectoryName())
	}
}
