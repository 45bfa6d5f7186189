package nodes

import (
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
)

func TestAtMostHalfOfHostsDrainForProblems(t *testing.T) {
	var records []*clusterv1.NodeRecord
	for _, name := range []string{"a", "b", "c", "d"} {
		records = append(records, &clusterv1.NodeRecord{Name: name, Role: clusterv1.NodeRole_NODE_ROLE_HOST, State: clusterv1.NodeState_NODE_STATE_ACTIVE})
	}
	for index, expectedCount := range []int{1, 2, 1, 0} {
		records[index].Problem = "the disk is unusable"
		drainedCount := 0
		for _, record := range records[:index+1] {
			record.DrainsForProblem = canDrainUnhealthyHost(record.Name, records)
			if record.DrainsForProblem {
				drainedCount++
			}
		}
		require.Equal(t, expectedCount, drainedCount, "%d unhealthy hosts", index+1)
	}
}
