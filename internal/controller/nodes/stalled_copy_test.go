package nodes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/membership"
)

func TestHostIsStalledOnlyWhileNoCopyEnds(t *testing.T) {
	var history hostHistory
	now := time.Unix(1, 0)
	for index, step := range []struct {
		joiningCount int
		isStalled    bool
	}{{0, false}, {0, false}, {2, false}, {3, true}, {2, false}, {2, true}, {0, false}, {0, false}} {
		history.recordJoiningCount(step.joiningCount, now)
		now = now.Add(copyStallTimeout / 2)
		require.Equal(t, step.isStalled, history.describeHost(membership.Record{State: membership.Active}, now).IsStalled, "step %d", index)
	}
}
