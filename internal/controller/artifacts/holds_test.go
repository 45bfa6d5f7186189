package artifacts

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
	"cirrus.example/cirrus/internal/controller/catalog"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/test/harness"
)

var unreferencedKey = store.FormatArtifactKey("project", "digest")

// newRepositories returns those of two controllers, whose store has one artifact. Each pass of the collector finds a mark expired.
func newRepositories(t *testing.T) (s *store.Store, leader, follower *Repository) {
	s = storetest.Open(t)
	storetest.Put(t, s, s.Artifacts, unreferencedKey, &controllerv1.ArtifactRecord{Durable: true})
	config := Config{Identity: pkitest.NewIssuer(t)(pki.RoleController, "controller"), Store: s, Catalog: catalog.New(s)}
	leader = New(config)
	config.GarbageRetention = 10 * time.Millisecond
	return s, leader, New(config)
}

func TestHoldOfAnotherControllerKeepsAnArtifact(t *testing.T) {
	s, leader, follower := newRepositories(t)
	release := follower.holdArtifact(t.Context(), unreferencedKey)
	for range 3 {
		require.NoError(t, leader.collectRecords(t.Context()))
		harness.WaitUntil(t, "the mark is cleared", func() bool { return s.Artifacts.Get(unreferencedKey).GetUnreferencedSinceUnixMillis() == 0 })
		require.NotNil(t, s.Artifacts.Get(unreferencedKey))
	}
	release()
	harness.WaitUntil(t, "the artifact is collected", func() bool {
		return leader.collectRecords(t.Context()) == nil && s.Artifacts.Get(unreferencedKey) == nil
	})
}

func TestDeployDoesNotCommitCollectedArtifact(t *testing.T) {
	s, leader, follower := newRepositories(t)
	for range 2 { // The first pass marks the artifact, and the second deletes it.
		txn := s.Begin()
		require.NoError(t, follower.AddReference(txn, "project", "digest"))
		s.Specs.Put(txn, store.FormatSpecKey("web", 1), &controllerv1.RevisionSpec{})
		require.NoError(t, leader.collectRecords(t.Context()))
		_, err := txn.Commit(t.Context())
		require.ErrorIs(t, err, store.ErrConflict)
	}
	require.ErrorIs(t, follower.AddReference(s.Begin(), "project", "digest"), store.ErrConflict)
}
