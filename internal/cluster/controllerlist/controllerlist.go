// Package controllerlist keeps the controllers' cluster addresses in a node's data
// directory, so that the node finds controllers that its --controllers flag omits.
package controllerlist

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"cirrus.example/cirrus/internal/util/checkedfile"
)

func getPath(dataDir string) string {
	return filepath.Join(dataDir, "controllers-v1")
}

// Load returns the stored addresses together with configured, sorted and without duplicates.
func Load(dataDir string, configured []string) []string {
	data, _ := checkedfile.ReadText(getPath(dataDir)) // The file is a hint, and the feed replaces it.
	addresses := append(strings.Fields(string(data)), configured...)
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// Save replaces the stored addresses, unless they are unchanged.
func Save(dataDir string, addresses []string) error {
	content := strings.Join(slices.Sorted(slices.Values(addresses)), "\n") + "\n"
	if data, _ := checkedfile.ReadText(getPath(dataDir)); string(data) == content {
		return nil
	}
	err := checkedfile.WriteText(getPath(dataDir), []byte(content))
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return checkedfile.OverwriteText(getPath(dataDir), []byte(content))
	}
	return err
}
