package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/quorum"
	"cirrus.example/cirrus/internal/controller/store"
)

func TestRecordOfFirstReleaseIsReadAndGetsChecksum(t *testing.T) {
	t.Parallel()
	server, err := quorum.StartStandalone(t.Context(), t.TempDir(), "test")
	require.NoError(t, err)
	defer server.Close()
	writeValue := func(value []byte) {
		_, err := server.Client.Put(t.Context(), "specs/web/1", string(value))
		require.NoError(t, err)
	}
	bareValue, err := proto.Marshal(&controllerv1.RevisionSpec{ArtifactDigest: "digest"})
	require.NoError(t, err)
	writeValue(bareValue)
	s, err := store.Open(t.Context(), server.Client, server.IsLeader)
	require.NoError(t, err)
	defer s.Close()
	for range 2 {
		spec, err := s.Specs.Read(t.Context(), "web/1")
		require.NoError(t, err)
		require.Equal(t, "digest", spec.ArtifactDigest)
		require.NoError(t, s.AddMissingChecksums(t.Context()))
	}

	response, err := server.Client.Get(t.Context(), "specs/web/1")
	require.NoError(t, err)
	value := response.Kvs[0].Value
	value[len(value)-1] ^= 1
	writeValue(value)
	_, err = s.Specs.Read(t.Context(), "web/1")
	require.ErrorIs(t, err, store.ErrCorrupt)
	require.ErrorIs(t, s.WaitForCorruption(t.Context()), store.ErrCorrupt)
}
