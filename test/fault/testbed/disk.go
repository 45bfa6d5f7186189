package testbed

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/test/harness"
)

const (
	ext4Shutdown           = 0x8004587d // EXT4_IOC_SHUTDOWN
	ext4ShutdownNoLogFlush = 2          // EXT4_GOING_FLAGS_NOLOGFLUSH
)

func (m *Machine) runTool(name string, arguments ...string) {
	_, err := harness.CaptureOutput(exec.Command(name, arguments...))
	require.NoError(m.cluster.t, err, "%s %q", name, arguments)
}

func (m *Machine) getImagePath() string       { return m.DataDir + ".image" }
func (m *Machine) getBackupPath() string      { return m.DataDir + ".backup" }
func (m *Machine) getCredentialsPath() string { return m.DataDir + ".credentials" }

// createFilesystem moves the data directory to an ext4 filesystem on a loop device.
func (m *Machine) createFilesystem() {
	m.runTool("mkfs.ext4", "-q", "-b", fmt.Sprint(blockSize), "-E", "lazy_journal_init", "-d", m.DataDir, m.getImagePath(), "8G")
	m.mountFilesystem()
	m.cluster.t.Cleanup(func() { _ = unix.Unmount(m.DataDir, unix.MNT_DETACH) })
}

func (m *Machine) mountFilesystem() {
	m.runTool("mount", "-n", "-o", "loop,noinit_itable", m.getImagePath(), m.DataDir)
}

// shutDownFilesystem keeps everything that is only in the page cache from reaching the image.
func (m *Machine) shutDownFilesystem() {
	t := m.cluster.t
	directory, err := os.Open(m.DataDir)
	require.NoError(t, err)
	defer directory.Close()
	// The call would stop any ext4 filesystem, so verify that the descriptor is on the machine's own.
	var stat unix.Stat_t
	require.NoError(t, unix.Fstat(int(directory.Fd()), &stat))
	backingFile, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/loop/backing_file", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	require.NoError(t, err)
	require.Equal(t, m.getImagePath(), strings.TrimSpace(string(backingFile)))
	require.NoError(t, unix.IoctlSetPointerInt(int(directory.Fd()), ext4Shutdown, ext4ShutdownNoLogFlush))
}

// remountFilesystem mounts a copy of the image, because other machines' mount namespaces still hold the stopped filesystem.
func (m *Machine) remountFilesystem() {
	require.NoError(m.cluster.t, unix.Unmount(m.DataDir, unix.MNT_DETACH))
	m.runTool("cp", "--sparse=always", m.getImagePath(), m.getImagePath()+".new")
	require.NoError(m.cluster.t, os.Rename(m.getImagePath()+".new", m.getImagePath()))
	m.mountFilesystem()
}

// SaveDisk copies the data directory of a node that is not running, for RestoreDisk.
func (m *Machine) SaveDisk() {
	require.NoError(m.cluster.t, os.RemoveAll(m.getBackupPath()))
	m.runTool("cp", "-a", "--sparse=always", m.DataDir, m.getBackupPath())
}

// RestoreDisk gives a node that is not running the data that SaveDisk copied.
func (m *Machine) RestoreDisk() { m.replaceData(m.getBackupPath()) }

// EraseDisk leaves a node that is not running with nothing but its credentials.
func (m *Machine) EraseDisk() { m.replaceData(m.getCredentialsPath()) }

// SyncDisk does what the kernel's periodic writeback would, so that a power loss takes only later writes.
func (m *Machine) SyncDisk() {
	if m.cluster.options.LosesUnsyncedWrites {
		m.runTool("sync", "--file-system", m.DataDir)
	}
}

func (m *Machine) replaceData(source string) {
	entries, err := os.ReadDir(m.DataDir)
	require.NoError(m.cluster.t, err)
	for _, entry := range entries {
		require.NoError(m.cluster.t, os.RemoveAll(filepath.Join(m.DataDir, entry.Name())))
	}
	m.runTool("cp", "-aT", source, m.DataDir)
	m.SyncDisk()
}
