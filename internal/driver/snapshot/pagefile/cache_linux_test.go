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
	require.NoError(t, errors.Join(unix.Fsync(reader.cached), unix.Fadvise(reader.cached, 0, 0, unix.FADV_DONTNEED)))
	dying, err := Open(reader.path, reader.key)
	require.NoError(t, err)
	_, err = dying.ReadAt(content, 0)
	require.NoError(t, errors.Join(err, unix.Close(dying.direct), unix.Close(dying.cached))) // as at SIGKILL
	var violation error
	if size, _ := unix.Preadv2(reader.cached, [][]byte{content[:PageSize]}, 0, unix.RWF_NOWAIT); size > 0 {
		violation = errors.New("the first page is still cached")
	}
	knownbug.ExpectIntermittent(t, "only Reader.Close drops a snapshot from the page cache", violation) // It depends on the file system.
}
