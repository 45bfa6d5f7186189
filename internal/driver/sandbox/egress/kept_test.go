//go:build linux

package egress

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedRestoreCannotTakeAConnectionOfTheNextAttempt(t *testing.T) {
	kept := &KeptConnections{connections: map[flow]*keptConnection{{}: {}}}
	failed, next := &assignment{}, &assignment{}
	kept.setOwner(failed)
	require.True(t, kept.Reclaim())
	require.Nil(t, kept.takeConnection(failed, flow{}))
	kept.setOwner(next)
	require.Nil(t, kept.takeConnection(failed, flow{}))
	require.NotNil(t, kept.takeConnection(next, flow{}))
	require.False(t, kept.Reclaim())
}
