package certificates

import (
	"crypto"
	"crypto/tls"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type slowSigner struct{ crypto.Signer }

func (slowSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	time.Sleep(time.Second)
	return nil, nil
}

func TestFloodOfSignaturesIsBoundedAndSparesOtherProjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount = 2
		limiter := newSigningLimiter(slotCount)
		signForProject := func(project string) error {
			_, err := limiter.limitCertificate(&tls.Certificate{PrivateKey: slowSigner{}}, project).PrivateKey.(crypto.Signer).Sign(nil, nil, nil)
			return err
		}
		var flood sync.WaitGroup
		var signedCount atomic.Int64
		for range 1000 {
			flood.Go(func() {
				if signForProject("flooded") == nil {
					signedCount.Add(1)
				}
			})
		}
		synctest.Wait()
		startTime := time.Now()
		require.NoError(t, signForProject("other"))
		require.Equal(t, 2*time.Second, time.Since(startTime))
		flood.Wait()
		require.InDelta(t, slotCount*signingWaitTimeout.Seconds(), signedCount.Load(), slotCount)
	})
}
