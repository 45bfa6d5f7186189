//go:build linux

package process

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

func TestConfidentialBootLayerExistsOnlyInMemoryAndWhileAwake(t *testing.T) {
	d := startDriver(t, Config{})
	secrets := []string{"hunter2", "", "not UTF-8: \xff"}
	spec := buildSnapshot(t, d, driver.BuildSpec{
		Command: []string{"sh", "-ec", "echo $TOKEN > token; exec ./probe"}, Environment: []string{"TOKEN=hunter2"},
		Secrets: secrets, EncryptionKey: driver.EncryptionKey{1},
	})
	require.Equal(t, secrets, spec.Snapshot.ListSecrets())
	_, err := d.OpenSnapshot(spec.SnapshotPath, driver.EncryptionKey{2})
	require.ErrorIs(t, err, driver.ErrCorruptSnapshot)

	spec.EncryptionKey = driver.EncryptionKey{1}
	isEmpty := func(directory string) bool {
		entries, err := os.ReadDir(directory)
		return err == nil && len(entries) == 0
	}
	for range 2 {
		restored := restoreSnapshot(t, d, spec)
		require.Equal(t, "hunter2", callApp(t, restored, "/shell", "cat token"))
		require.True(t, isEmpty(d.layers.diskDirectory))
		restored.Stop(0)
	}
}
