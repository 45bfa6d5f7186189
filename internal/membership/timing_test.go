package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimingIsValidatedAgainstItself(t *testing.T) {
	timing := DefaultTiming()
	require.NoError(t, timing.Validate())
	timing.AdmissionLease = 2 * time.Second
	require.EqualError(t, timing.Validate(), "admission_lease 2s is below the minimum of 3s (3 x renew_interval)")
	require.Error(t, Timing{}.Validate())
}
