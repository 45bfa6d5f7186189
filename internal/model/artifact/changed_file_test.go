package artifact

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScanDetectsFileChangedAfterItWasListed(t *testing.T) {
	listedTime := time.Unix(1_700_000_000, 0)
	for name, change := range map[string]struct {
		fileName, content string
		modTime           time.Time
	}{
		"replaced by a longer file":      {"replacement", "limit=125000", listedTime.Add(time.Hour)},
		"replaced with equal metadata":   {"replacement", "limit=99", listedTime},
		"extended within a clock tick":   {"settings", "limit=125000", listedTime},
		"overwritten with an equal size": {"settings", "limit=99", listedTime.Add(time.Hour)},
		"truncated":                      {"settings", "", listedTime},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			writeFile := func(name, content string, modTime time.Time) string {
				path := filepath.Join(directory, name)
				require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
				require.NoError(t, os.Chtimes(path, modTime, modTime))
				return path
			}
			settingsPath := writeFile("settings", "limit=50", listedTime)
			writeFile("trigger", "", listedTime)
			_, err := Scan(t.Context(), directory, func(path string, _ bool) bool {
				if path == "trigger" {
					require.NoError(t, os.Rename(writeFile(change.fileName, change.content, change.modTime), settingsPath))
				}
				return false
			})
			require.ErrorContains(t, err, "file settings changed during the upload")
		})
	}
}
