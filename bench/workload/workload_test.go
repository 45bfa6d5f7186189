package workload

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShippedWorkloadsAreValid(t *testing.T) {
	paths, err := filepath.Glob("../workloads/*.json")
	require.NoError(t, err)
	overloadPaths, err := filepath.Glob("../workloads/overload/*.json")
	require.NoError(t, err)
	paths = append(paths, overloadPaths...)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		_, err := Load(path)
		require.NoError(t, err)
	}
}

func TestScheduleIsReproducibleAndFollowsItsDistributions(t *testing.T) {
	workload, err := Load("../workloads/standard.json")
	require.NoError(t, err)
	schedule := slices.Collect(workload.GenerateSchedule())
	require.True(t, slices.Equal(schedule, slices.Collect(workload.GenerateSchedule())))
	require.True(t, slices.IsSortedFunc(schedule, func(a, b Operation) int { return int(a.Offset - b.Offset) }))

	requests := &workload.Traffic[0]
	total, countByService := 0.0, map[int]float64{}
	for _, operation := range schedule {
		if operation.Traffic == requests {
			total++
			countByService[operation.ServiceIndex]++
		}
	}
	require.InEpsilon(t, requests.Arrival.Rate*workload.GetEnd().Seconds(), total, 0.02)
	require.InEpsilon(t, 10, countByService[0]/countByService[9], 0.1)
}
