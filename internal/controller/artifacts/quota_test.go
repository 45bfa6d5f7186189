package artifacts

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
)

func TestControllersThatShareABucketShareTheQuota(t *testing.T) {
	s := storetest.Open(t)
	storetest.Put(t, s, s.Projects, "acme", &controllerv1.ProjectRecord{Name: "acme", Quota: &cirrusv1.Quota{MaxStorageBytes: new(int64(250))}})
	repositories := map[string]*Repository{}
	for index := range 8 {
		key := store.FormatArtifactKey("acme", fmt.Sprint(index))
		storetest.Put(t, s, s.Artifacts, key, &controllerv1.ArtifactRecord{StorageId: key})
		repositories[key] = New(Config{Store: s, Identity: &pki.Identity{}})
	}
	var successCount atomic.Int64
	var group sync.WaitGroup
	for key, repository := range repositories {
		group.Go(func() {
			if repository.markDurable(t.Context(), key, nil, &controllerv1.ArtifactRecord{StorageId: key, Durable: true, SizeBytes: 100, InBucket: true}) == nil {
				successCount.Add(1)
			}
		})
	}
	group.Wait()
	require.EqualValues(t, 2, successCount.Load())
}
