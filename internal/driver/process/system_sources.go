//go:build linux

package process

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"unique"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/util/fileversion"
)

// maxSourceCandidateCount bounds the paths that one build examines.
const maxSourceCandidateCount = 100_000

// sourcePath matches a file of code that an interpreter reads instead of mapping it. Its path stays in memory for stack traces.
var sourcePath = regexp.MustCompile(`^[\w/.@+~-]+\.(py|[cm]?js|rb|pm|php)\b`)

// sourceVersions holds the size and the modification time, in seconds, of system files by path.
type sourceVersions map[string][2]int64

func readSourceVersion(path string) (version [2]int64) {
	if info, err := os.Stat(path); err == nil {
		version = [2]int64{info.Size(), info.ModTime().Unix()}
	}
	return version
}

// findSystemSources returns the host's source files that processes have loaded.
func (b *build) findSystemSources(ctx context.Context, processes []checkpoint.StoppedProcess) (sourceVersions, error) {
	if b.spec.Image != nil {
		return nil, nil
	}
	d := b.driver
	var prefixes [][]byte
	for _, directory := range d.poolConfig.BindPaths {
		prefixes = append(prefixes, []byte(directory+"/"))
	}
	versions := sourceVersions{}
	for _, process := range processes {
		space, err := memory.Open(ctx, process.HostPID)
		if err != nil {
			return nil, err
		}
		for address := range space.FindBytes(prefixes...) {
			const maxPathSize = 512
			name := path.Clean(string(sourcePath.Find(space.ReadBytes(address, maxPathSize))))
			if _, isKnown := versions[name]; !isKnown && d.isSystemFile(name) && len(versions) < maxSourceCandidateCount {
				versions[name] = readSourceVersion(name)
			}
		}
		if _, err := space.Close(); err != nil {
			return nil, err
		}
	}
	maps.DeleteFunc(versions, func(_ string, version [2]int64) bool { return version == [2]int64{} })
	return versions, nil
}

// sourceWatch detects an upgrade of a snapshot's system sources, after which a clone would mix their old
// code with modules that it imports later. A package manager replaces files, which changes their directories.
type sourceWatch struct {
	directories unique.Handle[string] // separated by NUL, and equal for most apps of a runtime
	version     atomic.Uint64         // of directories, before the last successful verification of the files
}

// newSourceWatch verifies versions. It returns nil if there are none.
func newSourceWatch(versions sourceVersions) (*sourceWatch, error) {
	if len(versions) == 0 {
		return nil, nil
	}
	watch := &sourceWatch{directories: unique.Make(versions.listDirectories())}
	return watch, watch.verifyFiles(versions)
}

// listDirectories returns the sorted directories of the files, separated by NUL.
func (v sourceVersions) listDirectories() string {
	directories := map[string]bool{}
	for name := range v {
		directories[path.Dir(name)] = true
	}
	return strings.Join(slices.Sorted(maps.Keys(directories)), "\x00")
}

// sourceBaseline is the state of the directories from which an instance has loaded system sources. The zero value has none.
type sourceBaseline struct {
	directories string
	version     uint64
}

func newSourceBaseline(directories string) sourceBaseline {
	if directories == "" {
		return sourceBaseline{}
	}
	directories = unique.Make(directories).Value()
	return sourceBaseline{directories, readDirectoryVersion(directories)}
}

func (b sourceBaseline) hasChanged() bool {
	return b.directories != "" && readDirectoryVersion(b.directories) != b.version
}

// getBaseline follows checkSources.
func (w *sourceWatch) getBaseline() sourceBaseline {
	if w == nil {
		return sourceBaseline{}
	}
	return sourceBaseline{w.directories.Value(), w.version.Load()}
}

func (w *sourceWatch) readVersion() uint64 { return readDirectoryVersion(w.directories.Value()) }

func readDirectoryVersion(directories string) (version uint64) {
	for directory := range strings.SplitSeq(directories, "\x00") {
		var status unix.Stat_t
		_ = unix.Stat(directory, &status) // A missing directory has a version too.
		version += fileversion.Compute(&status)
	}
	return version
}

func (w *sourceWatch) verifyFiles(versions sourceVersions) error {
	directoryVersion := w.readVersion()
	for name, version := range versions {
		if readSourceVersion(name) != version {
			return fmt.Errorf("%w: %q differs from the file that the app had loaded", image.ErrIncompatible, name)
		}
	}
	w.version.Store(directoryVersion)
	return nil
}

// checkSources takes the image of w, which may be nil.
func (w *sourceWatch) checkSources(source *image.Image) error {
	if w == nil || w.readVersion() == w.version.Load() {
		return nil
	}
	return readAttachment(source, func(decoded storedManifest, _ io.Reader) error { return w.verifyFiles(decoded.SystemSources) })
}
