package controller

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/credentials"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
)

func TestRestoredControllerJoinsAfterTheRemovalOfItsName(t *testing.T) {
	dataDir, removalTime := filepath.Join(t.TempDir(), "data"), time.Now().Add(time.Hour).UnixMicro()
	require.NoError(t, createFirstController(t.Context(), dataDir, "reused", func(s *store.Store) error {
		storetest.Put(t, s, s.Removals, "reused", &clusterv1.RemovalRecord{Name: "reused", LastJoinTimeUnixMicros: removalTime})
		return credentials.Generate(dataDir)
	}))
	identity, err := pki.Load(dataDir)
	require.NoError(t, err)
	require.Greater(t, identity.JoinTime, removalTime)
}
