package deploy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
)

func TestRebuildChoosesAModeUnlessTheDeployChoseBoot(t *testing.T) {
	s := storetest.Open(t)
	storetest.WriteBatches(t, s, 1, storetest.PutService)
	deployer, record := &Deployer{config: Config{Store: s}}, s.Services.Get("service-0")
	specKey := store.FormatSpecKey(record.Key, 1)
	spec, err := s.Specs.Read(t.Context(), specKey)
	require.NoError(t, err)
	require.Nil(t, spec.Settings.StartMode, "the first release stored no start mode")

	for storedMode, expectedMode := range map[string]string{"": "auto", "clone": "auto", "boot": "boot"} {
		spec.StartMode = storedMode
		storetest.Put(t, s, s.Specs, specKey, spec)
		boot, err := deployer.ReadBootSpec(t.Context(), record, 1)
		require.NoError(t, err)
		require.Equal(t, expectedMode, boot.StartMode)
		require.Equal(t, record.Revisions[0].SnapshotKey, boot.SnapshotKey)
	}
}
