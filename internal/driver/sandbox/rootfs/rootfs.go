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

	"cirrus.example/cirrus/internal/driver/linux/userns"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/model/systemfiles"
	"cirrus.example/cirrus/internal/util/inplace"
)

// Paths and names inside a sandbox.
const (
	AppDirectory      = "/app"
	ScratchDirectory  = "/tmp"
	TerminalDirectory = "/dev/pts"
	// PlatformDirectory has the files that Cirrus provides, also to an image. It is outside
	// /etc, where a read-only mount would fail an entrypoint's recursive chmod or chown.
	PlatformDirectory = "/.cirrus"
	// ResolverPath is the target of /etc/resolv.conf. A mount of the file itself would miss its replacement.
	ResolverPath = PlatformDirectory + "/resolv.conf"
	// SharedMemoryDirectory is a link to ScratchDirectory, and in an image a mount of it.
	SharedMemoryDirectory = "/dev/shm"
	// ImageInitDirectory has fd and environ, which link to those of the command. They cover
	// the closed entries of /proc/1, since an image's command is process 1 in a container.
	ImageInitDirectory = "/.image"
	Hostname           = "cirrus"
)

// Devices are the host's devices that a sandbox has.
var Devices = []string{"/dev/null", "/dev/zero", "/dev/full", "/dev/urandom", "/dev/tty"}

var generatedFiles = map[string][]byte{
	"/etc/passwd":        fmt.Appendf(nil, "root:x:0:0::/:/bin/false\napp:x:%[1]d:%[1]d::%s:/bin/sh\nnobody:x:65534:65534::/:/bin/false\n", userns.DefaultID, ScratchDirectory),
	"/etc/group":         fmt.Appendf(nil, "root:x:0:\napp:x:%d:\nnogroup:x:65534:\n", userns.DefaultID),
	"/etc/hostname":      []byte(Hostname + "\n"),
	"/etc/hosts":         []byte("127.0.0.1 localhost " + Hostname + "\n"),
	"/etc/nsswitch.conf": []byte("passwd: files\ngroup: files\nhosts: files dns\n"),
}

// DeviceLinks maps the symbolic links in /dev to their targets.
var DeviceLinks = map[string]string{
	"/dev/fd":     "/proc/self/fd",
	"/dev/ptmx":   "pts/ptmx",
	"/dev/stdin":  "/proc/self/fd/0",
	"/dev/stdout": "/proc/self/fd/1",
	"/dev/stderr": "/proc/self/fd/2",
	"/dev/random": "urandom", // the same generator since Linux 5.6
}

var symlinks = map[string]string{
	"/etc/resolv.conf":    ResolverPath,
	SharedMemoryDirectory: ScratchDirectory,
	"/var/tmp":            ScratchDirectory,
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

// Build makes directory a root that also holds extraFiles, by absolute path.
// It returns the host paths to bind at the same paths in it.
// It reuses the entries of an earlier root, which no sandbox may still use, so it needs no free block for them.
func Build(directory string, extraFiles map[string][]byte) (bindPaths []string, err error) {
	root := &builder{directory: directory, addedPaths: map[string]bool{}}
	for _, path := range []string{AppDirectory, ScratchDirectory, TerminalDirectory, PlatformDirectory, "/proc"} {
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
	for _, path := range Devices {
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
	packagedPaths, err := listPackagedFiles(packageStatusPath, "/etc")
	root.recordError(err)
	for _, path := range packagedPaths {
		if _, isGenerated := generatedFiles[path]; !isGenerated && !root.addedPaths[path] {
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
	for path, target := range DeviceLinks {
		root.addSymlink(path, target)
	}
	for _, name := range []string{"fd/0", "fd/1", "fd/2", "environ"} {
		root.addSymlink(ImageInitDirectory+"/"+name, fmt.Sprintf("/proc/%d/%s", image.RootPID, name))
	}
	root.removeStaleEntries("/")
	if root.err != nil {
		return nil, fmt.Errorf("build the sandbox root in %s: %w", directory, root.err)
	}
	return bindPaths, nil
}

// builder creates world-readable entries whatever the umask, and keeps the first error.
type builder struct {
	directory  string
	addedPaths map[string]bool
	err        error
}

func (b *builder) recordError(err error) {
	if b.err == nil {
		b.err = err
	}
}

// prepareEntry creates the parents of path and returns its location on the host. It
// returns the status of an existing entry of fileType that this user owns, and deletes any other entry.
func (b *builder) prepareEntry(path string, fileType uint32) (location string, existing *unix.Stat_t) {
	if path != "/" {
		b.addDirectory(filepath.Dir(path))
	}
	b.addedPaths[path] = true
	location = filepath.Join(b.directory, path)
	var status unix.Stat_t
	if unix.Lstat(location, &status) == nil && status.Mode&unix.S_IFMT == fileType && int(status.Uid) == os.Geteuid() {
		return location, &status
	}
	b.recordError(os.RemoveAll(location))
	return location, nil
}

// removeStaleEntries deletes the entries under the directory at path that only an earlier root had.
func (b *builder) removeStaleEntries(path string) {
	entries, err := os.ReadDir(filepath.Join(b.directory, path))
	b.recordError(err)
	for _, entry := range entries {
		if child := filepath.Join(path, entry.Name()); !b.addedPaths[child] {
			b.recordError(os.RemoveAll(filepath.Join(b.directory, child)))
		} else if entry.IsDir() {
			b.removeStaleEntries(child)
		}
	}
}

func (b *builder) addDirectory(path string) {
	if !b.addedPaths[path] {
		location, _ := b.prepareEntry(path, unix.S_IFDIR)
		b.recordError(os.MkdirAll(location, 0o755))
		b.recordError(os.Chmod(location, 0o755))
	}
}

func (b *builder) addFile(path string, contents []byte, modified time.Time) {
	location, _ := b.prepareEntry(path, unix.S_IFREG)
	// On a copy-on-write filesystem, even an overwrite needs free blocks.
	previous, err := os.ReadFile(location)
	isUnchanged := err == nil && bytes.Equal(previous, contents)
	if !isUnchanged && inplace.WriteFile(location, contents, 0o644) != nil {
		b.recordError(os.RemoveAll(location)) // The file can be read-only or have a bad block.
		b.recordError(os.WriteFile(location, contents, 0o644))
	}
	b.recordError(os.Chmod(location, 0o644))
	b.recordError(os.Chtimes(location, modified, modified))
}

func (b *builder) addSymlink(path, target string) {
	location, _ := b.prepareEntry(path, unix.S_IFLNK)
	if previous, err := os.Readlink(location); err != nil || previous != target {
		b.recordError(os.RemoveAll(location))
		b.recordError(os.Symlink(target, location))
	}
}

// copyDevice creates a node for the host's device at path, which saves a mount in
// every sandbox. It returns false without CAP_MKNOD, or on a nodev filesystem.
func (b *builder) copyDevice(path string) bool {
	location, existing := b.prepareEntry(path, unix.S_IFCHR)
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return false
	}
	if existing == nil || existing.Rdev != status.Rdev {
		b.recordError(os.RemoveAll(location))
		if unix.Mknod(location, unix.S_IFCHR, int(status.Rdev)) != nil {
			return false
		}
	}
	b.recordError(os.Chmod(location, 0o666))
	device, err := os.Open(location)
	if err == nil {
		b.recordError(device.Close())
	} else if !errors.Is(err, unix.ENXIO) { // the error of /dev/tty for a process without a terminal
		b.recordError(os.Remove(location))
		return false
	}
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
