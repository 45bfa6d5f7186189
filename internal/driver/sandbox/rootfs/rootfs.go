//go:build linux

// Package rootfs builds the directory that is the read-only root of every
// sandbox of a host.
package rootfs

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/model/systemfiles"
)

// Paths and names inside a sandbox.
const (
	AppDirectory     = "/app"
	ScratchDirectory = "/tmp"
	Hostname         = "cirrus"
)

// UserID is the user and group ID of an app inside its sandbox. It is not 0,
// because servers that start as root expect to be able to change their user.
const UserID = 1000

var devices = []string{"/dev/null", "/dev/zero", "/dev/full", "/dev/urandom"}

var generatedFiles = map[string][]byte{
	"/etc/passwd":        fmt.Appendf(nil, "root:x:0:0::/:/bin/false\napp:x:%[1]d:%[1]d::%s:/bin/sh\nnobody:x:65534:65534::/:/bin/false\n", UserID, ScratchDirectory),
	"/etc/group":         fmt.Appendf(nil, "root:x:0:\napp:x:%d:\nnogroup:x:65534:\n", UserID),
	"/etc/hostname":      []byte(Hostname + "\n"),
	"/etc/hosts":         []byte("127.0.0.1 localhost " + Hostname + "\n"),
	"/etc/nsswitch.conf": []byte("passwd: files\ngroup: files\nhosts: files dns\n"),
}

var symlinks = map[string]string{
	"/dev/fd":     "/proc/self/fd",
	"/dev/stdin":  "/proc/self/fd/0",
	"/dev/stdout": "/proc/self/fd/1",
	"/dev/stderr": "/proc/self/fd/2",
	"/dev/random": "urandom", // the same generator since Linux 5.6
	"/dev/shm":    ScratchDirectory,
	"/var/tmp":    ScratchDirectory,
	// Packaged servers have these paths compiled in for pid files, logs and temporary files.
	"/run":                  ScratchDirectory,
	"/var/run":              ScratchDirectory,
	"/var/cache/nginx":      ScratchDirectory,
	"/var/lib/nginx":        ScratchDirectory,
	"/var/lib/php/sessions": ScratchDirectory,
	"/var/log/nginx":        ScratchDirectory,
	// Without this link ICU opens every file under zoneinfo, which takes 20 ms of Node's first response.
	"/etc/localtime": "/usr/share/zoneinfo/Etc/UTC",
}

// GeneratedTime is the modification time of generated files. It is the same on
// every host, because a snapshot identifies an open file by its time and size.
var GeneratedTime = time.Unix(1, 0)

// Build replaces directory with a new root that also holds extraFiles, by
// absolute path. It returns the host paths to bind at the same paths in it.
func Build(directory string, extraFiles map[string][]byte) (bindPaths []string, err error) {
	if err := os.RemoveAll(directory); err != nil {
		return nil, err
	}
	root := &builder{directory: directory, directories: map[string]bool{}}
	for _, path := range []string{AppDirectory, ScratchDirectory, "/proc"} {
		root.addDirectory(path)
	}
	for _, path := range systemfiles.Directories {
		if info, err := os.Lstat(path); err == nil && info.IsDir() {
			root.addDirectory(path)
			bindPaths = append(bindPaths, path)
		} else if err == nil {
			root.copyTree(path)
		}
	}
	for _, path := range devices {
		if !root.copyDevice(path) {
			root.addFile(path, nil, GeneratedTime)
			bindPaths = append(bindPaths, path)
		}
	}
	for _, pattern := range systemfiles.ConfigurationPatterns {
		paths, _ := filepath.Glob(pattern) // fails only for a malformed pattern
		for _, path := range paths {
			root.copyTree(path)
		}
	}
	files := maps.Clone(generatedFiles)
	maps.Copy(files, extraFiles)
	for path, contents := range files {
		root.addFile(path, contents, GeneratedTime)
		if bytes.HasPrefix(contents, []byte("#!")) {
			root.recordError(os.Chmod(filepath.Join(directory, path), 0o755))
		}
	}
	for path, target := range symlinks {
		root.addSymlink(path, target)
	}
	if root.err != nil {
		return nil, fmt.Errorf("build the sandbox root in %s: %w", directory, root.err)
	}
	return bindPaths, nil
}

// AddFiles writes files, by absolute path, to a root that Build created. It skips
// those that exist, so a second call succeeds on a full disk.
func AddFiles(directory string, files map[string][]byte) error {
	root := &builder{directory: directory, directories: map[string]bool{}}
	for path, contents := range files {
		if _, err := os.Stat(filepath.Join(directory, path)); err != nil {
			root.addFile(path, contents, GeneratedTime)
		}
	}
	return root.err
}

// builder creates world-readable entries whatever the umask, and keeps the first error.
type builder struct {
	directory   string
	directories map[string]bool
	err         error
}

func (b *builder) recordError(err error) {
	if b.err == nil {
		b.err = err
	}
}

// prepareEntry creates the parents of path and returns its location on the host.
func (b *builder) prepareEntry(path string) string {
	if path != "/" {
		b.addDirectory(filepath.Dir(path))
	}
	return filepath.Join(b.directory, path)
}

func (b *builder) addDirectory(path string) {
	if !b.directories[path] {
		b.directories[path] = true
		location := b.prepareEntry(path)
		b.recordError(os.MkdirAll(location, 0o755))
		b.recordError(os.Chmod(location, 0o755))
	}
}

func (b *builder) addFile(path string, contents []byte, modified time.Time) {
	location := b.prepareEntry(path)
	b.recordError(os.WriteFile(location, contents, 0o644))
	b.recordError(os.Chmod(location, 0o644))
	b.recordError(os.Chtimes(location, modified, modified))
}

func (b *builder) addSymlink(path, target string) {
	b.recordError(os.Symlink(target, b.prepareEntry(path)))
}

// copyDevice creates a node for the host's device at path, which saves a mount in
// every sandbox. It returns false without CAP_MKNOD, or on a nodev filesystem.
func (b *builder) copyDevice(path string) bool {
	location := b.prepareEntry(path)
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil || unix.Mknod(location, unix.S_IFCHR, int(status.Rdev)) != nil {
		return false
	}
	b.recordError(os.Chmod(location, 0o666))
	device, err := os.Open(location)
	if err != nil {
		b.recordError(os.Remove(location))
		return false
	}
	b.recordError(device.Close())
	return true
}

// copyTree copies the entries under source that every user of the host may read.
func (b *builder) copyTree(source string) {
	b.recordError(filepath.Walk(source, func(path string, info fs.FileInfo, err error) error {
		switch {
		case errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil:
			return err
		case info.IsDir() && info.Mode()&0o005 != 0o005:
			return filepath.SkipDir
		case info.IsDir():
			b.addDirectory(path)
		case info.Mode()&fs.ModeSymlink != 0:
			target, err := os.Readlink(path)
			b.recordError(err)
			b.addSymlink(path, target)
		case info.Mode().IsRegular() && info.Mode()&0o004 != 0:
			contents, err := os.ReadFile(path)
			b.recordError(err)
			b.addFile(path, contents, info.ModTime())
		}
		return nil
	}))
}
