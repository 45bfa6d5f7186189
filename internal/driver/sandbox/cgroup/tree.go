//go:build linux

package cgroup

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	treePrefix   = "cirrus-sandboxes-"
	hostLeafName = "cirrus-host"
)

// Tree is the parent cgroup of one host's sandboxes. Its owner holds a lock on
// each of its directories, so an unlocked tree belongs to a dead host.
type Tree struct {
	location   location
	locks      []*os.File
	groupCount atomic.Uint64
}

// NewTree creates a tree under the calling process's cgroup, and removes the
// trees that killed hosts left there.
func NewTree() (*Tree, error) {
	parent, err := findOwnLocation()
	if err == nil && parent.isUnified {
		parent, err = prepareUnifiedParent(parent)
	}
	if err != nil {
		return nil, err
	}
	tree := &Tree{location: parent.joinPath(treePrefix + rand.Text()[:12])}
	for _, directory := range tree.location.listDirectories() {
		if err := tree.createDirectory(directory); err != nil {
			return nil, errors.Join(err, tree.Close())
		}
	}
	if parent.isUnified {
		if err := enableControllers(tree.location); err != nil {
			return nil, errors.Join(err, tree.Close())
		}
	}
	if err := tree.raiseCPUWeight(parent, os.DirFS("/proc"), runtime.NumCPU()); err != nil {
		return nil, errors.Join(err, tree.Close())
	}
	return tree, nil
}

// prepareUnifiedParent returns a v2 cgroup whose children can have controllers.
// Only the root may have both such children and processes, so a host that is
// alone in its cgroup moves into a leaf, and any other uses the cgroup's parent.
func prepareUnifiedParent(own location) (location, error) {
	if _, err := os.Stat(filepath.Join(own.memory, "cgroup.type")); errors.Is(err, os.ErrNotExist) {
		return own, enableControllers(own)
	}
	members, err := os.ReadFile(filepath.Join(own.memory, "cgroup.procs"))
	if err != nil {
		return own, err
	}
	if filepath.Base(own.memory) == hostLeafName || strings.TrimSpace(string(members)) != strconv.Itoa(os.Getpid()) {
		parent := own.joinPath("..")
		return parent, enableControllers(parent)
	}
	leaf := filepath.Join(own.memory, hostLeafName)
	if err := os.MkdirAll(leaf, 0o755); err != nil {
		return own, err
	}
	if err := writeControl(leaf, "cgroup.procs", os.Getpid()); err != nil {
		return own, err
	}
	return own, enableControllers(own)
}

func enableControllers(unified location) error {
	return writeControl(unified.memory, "cgroup.subtree_control", "+"+strings.Join(controllers, " +"))
}

func (t *Tree) createDirectory(directory string) error {
	// The parent's lock keeps another host from removing the directory between
	// its creation and its lock.
	parentLock, err := lockDirectory(filepath.Dir(directory), unix.LOCK_EX)
	if err != nil {
		return err
	}
	defer parentLock.Close()
	removeAbandonedTrees(filepath.Dir(directory))
	if err := os.Mkdir(directory, 0o755); err != nil {
		return err
	}
	lock, err := lockDirectory(directory, unix.LOCK_EX)
	if err == nil {
		t.locks = append(t.locks, lock)
	}
	return err
}

func lockDirectory(directory string, operation int) (*os.File, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), operation); err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	}
	return file, nil
}

func removeAbandonedTrees(parent string) {
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), treePrefix) {
			continue
		}
		if lock, err := lockDirectory(filepath.Join(parent, entry.Name()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
			_ = removeTree(lock.Name()) // its processes may still be exiting; the next start retries
			lock.Close()
		}
	}
}

func removeTree(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.IsDir() {
			err = errors.Join(err, removeTree(filepath.Join(directory, entry.Name())))
		}
	}
	return errors.Join(err, os.Remove(directory))
}

// Close removes the tree and its groups, which must have no processes.
func (t *Tree) Close() error {
	var err error
	for _, lock := range t.locks {
		err = errors.Join(err, removeTree(lock.Name()), lock.Close())
	}
	t.locks = nil
	return err
}
