//go:build linux

package sandbox

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPermitOfSlowOperationExpiresOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		permits, start := newPermits(1, time.Second), time.Now()
		releaseExpired := permits.acquire()
		release := permits.acquire()
		require.Equal(t, time.Second, time.Since(start))
		releaseExpired()
		require.Nil(t, permits.tryAcquireSpare())
		release()
	})
}

func TestSparePermitYieldsToWakes(t *testing.T) {
	permits := newPermits(2, time.Hour)
	releaseWake := permits.acquire()
	require.Nil(t, permits.tryAcquireSpare())
	releaseWake()
	releaseSpare := permits.tryAcquireSpare()
	require.NotNil(t, releaseSpare)
	permits.acquire()() // a refill leaves a permit for the next wake
	releaseSpare()
}
