package pagefile

import (
	"bytes"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/util/background"
)

func TestWriterYieldsToWakesUntilOneAwaitsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, err := Create(filepath.Join(t.TempDir(), "image"), Key{})
		require.NoError(t, err)
		awaited, startTime := make(chan struct{}), time.Now()
		writer.StopYieldingAfter(awaited)
		defer background.Pause()()
		time.AfterFunc(time.Millisecond, func() { close(awaited) })
		_, err = writer.Write(bytes.Repeat([]byte{1}, 64*PageSize))
		require.NoError(t, err)
		require.NoError(t, writer.Finish(nil))
		require.Equal(t, time.Millisecond, time.Since(startTime))
	})
}
