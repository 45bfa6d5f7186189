package agent

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/util/checkedfile"
)

// loadDiskID returns the value of membership.Identity.DiskID. It depends on the
// machine and the path, because the lock on a copy of the directory says nothing
// about a process that uses the original. The file's content is opaque.
func loadDiskID(dataDir, machine string) (string, error) {
	path := filepath.Join(dataDir, "disk-id")
	content, err := checkedfile.ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		content = []byte(rand.Text() + "\n")
		err = checkedfile.WriteText(path, content)
	}
	if err != nil {
		return "", fmt.Errorf("load disk ID: %w", err)
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", content, machine, dataDir))
	return hex.EncodeToString(digest[:12]), nil
}

// readLockID returns the value of membership.Identity.LockID: the kernel's boot ID, and
// the device and inode of the locked directory.
func readLockID(dataDir string) (string, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var directory unix.Stat_t
	if err := errors.Join(err, unix.Stat(dataDir, &directory)); err != nil {
		return "", fmt.Errorf("identify the lock of data directory %s: %w", dataDir, err)
	}
	return fmt.Sprintf("%s/%d/%d", bytes.TrimSpace(bootID), directory.Dev, directory.Ino), nil
}
