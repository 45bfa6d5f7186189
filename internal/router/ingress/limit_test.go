package ingress

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestConnectionLimitReservesDescriptorsForSessions(t *testing.T) {
	counter, err := NewConnectionCounter(160, prometheus.NewRegistry())
	require.NoError(t, err)
	counter.descriptorLimit = 200
	for sessionCount, expectedCount := range map[int]int64{3: 160, 120: 70, 500: 50} {
		counter.ReserveDescriptors(sessionCount)
		counter.count.Store(0)
		for range counter.descriptorLimit {
			counter.tryAdd()
		}
		require.Equal(t, expectedCount, counter.GetCount(), "sessionCount %d", sessionCount)
	}
}
