//go:build linux

package rootfs

import (
	"crypto/md5"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// packageStatusPath is the database of dpkg.
const packageStatusPath = "/var/lib/dpkg/status"

// listPackagedFiles returns the files in configurationDirectory that all users may read, and that have the content of
// their package according to the database at statusPath. Programs in /usr can need any of them, and
// published content can neither describe the host nor hold its credentials.
func listPackagedFiles(statusPath, configurationDirectory string) (paths []string, err error) {
	status, err := os.ReadFile(statusPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil // The host has another package manager.
	}
	for line := range strings.Lines(string(status)) {
		if !strings.HasPrefix(line, " "+configurationDirectory+"/") {
			continue
		}
		// A line of the field Conffiles has a path and a checksum, and a third word if the file is obsolete.
		if words := strings.Fields(line); len(words) == 2 && isPublicFile(words[0], words[1], configurationDirectory) {
			paths = append(paths, words[0])
		}
	}
	return paths, err
}

func isPublicFile(path, expectedChecksum, configurationDirectory string) bool {
	for parent := filepath.Dir(path); len(parent) > len(configurationDirectory); parent = filepath.Dir(parent) {
		if info, err := os.Lstat(parent); err != nil || !info.IsDir() || info.Mode()&0o005 != 0o005 {
			return false
		}
	}
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() || info.Mode()&0o004 == 0 {
		return false
	}
	contents, err := os.ReadFile(path)
	checksum := md5.Sum(contents)
	return err == nil && hex.EncodeToString(checksum[:]) == expectedChecksum
}
