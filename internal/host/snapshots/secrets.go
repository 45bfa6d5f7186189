package snapshots

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// The plaintext of a sealed file is the snapshot, then the secrets separated by
// NUL, which no environment variable can contain, then the snapshot's size. A
// wake thus learns what to redact without asking a controller.
const (
	secretSeparator = "\x00"
	sizeFieldSize   = 8
)

// createMemoryFile returns a file that is on no disk and whose name is a path to it.
func createMemoryFile() (*os.File, error) {
	fd, err := unix.MemfdCreate("cirrus-snapshot", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("memfd_create: %w", err)
	}
	return os.NewFile(uintptr(fd), fmt.Sprintf("/proc/self/fd/%d", fd)), nil
}

func appendSecrets(plain *os.File, secrets []string) error {
	snapshotSize, err := plain.Seek(0, io.SeekEnd)
	if err == nil {
		_, err = plain.Write(binary.BigEndian.AppendUint64([]byte(strings.Join(secrets, secretSeparator)), uint64(snapshotSize)))
	}
	return err
}

// removeSecrets is the inverse of appendSecrets. plain has been authenticated.
func removeSecrets(plain *os.File) ([]string, error) {
	secretsEnd, err := plain.Seek(-sizeFieldSize, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	var snapshotSize int64
	if err := binary.Read(plain, binary.BigEndian, &snapshotSize); err != nil {
		return nil, err
	}
	secrets, err := io.ReadAll(io.NewSectionReader(plain, snapshotSize, secretsEnd-snapshotSize))
	if err != nil {
		return nil, err
	}
	return strings.Split(string(secrets), secretSeparator), plain.Truncate(snapshotSize)
}
