// Package checkedfile stores small state files with a checksum. Write and Read detect
// corruption of a file that can be rebuilt. WriteText and ReadText also repair it.
package checkedfile

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"cirrus.example/cirrus/internal/util/atomicfile"
)

// ErrCorrupt means that a file's header does not match its content.
var ErrCorrupt = errors.New("checksum mismatch")

// formatHeader returns the first line of a file: the format, its version and the CRC-32 of the rest.
func formatHeader(content []byte) string {
	return fmt.Sprintf("cirrus-checked 1 %08x", crc32.ChecksumIEEE(content))
}

// Write atomically and durably replaces the private file at path by a header line and content.
func Write(path string, content []byte) error {
	return atomicfile.Write(path, append([]byte(formatHeader(content)+"\n"), content...), 0o600)
}

// Read returns the content that Write stored, or an error that wraps ErrCorrupt or that of os.ReadFile.
func Read(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	header, content, _ := bytes.Cut(data, []byte("\n"))
	if string(header) != formatHeader(content) {
		return nil, fmt.Errorf("read %s: %w", path, ErrCorrupt)
	}
	return content, nil
}
