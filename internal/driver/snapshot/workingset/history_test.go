package workingset

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPageStaysLongerAfterEachReturnToTheWorkingSet(t *testing.T) {
	history := NewPageHistory
	var lifetimes []int
	for range 5 {
		wakeCount := 0
		for ; history.IsInWorkingSet(); wakeCount++ {
			history = history.AddWake(false)
		}
		require.Equal(t, history, history.AddWake(false))
		lifetimes, history = append(lifetimes, wakeCount), history.AddWake(true)
	}
	require.Equal(t, []int{1, 4, 12, 20, 20}, lifetimes)
}
