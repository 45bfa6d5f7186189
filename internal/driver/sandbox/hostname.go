//go:build linux

package sandbox

import (
	"cmp"
	"crypto/rand"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/sandbox/rootfs"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// Hostnames identify an instance, as the owner of a lock for example. Process IDs cannot, since each sandbox has the same.
type Hostnames struct {
	Own string `json:"own"`
	// AtBoot differs in a clone, whose memory can still hold that name. Both resolve to 127.0.0.1.
	AtBoot string `json:"at_boot"`
}

func completeHostnames(names Hostnames) Hostnames {
	own := cmp.Or(names.Own, rootfs.Hostname+"-"+strings.ToLower(rand.Text()[:12]))
	return Hostnames{Own: own, AtBoot: cmp.Or(names.AtBoot, own)}
}

// Hostnames returns the sandbox's names.
func (s *Sandbox) Hostnames() Hostnames { return s.hostnames }

// addHostnames requires the root of the scratch filesystem as the working directory, and
// mounts its files below root. The size and time of each file are constant, because a snapshot identifies an open file by them.
func (s *Sandbox) addHostnames(program *syscallvm.Program, root string) {
	names := s.hostnames
	program.Call("set the host name", unix.SYS_SETHOSTNAME, names.Own, len(names.Own))
	times := program.Words(rootfs.GeneratedTime.Unix(), 0, rootfs.GeneratedTime.Unix(), 0)
	for path, contents := range map[string]string{
		"/etc/hostname": names.Own + "\n",
		"/etc/hosts":    "127.0.0.1 localhost " + rootfs.Hostname + " " + names.Own + " " + names.AtBoot + "\n",
	} {
		file := program.CallResult("create "+path, unix.SYS_OPEN, filepath.Base(path), unix.O_WRONLY|unix.O_CREAT, 0o444)
		program.Call("write "+path, unix.SYS_WRITE, file, contents, len(contents))
		program.Call("set the times of "+path, unix.SYS_UTIMENSAT, file, 0, times, 0)
		addClose(program, file)
		program.Call("replace "+path, unix.SYS_MOUNT, filepath.Base(path), root+path, 0, unix.MS_BIND, 0)
		program.Call("make "+path+" read-only", unix.SYS_MOUNT, 0, root+path, 0, unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, 0)
	}
}
