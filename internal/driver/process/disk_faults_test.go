//go:build linux

package process

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func buildAppWithBytecode(t *testing.T, d *Driver) driver.RestoreSpec {
	return buildSnapshot(t, d, driver.BuildSpec{
		ArtifactDirectory: copyTestApp(t, "consumer", "cp $"+artifactVariable+"/probe ."),
		Command:           []string{"sh", "-ec", "mkdir __pycache__; echo intact > __pycache__/app.1.pyc; exec ./probe"},
	})
}

func TestDriverStartsAndRestoresOnAFullDisk(t *testing.T) {
	t.Parallel()
	if !enterPrivateSystem(t) {
		return
	}
	config := Config{StateDirectory: t.TempDir(), AllowPartialIsolation: true}
	require.NoError(t, syscall.Mount("disk", config.StateDirectory, "tmpfs", 0, "size=64m"))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(config.StateDirectory, syscall.MNT_DETACH)) })
	fillDisk := func(name string) {
		require.ErrorIs(t, os.WriteFile(filepath.Join(config.StateDirectory, name), make([]byte, 64<<20), 0o600), syscall.ENOSPC)
	}
	d, err := New(config)
	require.NoError(t, err)
	spec := buildAppWithBytecode(t, d)
	require.NoError(t, d.Close())
	// A directory takes no space on tmpfs, so this file stands for those that a stop deletes.
	require.NoError(t, os.Remove(d.poolConfig.RootDirectory+"/etc/passwd"))
	fillDisk("first")
	d = startDriver(t, config)
	fillDisk("second")
	spec.Snapshot, err = d.OpenSnapshot(spec.SnapshotPath, spec.EncryptionKey)
	require.NoError(t, err)
	require.Equal(t, "intact", callApp(t, restoreSnapshot(t, d, spec), "/shell", "cat __pycache__/*"))
}

func TestDriverRestartsWithoutReallocatingBlocks(t *testing.T) {
	t.Parallel()
	if !enterPrivateSystem(t) {
		return
	}
	mountPoint := t.TempDir()
	require.NoError(t, syscall.Mount("disk", mountPoint, "tmpfs", 0, "size=64m"))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) })
	config := Config{StateDirectory: mountPoint + "/state", AllowPartialIsolation: true}
	d, err := New(config)
	require.NoError(t, err)
	require.NoError(t, d.Close())
	// With a second link, a deletion frees no block, as if another writer had taken it.
	require.NoError(t, filepath.WalkDir(config.StateDirectory, func(path string, entry os.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		return os.Link(path, filepath.Join(mountPoint, rand.Text()))
	}))
	require.ErrorIs(t, os.WriteFile(mountPoint+"/filler", make([]byte, 64<<20), 0o600), syscall.ENOSPC)
	d, err = New(config)
	require.NoError(t, err)
	require.NoError(t, d.Close())
	reserve, err := os.Stat(config.StateDirectory + "/reserve")
	require.NoError(t, err)
	require.EqualValues(t, diskReserveBytes, reserve.Size())

	// The missing file stands for one that an upgrade adds to the root.
	require.NoError(t, os.Remove(d.poolConfig.RootDirectory+"/etc/passwd"))
	d, err = New(config)
	if err == nil {
		require.NoError(t, d.Close())
	} else {
		require.ErrorIs(t, err, syscall.ENOSPC)
	}
	knownbug.Expect(t, "a start that extends the sandbox root fails if another writer takes the disk reserve", err)
}

func TestDriverRestartsWithoutFreeInodes(t *testing.T) {
	t.Parallel()
	if !enterPrivateSystem(t) {
		return
	}
	config := Config{StateDirectory: t.TempDir(), AllowPartialIsolation: true}
	require.NoError(t, syscall.Mount("disk", config.StateDirectory, "tmpfs", 0, "size=64m,nr_inodes=8192"))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(config.StateDirectory, syscall.MNT_DETACH)) })
	d, err := New(config)
	require.NoError(t, err)
	spec := buildAppWithBytecode(t, d)
	require.EqualValues(t, 3, spec.Snapshot.GetExtractedInodes())
	for range 3 { // The first start can use the inode of the disk reserve.
		require.NoError(t, d.Close())
		for err == nil {
			_, err = os.MkdirTemp(config.StateDirectory, "")
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		d, err = New(config)
		require.NoError(t, err)
	}
	t.Cleanup(func() { require.NoError(t, d.Close()) })
	spec.Snapshot, err = d.OpenSnapshot(spec.SnapshotPath, spec.EncryptionKey)
	require.NoError(t, err)
	require.Equal(t, "intact", callApp(t, restoreSnapshot(t, d, spec), "/shell", "cat __pycache__/*"))
}

func TestRepairOfExtractedFilesReachesARunningInstance(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	spec := buildAppWithBytecode(t, d)
	inUse, running := spec.Snapshot.(*snapshot), restoreSnapshot(t, d, spec)
	require.NoError(t, os.WriteFile(inUse.layer.formatPath()+"/__pycache__/app.1.pyc", []byte("broken\n"), 0o644))
	var violation error
	if callApp(t, running, "/shell", "cat __pycache__/*") == "broken" {
		violation = errors.New("the instance read the corrupt bytecode")
	}
	knownbug.Expect(t, "the corrupt bytecode of a boot is used until the scrub repairs it", violation)
	intact, err := d.OpenSnapshot(spec.SnapshotPath, spec.EncryptionKey)
	require.NoError(t, err)
	require.NoError(t, inUse.RepairFiles(intact))
	require.Equal(t, "intact", callApp(t, running, "/shell", "cat __pycache__/*"))
}
