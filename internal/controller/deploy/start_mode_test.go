package deploy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
)

func TestStoredRevisionInTheDefaultModeIsNeverCloned(t *testing.T) {
	s := storetest.Open(t)
	storetest.WriteBatches(t, s, 1, storetest.PutService)
	deployer, record := &Deployer{config: Config{Store: s}}, s.Services.Get("service-0")
	specKey := store.FormatSpecKey(record.Key, 1)
	spec, err := s.Specs.Read(t.Context(), specKey)
	require.NoError(t, err)
	require.Nil(t, spec.Settings.StartMode, "the first release stored no start mode")

	for storedMode, expectedMode := range map[string]string{"": "", "clone": "boot", "boot": "boot"} {
		spec.StartMode = storedMode
		storetest.Put(t, s, s.Specs, specKey, spec)
		current, err := deployer.ReadSpec(t.Context(), record, 1)
		require.NoError(t, err)
		require.Equal(t, expectedMode, current.StartMode)
		boot, err := deployer.ReadBootSpec(t.Context(), record, 1)
		require.NoError(t, err)
		require.Equal(t, "boot", boot.StartMode, "a host of an earlier release may clone for auto")
		require.NotEmpty(t, boot.BootReason)
		require.Equal(t, record.Revisions[0].SnapshotKey, boot.SnapshotKey)
	}
}
