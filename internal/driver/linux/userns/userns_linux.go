// Package userns defines the users of a sandbox on a privileged host, and allocates their IDs on the machine.
package userns

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// IDCount is the number of user IDs, and of group IDs, in a sandbox.
	IDCount = 1 << 16
	// DefaultID is the user and group of a sandbox's init, and of an app that has no other.
	// It is not 0, because servers that start as root expect to be able to change their user.
	DefaultID = 1000
	// RootCapabilities are those of user 0. They act only on the sandbox's own files, processes and ports.
	RootCapabilities uint64 = 1<<unix.CAP_CHOWN | 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_FOWNER | 1<<unix.CAP_FSETID |
		1<<unix.CAP_KILL | 1<<unix.CAP_SETGID | 1<<unix.CAP_SETUID | 1<<unix.CAP_NET_BIND_SERVICE
)

// The host IDs of all ranges are above those that systemd and shadow-utils give to users and containers.
const (
	firstHostID = 0x7040_0000
	rangeCount  = (0xffff_0000 - firstHostID) / IDCount
)

// LockPath is the file through which the hosts of one machine divide the ranges.
const LockPath = "/run/cirrus-id-ranges.lock"

// Range is IDCount consecutive IDs of the host. Its value is the first, to which DefaultID maps.
type Range uint32

// FindRange returns the range that contains hostID.
func FindRange(hostID uint32) Range { return Range(hostID &^ (IDCount - 1)) }

// ConvertToHost returns the host's ID for sandboxID.
func (r Range) ConvertToHost(sandboxID uint32) uint32 {
	return uint32(r) + (sandboxID-DefaultID)%IDCount
}

// ConvertToSandbox is the inverse of ConvertToHost. Like the kernel, it returns 65534 for an ID outside r.
func (r Range) ConvertToSandbox(hostID uint32) uint32 {
	const overflowID = 65534
	if FindRange(hostID) != r {
		return overflowID
	}
	return (hostID + DefaultID) % IDCount
}

// FormatOuterMap returns the uid_map of a namespace in which ID 0 is the first of r.
func (r Range) FormatOuterMap() string { return fmt.Sprintf("0 %d %d\n", r, IDCount) }

// FormatInnerMap returns the uid_map of the sandbox's namespace, which is a child of the outer one.
func FormatInnerMap() string {
	return fmt.Sprintf("%[1]d 0 %[2]d\n0 %[2]d %[1]d\n", DefaultID, IDCount-DefaultID)
}

// Allocator hands out ranges that no other Allocator with the same file holds. Each is a lock on
// one byte of that file, so the kernel frees the ranges of a host that crashes. It is safe for concurrent use.
type Allocator struct {
	file       *os.File
	rangeCount int64

	mutex sync.Mutex
	held  map[Range]bool // A file description does not conflict with its own locks.
}

// OpenAllocator creates the file at lockPath if it is missing.
func OpenAllocator(lockPath string) (*Allocator, error) {
	file, err := os.OpenFile(lockPath, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open the lock file of user ID ranges: %w", err)
	}
	return &Allocator{file: file, rangeCount: rangeCount, held: map[Range]bool{}}, nil
}

// AllocateRange returns an error that wraps unix.ENOSPC if all ranges are in use.
func (a *Allocator) AllocateRange() (Range, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	startIndex := rand.Int64N(a.rangeCount) // Few ranges are in use, so the first attempt usually succeeds.
	for offset := range a.rangeCount {
		candidate := Range(firstHostID + (startIndex+offset)%a.rangeCount*IDCount)
		if a.held[candidate] {
			continue
		}
		if err := a.setLock(candidate, unix.F_WRLCK); err == nil {
			a.held[candidate] = true
			return candidate, nil
		} else if !errors.Is(err, unix.EAGAIN) {
			return 0, fmt.Errorf("lock a range of user IDs in %s: %w", a.file.Name(), err)
		}
	}
	return 0, fmt.Errorf("all %d ranges of user IDs are in use: %w", a.rangeCount, unix.ENOSPC)
}

// ReleaseRange follows the exit of all processes that have an ID of released.
func (a *Allocator) ReleaseRange(released Range) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	_ = a.setLock(released, unix.F_UNLCK) // After a failure, only this Allocator can reuse the range.
	delete(a.held, released)
}

func (a *Allocator) setLock(target Range, lockType int16) error {
	return unix.FcntlFlock(a.file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: lockType, Start: int64(target / IDCount), Len: 1})
}

// Close releases all ranges.
func (a *Allocator) Close() error { return a.file.Close() }
