// Package storetest opens stores for tests.
package storetest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/controller/quorum"
	"cirrus.example/cirrus/internal/controller/store"
)

// Open returns an empty store on a real single-member etcd, which stops with the test.
func Open(t testing.TB) *store.Store {
	server, err := quorum.StartStandalone(t.Context(), t.TempDir(), "test")
	require.NoError(t, err)
	t.Cleanup(server.Close)
	opened, err := store.Open(t.Context(), server.Client, server.IsLeader)
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	return opened
}

type writableTable[T store.Record] interface {
	Put(txn *store.Transaction, key string, record T)
}

// Put writes one record and returns its store revision.
func Put[T store.Record](t testing.TB, s *store.Store, table writableTable[T], key string, record T) int64 {
	txn := s.Begin()
	table.Put(txn, key, record)
	revision, err := txn.Commit(t.Context())
	require.NoError(t, err)
	return revision
}
