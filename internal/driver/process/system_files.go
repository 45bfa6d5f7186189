//go:build linux

package process

import (
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
)

const systemScanWorkerCount = 8

// systemScanner finds the time of the latest change to the host's files that instances can read.
type systemScanner struct {
	mutex          sync.Mutex
	scanStartTime  time.Time
	lastChangeTime time.Time
}

// IsOutdated implements driver.Driver.
func (d *Driver) IsOutdated(opened driver.Snapshot) bool {
	source, isOwn := opened.(*snapshot)
	if !isOwn || source.metadata == nil || source.manifest.HasOwnRoot {
		return false
	}
	// The root directory has the copies from /etc that were made at the host's start.
	paths := append([]string{d.poolConfig.RootDirectory}, d.poolConfig.BindPaths...)
	return d.system.hasChangedSince(time.Unix(0, source.metadata.Realtime), paths)
}

// hasChangedSince shares one scan between the callers that have waited for the previous one.
func (s *systemScanner) hasChangedSince(snapshotTime time.Time, paths []string) bool {
	callTime := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.scanStartTime.Before(callTime) && !s.lastChangeTime.After(snapshotTime) {
		s.scanStartTime = time.Now()
		s.lastChangeTime = findLastChangeTime(paths)
	}
	return s.lastChangeTime.After(snapshotTime)
}

// findLastChangeTime uses ctime, which unlike mtime no package manager can set. It skips
// what it cannot read, since an instance cannot read that either.
func findLastChangeTime(paths []string) time.Time {
	var (
		workers     errgroup.Group
		mutex       sync.Mutex
		latestNanos int64
		scanEntries func(directory string)
	)
	workers.SetLimit(systemScanWorkerCount)
	scanEntries = func(path string) {
		directory, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0)
		if err != nil {
			return
		}
		defer directory.Close()
		names, _ := directory.Readdirnames(-1)
		for _, name := range append(names, ".") {
			var status unix.Stat_t
			if unix.Fstatat(int(directory.Fd()), name, &status, unix.AT_SYMLINK_NOFOLLOW) != nil || status.Mode&unix.S_IFMT == unix.S_IFCHR {
				continue
			}
			mutex.Lock()
			latestNanos = max(latestNanos, status.Ctim.Nano())
			mutex.Unlock()
			if status.Mode&unix.S_IFMT != unix.S_IFDIR || name == "." {
				continue
			}
			if child := filepath.Join(path, name); !workers.TryGo(func() error { scanEntries(child); return nil }) {
				scanEntries(child)
			}
		}
	}
	for _, path := range paths {
		scanEntries(path)
	}
	_ = workers.Wait() // No worker fails.
	return time.Unix(0, latestNanos)
}
