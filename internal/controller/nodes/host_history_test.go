package nodes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/controller/placement"
	"cirrus.example/cirrus/internal/membership"
)

func TestHistoryDelaysReplacementAndFailback(t *testing.T) {
	var history hostHistory
	now := time.Unix(0, 0)
	for index, step := range []struct {
		elapsed           time.Duration
		record            membership.Record
		expectedCondition placement.Condition
		expectedMayReturn bool
	}{
		{0, membership.Record{State: membership.Active}, placement.Available, false},
		{0, membership.Record{State: membership.Active, Phase: membership.Stopping}, placement.Draining, true},
		{0, membership.Record{State: membership.Dead, Phase: membership.Stopped}, placement.Dead, true},
		{0, membership.Record{State: membership.Active}, placement.Available, false},
		{0, membership.Record{State: membership.Fenced}, placement.Fenced, true},
		{replaceDelay, membership.Record{State: membership.Dead}, placement.Dead, false},
		{0, membership.Record{State: membership.Active}, placement.Recovering, false},
		{rebalanceDelay, membership.Record{State: membership.Active}, placement.Available, false},
		{0, membership.Record{State: membership.Active, DrainRequested: true}, placement.Draining, false},
	} {
		now = now.Add(step.elapsed)
		expected := placement.Host{Condition: step.expectedCondition, MayReturn: step.expectedMayReturn}
		require.Equal(t, expected, history.describeHost(step.record, now), "step %d", index)
	}
}
