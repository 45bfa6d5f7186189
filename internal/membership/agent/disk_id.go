package agent

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"cirrus.example/cirrus/internal/util/atomicfile"
)

// loadDiskID returns the value of membership.Identity.DiskID. It depends on the
// machine and the path, because the lock on a copy of the directory says nothing
// about a process that uses the original. The file's content is opaque.
func loadDiskID(dataDir, machine string) (string, error) {
	path := filepath.Join(dataDir, "disk-id")
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		content = []byte(rand.Text() + "\n")
		err = atomicfile.Write(path, content, 0o600)
	}
	if err != nil {
		return "", fmt.Errorf("load disk ID: %w", err)
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", content, machine, dataDir))
	return hex.EncodeToString(digest[:12]), nil
}
