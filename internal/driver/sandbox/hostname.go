//go:build linux

package sandbox

import (
	"cmp"
	"crypto/rand"
	"errors"
	"os"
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

const hostnamePath, hostsPath, resolverPath = "/etc/hostname", "/etc/hosts", "/etc/resolv.conf"

func (n Hostnames) formatFiles() map[string]string {
	return map[string]string{
		hostnamePath: n.Own + "\n",
		hostsPath:    "127.0.0.1 localhost " + rootfs.Hostname + " " + n.Own + " " + n.AtBoot + "\n",
	}
}

// addWriteGeneratedFile gives the file a constant time, because a snapshot identifies an open file by its size and time.
func addWriteGeneratedFile(program *syscallvm.Program, path, contents string) {
	times := program.Words(rootfs.GeneratedTime.Unix(), 0, rootfs.GeneratedTime.Unix(), 0)
	file := program.CallResult("create "+path, unix.SYS_OPEN, path, unix.O_WRONLY|unix.O_CREAT, 0o444)
	program.Call("write "+path, unix.SYS_WRITE, file, contents, len(contents))
	program.Call("set the times of "+path, unix.SYS_UTIMENSAT, file, 0, times, 0)
	addClose(program, file)
}

// addMountHostFiles requires the root of the scratch filesystem as the working directory.
func (s *Sandbox) addMountHostFiles(program *syscallvm.Program) {
	const readOnlyFlags = unix.MS_REMOUNT | unix.MS_BIND | unix.MS_RDONLY | unix.MS_NOSUID | unix.MS_NODEV
	for path, contents := range s.hostnames.formatFiles() {
		addWriteGeneratedFile(program, filepath.Base(path), contents)
		program.Call("replace "+path, unix.SYS_MOUNT, filepath.Base(path), path, 0, unix.MS_BIND, 0)
		program.Call("make "+path+" read-only", unix.SYS_MOUNT, 0, path, 0, readOnlyFlags, 0)
	}
}

// addWriteHostFiles is for the boot of an image. The files are part of its overlay, so
// the app can change them as in a container, and a checkpoint saves them.
func (s *Sandbox) addWriteHostFiles(program *syscallvm.Program) {
	for path, contents := range s.hostnames.formatFiles() {
		addWriteGeneratedFile(program, path, contents)
	}
	if proxy := s.pool.config.Proxy; proxy != nil {
		addWriteGeneratedFile(program, resolverPath, string(proxy.FormatResolverFile()))
	}
}

// updateHostFiles adds the name of a clone to the restored upper directory of an image.
// It skips a file that the app has replaced with anything but a regular one.
func (s *Sandbox) updateHostFiles(upper *os.Root) error {
	for path, update := range map[string]struct {
		flag int
		text string
	}{
		hostnamePath: {os.O_TRUNC, s.hostnames.Own + "\n"},
		hostsPath:    {os.O_APPEND, "\n127.0.0.1 " + s.hostnames.Own + "\n"},
	} {
		info, err := upper.Lstat("." + path)
		if err != nil || !info.Mode().IsRegular() {
			continue
		}
		file, err := upper.OpenFile("."+path, os.O_WRONLY|update.flag, 0)
		if err != nil {
			return err
		}
		_, err = file.WriteString(update.text)
		if err := errors.Join(err, file.Close(), upper.Chtimes("."+path, info.ModTime(), info.ModTime())); err != nil {
			return err
		}
	}
	return nil
}
