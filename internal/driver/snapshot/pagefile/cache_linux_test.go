package pagefile

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestPagesLeaveTheCacheWhenTheirReaderDies(t *testing.T) {
	content := make([]byte, 64*PageSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	reader := writeFile(t, Key{1}, func(writer *Writer) {
		writer.SetTier(Cold)
		_, _ = writer.Write(content) // Finish reports the error.
	})
	isFirstPageCached := func() bool {
		size, _ := unix.Preadv2(reader.cached, [][]byte{content[:PageSize]}, 0, unix.RWF_NOWAIT)
		return size > 0
	}
	_, err := unix.Pread(reader.cached, content[:PageSize], 0)
	require.NoError(t, err)
	if !isFirstPageCached() {
		t.Skip("the file system of TMPDIR does not support RWF_NOWAIT")
	}
	knownbug.ExpectInAnyAttempt(t, "only Reader.Close drops a snapshot from the page cache", func() error {
		require.NoError(t, errors.Join(unix.Fsync(reader.cached), unix.Fadvise(reader.cached, 0, 0, unix.FADV_DONTNEED)))
		dying, err := Open(reader.path, reader.key)
		require.NoError(t, err)
		_, err = dying.ReadAt(content, 0)
		require.NoError(t, errors.Join(err, unix.Close(dying.direct), unix.Close(dying.cached))) // as at SIGKILL
		if isFirstPageCached() {
			return errors.New("the first page is still cached")
		}
		return nil
	})
}
