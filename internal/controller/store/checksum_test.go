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
		_, err := server.Client.Put(t.Context(), "operations/web", string(value))
		require.NoError(t, err)
	}
	bareValue, err := proto.Marshal(&controllerv1.OperationLog{Operations: []*controllerv1.Operation{{Revision: 7}}})
	require.NoError(t, err)
	writeValue(bareValue)
	s, err := store.Open(t.Context(), server.Client, server.IsLeader)
	require.NoError(t, err)
	defer s.Close()
	for range 2 {
		log, err := s.Operations.Read(t.Context(), "web")
		require.NoError(t, err)
		require.EqualValues(t, 7, log.Operations[0].Revision)
		require.NoError(t, s.AddMissingChecksums(t.Context()))
	}

	response, err := server.Client.Get(t.Context(), "operations/web")
	require.NoError(t, err)
	value := response.Kvs[0].Value
	value[len(value)-1] ^= 1
	writeValue(value)
	_, err = s.Operations.Read(t.Context(), "web")
	require.ErrorIs(t, err, store.ErrCorrupt)
	require.ErrorIs(t, s.WaitForCorruption(t.Context()), store.ErrCorrupt)
}
