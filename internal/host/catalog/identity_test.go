package catalog

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
)

func TestEventBeforeTheCreationOfAServiceHasNoIdentity(t *testing.T) {
	records, digest := New("host"), strings.Repeat("0", 64)
	records.Apply(&clusterclient.Update{
		Cluster: &clusterv1.ClusterRecord{ShardCount: 1},
		Shards:  []*clusterv1.ShardRecord{{}},
		Services: []*clusterv1.ServiceRecord{{Key: "web", ServiceId: 0x1f, Revisions: []*clusterv1.RevisionRecord{
			{Revision: 4, SnapshotKey: digest, ArtifactDigest: digest, CreateTimeUnixMillis: 1000},
			{Revision: 5, SnapshotKey: digest, ArtifactDigest: digest, CreateTimeUnixMillis: 2000},
		}}},
	})
	identity, isFound := records.FindIdentity("web", time.UnixMilli(1000))
	require.True(t, isFound)
	require.EqualValues(t, "1f_web", identity)
	_, isFound = records.FindIdentity("web", time.UnixMilli(999))
	require.False(t, isFound)
	_, isFound = records.FindIdentity("unknown", time.UnixMilli(1000))
	require.False(t, isFound)
}
