package deploy

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/test/harness"
)

func TestRepeatedRequestWithRecordFromBeforeTheCommit(t *testing.T) {
	s := storetest.Open(t)
	d := New(Config{Store: s, Metrics: prometheus.NewRegistry()})
	for range 2 {
		a := &attempt{record: &clusterv1.ServiceRecord{Key: "web", Deleted: true}, txn: s.Begin()}
		revision, err := d.commitChange(t.Context(), a, &cirrusv1.DeployRequest{IdempotencyKey: "release-1"}, func(a *attempt) (uint64, error) {
			return appendRevision(a.record, &controllerv1.RevisionSpec{Settings: newDefaultSettings()}, ""), nil
		})
		require.NoError(t, err)
		require.EqualValues(t, 1, revision)
	}
}

// A push of the mirror's older record would acknowledge the change before a host has shifted its traffic.
func TestRepeatedRequestWaitsForTheMirror(t *testing.T) {
	s := storetest.Open(t)
	d := New(Config{Store: s, Metrics: prometheus.NewRegistry()})
	storetest.Put(t, s, s.Services, "web", &clusterv1.ServiceRecord{Key: "web"})
	commit := func(ctx context.Context) error {
		a := &attempt{record: s.Services.Get("web"), txn: s.Begin()}
		_, err := d.commitChange(ctx, a, &cirrusv1.RollbackRequest{IdempotencyKey: "rollback"}, func(*attempt) (uint64, error) { return 1, nil })
		return err
	}
	originalResult := make(chan error, 1)
	var repetitionError error
	s.View(func(int64) { // The mirror does not advance.
		go func() { originalResult <- commit(t.Context()) }()
		harness.WaitUntil(t, "the original request has committed", func() bool {
			log, _ := s.Operations.Read(t.Context(), "web")
			return log != nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		repetitionError = commit(ctx)
	})
	require.NoError(t, <-originalResult)
	require.Error(t, repetitionError)
	require.NoError(t, commit(t.Context()))
}
