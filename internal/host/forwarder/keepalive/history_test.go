package keepalive

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyATemporaryLimitExpires(t *testing.T) {
	var history History
	require.EqualValues(t, math.MaxInt32, history.GetLimit(0))
	history.LowerLimitPermanently(20)
	history.LowerLimitPermanently(40)
	require.EqualValues(t, 10, history.GetLimit(0))
	history.LowerLimitTemporarily(1, 0)
	history.LowerLimitTemporarily(8, 0)
	require.EqualValues(t, 1, history.GetLimit(TemporaryLimitLifetime-1))
	require.EqualValues(t, 10, history.GetLimit(TemporaryLimitLifetime))
}
