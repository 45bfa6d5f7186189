package testbed

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"
)

// FlipBits flips one random bit in every file of a node that is not running. It leaves the
// spare copies, because nothing can replace credentials of which both copies are corrupt. Of the
// store it takes one kind of file, because a corrupt log would hide whether the others are checked.
func (m *Machine) FlipBits(random *rand.Rand) {
	storeSuffix := []string{"db", ".wal", "checksum-v1"}[random.IntN(3)]
	require.NoError(m.cluster.t, filepath.WalkDir(m.DataDir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || strings.HasSuffix(path, ".spare") {
			return err
		}
		if strings.HasPrefix(path, filepath.Join(m.DataDir, "store")) && !strings.HasSuffix(path, storeSuffix) {
			return nil
		}
		content, err := os.ReadFile(path)
		usedSize := len(bytes.TrimRight(content, "\x00")) // Most of a Raft log file is preallocated.
		if err != nil || usedSize == 0 {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		content[random.IntN(usedSize)] ^= 1 << random.IntN(8)
		// A new file keeps the change from reaching another hard link, which may be outside the data directory.
		return errors.Join(os.Remove(path), os.WriteFile(path, content[:usedSize], info.Mode()), os.Truncate(path, info.Size()))
	}))
	m.SyncDisk()
}
