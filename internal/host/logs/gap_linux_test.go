package logs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness/smalldisk"
)

func TestCountOfDroppedLinesSurvivesARestart(t *testing.T) {
	directory := t.TempDir()
	fillDisk := smalldisk.Mount(t, directory, 4*reservedGapFileSize)
	store := openTestStore(t, directory)
	fillDisk()
	store.AppendMessage("web", 1, "one\ntwo")
	store.Flush()
	expected := []string{"dropped 2 lines: the host could not write them to its disk"}
	require.Equal(t, expected, readTexts(t, openTestStore(t, directory), "web"))
}
