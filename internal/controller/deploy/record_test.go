package deploy

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/model/naming"
)

func TestLatestRevisionsAreRetainedAcrossARestore(t *testing.T) {
	const backupRevisionCount, maxLabelLength = 6, 63
	record, cluster := &clusterv1.ServiceRecord{}, &clusterv1.ClusterRecord{}
	var created, pruned []uint64
	for index := range 2 * retainedRevisionCount {
		if index == backupRevisionCount {
			cluster.RestoreTimeUnixMillis = time.Unix(1_800_000_000, 0).UnixMilli()
		}
		skipLostRevisions(record, cluster)
		created = append(created, appendRevision(record, &controllerv1.RevisionSpec{Settings: newDefaultSettings()}, ""))
		pruned = append(pruned, pruneRevisions(record)...)
		require.Len(t, record.Revisions, min(len(created), retainedRevisionCount))
	}
	require.Equal(t, []uint64{1, 2, 3, 4, 5, 6, 1_800_000_001, 1_800_000_002, 1_800_000_003, 1_800_000_004}, pruned)
	host := naming.FormatHost(strings.Repeat("a", naming.MaxNameLength), naming.Revision(record.LastRevision), "example.com")
	require.LessOrEqual(t, strings.Index(host, "."), maxLabelLength)
}
