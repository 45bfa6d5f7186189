package health

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const diskProbeInterval = 2 * time.Second

// NewDiskProbe returns a probe that makes a synchronous write in dataDir. It overwrites one
// byte, which needs no journal commit and so does not wait for the writes of other processes.
// A full disk passes: the node still serves what it has, and refuses new files explicitly.
func NewDiskProbe(dataDir string) Probe {
	return Probe{Name: "the disk", Interval: diskProbeInterval, Run: func(context.Context) error {
		file, err := os.OpenFile(filepath.Join(dataDir, "disk-probe"), os.O_WRONLY|os.O_CREATE|syscall.O_DSYNC, 0o600)
		if err == nil {
			_, err = file.WriteString("\n")
			err = cmp.Or(err, file.Close())
		}
		if isDiskFull(err) {
			return nil
		}
		return err
	}}
}

// NewFreeSpaceProbe returns a probe that fails only if a new file in dataDir gets no inode or no block.
// It misses a full filesystem that lacks O_TMPFILE.
func NewFreeSpaceProbe(dataDir string) Probe {
	return Probe{Name: "the disk", Interval: diskProbeInterval, Run: func(context.Context) error {
		file, err := os.OpenFile(dataDir, os.O_WRONLY|unix.O_TMPFILE, 0o600)
		if err == nil {
			_, err = file.Write(make([]byte, os.Getpagesize())) // A few bytes could fit in the inode.
			err = cmp.Or(err, file.Close())
		}
		if isDiskFull(err) {
			return err
		}
		return nil
	}}
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
