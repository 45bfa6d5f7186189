package logs

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/naming"
)

func TestLinesThatCannotBeWrittenAreReported(t *testing.T) {
	directory, movedDirectory := t.TempDir(), filepath.Join(t.TempDir(), "moved")
	store := openTestStore(t, directory)
	appendToAll := func(text string) {
		for _, service := range []naming.ServiceIdentity{"active", "idle", "deleted"} {
			store.AppendMessage(service, 1, text)
		}
		store.Flush()
	}
	appendToAll("before")
	require.NoError(t, os.Rename(store.directory, movedDirectory))
	appendToAll("one\ntwo")
	appendToAll("three")
	require.NoError(t, os.Rename(movedDirectory, store.directory))
	const notice = "dropped 3 lines: the host could not write them to its disk"
	require.Equal(t, []string{"before", notice}, readTexts(t, store, "idle"))

	store.Delete([]naming.ServiceIdentity{"deleted"})
	store.AppendMessage("active", 1, "after")
	store.Flush()
	for _, reader := range []*Store{store, openTestStore(t, directory)} {
		require.Equal(t, []string{"before", notice, "after"}, readTexts(t, reader, "active"))
		require.Equal(t, []string{"before", notice}, readTexts(t, reader, "idle"))
		require.Empty(t, readTexts(t, reader, "deleted"))
	}
}

func TestNoticeIsWrittenWithoutFurtherOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, movedDirectory := t.TempDir(), filepath.Join(t.TempDir(), "moved")
		store := openTestStore(t, directory)
		require.NoError(t, os.Rename(store.directory, movedDirectory))
		store.AppendMessage("web", 1, "one\ntwo")
		time.Sleep(time.Minute)
		require.NoError(t, os.Rename(movedDirectory, store.directory))
		time.Sleep(10 * time.Second)
		require.Equal(t, []string{"dropped 2 lines: the host could not write them to its disk"}, readTexts(t, openTestStore(t, directory), "web"))
	})
}
