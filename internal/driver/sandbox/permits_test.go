//go:build linux

package sandbox

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/syscallvm"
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

func TestRestoreHoldsPermitUntilFirstConnection(t *testing.T) {
	sandbox, releaseCount := acquireSandbox(t, startPool(t)), 0
	defer sandbox.Discard()
	sandbox.releasePermit = func() { releaseCount++ }
	require.NoError(t, sandbox.channel.Send(syscallvm.NewProgram())) // replies as a restore does
	require.NoError(t, sandbox.WaitRestored(time.Minute))
	require.Zero(t, releaseCount)
	for range 2 {
		if socket, err := sandbox.Connect(netip.MustParseAddrPort("127.0.0.1:8080")); err == nil {
			require.NoError(t, unix.Close(socket))
		}
		require.Equal(t, 1, releaseCount)
	}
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

func TestSmallRestorePassesALargeOneOnlyWithinItsSlack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		permits, order := newPermits(1, time.Hour), make(chan string, 3)
		enqueueRestore := func(name string, loadBytes int64) {
			go func() {
				defer permits.acquireForLoad(loadBytes)()
				order <- name
			}()
			time.Sleep(maxPermitSlack * 2 / 3)
		}
		release := permits.acquire()
		enqueueRestore("large", 1<<30)
		enqueueRestore("small", 1<<20)
		enqueueRestore("small and late", 1<<20)
		release()
		require.Equal(t, []string{"small", "large", "small and late"}, []string{<-order, <-order, <-order})
	})
}
