//go:build linux

package sandbox

import (
	"fmt"
	"maps"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/sandbox/resourceview"
	"cirrus.example/cirrus/internal/driver/sandbox/rootfs"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// BuildRoot calls rootfs.Build for config.RootDirectory, and sets config.BindPaths. It adds the
// resource view of the default limits, so that most wakes create no file and no mount for it.
func BuildRoot(config *Config, extraFiles map[string][]byte) error {
	host, err := resourceview.ReadHost()
	if err != nil {
		return fmt.Errorf("read the machine's CPU description: %w", err)
	}
	files := map[string][]byte{}
	for path, parts := range host.FormatFiles(resourceview.NewView(config.DefaultLimits)) {
		files[path] = []byte(strings.Join(parts, ""))
	}
	maps.Copy(files, extraFiles)
	config.BindPaths, err = rootfs.Build(config.RootDirectory, files)
	return err
}

func addReplaceProcFiles(program *syscallvm.Program) {
	for _, name := range resourceview.ProcFiles {
		program.Call("replace /proc/"+name, unix.SYS_MOUNT, resourceview.ProcDirectory+"/"+name, "/proc/"+name, 0, unix.MS_BIND, 0)
	}
}

// addMountView covers the default resource view if the sandbox has other limits.
func (s *Sandbox) addMountView(program *syscallvm.Program) {
	if s.view == resourceview.NewView(s.pool.config.DefaultLimits) {
		return
	}
	const flags = unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOEXEC
	program.Call("mount the resource view", unix.SYS_MOUNT, "resources", resourceview.Directory, "tmpfs", flags, "mode=755")
	directories := map[string]bool{resourceview.Directory: true}
	var addDirectory func(path string)
	addDirectory = func(path string) {
		if !directories[path] {
			directories[path] = true
			addDirectory(filepath.Dir(path))
			program.Call("create "+path, unix.SYS_MKDIR, path, 0o755)
		}
	}
	partAddresses := map[string]syscallvm.Value{}
	times := program.Words(rootfs.GeneratedTime.Unix(), 0, rootfs.GeneratedTime.Unix(), 0)
	for path, parts := range s.pool.host.FormatFiles(s.view) {
		var vectors []any // struct iovec
		for _, part := range parts {
			if _, isStored := partAddresses[part]; !isStored {
				partAddresses[part] = program.Bytes([]byte(part))
			}
			vectors = append(vectors, partAddresses[part], len(part))
		}
		addDirectory(filepath.Dir(path))
		file := program.CallResult("create "+path, unix.SYS_OPEN, path, unix.O_WRONLY|unix.O_CREAT, 0o444)
		program.Call("write "+path, unix.SYS_WRITEV, file, program.Words(vectors...), len(parts))
		program.Call("set the times of "+path, unix.SYS_UTIMENSAT, file, 0, times, 0)
		addClose(program, file)
	}
	program.Call("make the resource view read-only", unix.SYS_MOUNT, 0, resourceview.Directory, 0, flags|unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY, 0)
	addReplaceProcFiles(program)
}
