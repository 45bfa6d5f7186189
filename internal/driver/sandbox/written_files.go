//go:build linux

package sandbox

import (
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// maxInspectedEntries bounds the host's work for each of an app's writable directories.
const maxInspectedEntries = 2000

// ListWrittenFiles returns, after Wait, the paths inside the sandbox of the
// non-empty files that were modified since a time. It omits runtimes' own caches.
func (s *Sandbox) ListWrittenFiles(since time.Time) (paths []string) {
	scratch, err := os.OpenRoot("/proc/self/fd/" + strconv.Itoa(s.scratch))
	if err != nil {
		return nil
	}
	defer scratch.Close()
	overlayPath, scratchPath := s.GetWritableDirectories()
	for _, mount := range []struct{ source, target string }{{upperDirectory, overlayPath}, {temporaryDirectory, scratchPath}} {
		entryCount := 0
		_ = fs.WalkDir(scratch.FS(), mount.source, func(path string, entry fs.DirEntry, err error) error {
			entryCount++
			switch {
			case entryCount > maxInspectedEntries:
				return fs.SkipAll
			case err != nil, entry.IsDir() && (entry.Name() == "__pycache__" || strings.HasPrefix(entry.Name(), "hsperfdata_")):
				return fs.SkipDir
			}
			if info, err := entry.Info(); err == nil && info.Mode().IsRegular() && info.Size() > 0 && !info.ModTime().Before(since) {
				paths = append(paths, filepath.Join(mount.target, strings.TrimPrefix(path, mount.source)))
			}
			return nil
		})
	}
	return paths
}
