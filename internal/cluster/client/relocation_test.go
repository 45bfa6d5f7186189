package client

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefusalIsStoredAfterAFailedWrite(t *testing.T) {
	dataDir := filepath.Join(t.TempDir(), "absent")
	history := loadFeedHistory(dataDir)
	require.Error(t, history.recordRefusal("restored"))
	require.NoError(t, os.Mkdir(dataDir, 0o700))
	require.NoError(t, history.recordRefusal("restored"))
	require.Equal(t, relocationRefused, loadFeedHistory(dataDir).decideRelocation("restored", time.Now().Add(silenceTimeout)))
}
