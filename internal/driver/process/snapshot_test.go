//go:build linux

package process

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyHistoryKeepsTheResultsOfWakes(t *testing.T) {
	var previous, renewed snapshot
	previous.hasUnansweredTimer.Store(true)
	previous.lastLoadBytes.Store(1)
	renewed.CopyHistory(&previous)
	require.Equal(t, &previous, &renewed)
}
