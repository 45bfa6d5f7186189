package certificates

import (
	"context"
	"crypto"
	"crypto/tls"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// signingWaitTimeout is the default header timeout, after which a signature would be of no use.
const signingWaitTimeout = 10 * time.Second

// signingLimiter bounds the concurrent signatures with keys that projects supply, and whose cost
// they therefore choose. The rest of the CPUs stay free for the event loops.
type signingLimiter struct {
	slotCount int64
	total     *semaphore.Weighted
	// byProject holds a *semaphore.Weighted that limits each project's part of the FIFO queue of total.
	byProject sync.Map
}

func newSigningLimiter(slotCount int) *signingLimiter {
	return &signingLimiter{slotCount: int64(slotCount), total: semaphore.NewWeighted(int64(slotCount))}
}

// limitCertificate returns a copy of certificate whose signatures wait for a slot.
func (l *signingLimiter) limitCertificate(certificate *tls.Certificate, project string) *tls.Certificate {
	projectSlots, _ := l.byProject.LoadOrStore(project, semaphore.NewWeighted(l.slotCount))
	limited := *certificate
	limited.PrivateKey = limitedSigner{certificate.PrivateKey.(crypto.Signer), [...]*semaphore.Weighted{projectSlots.(*semaphore.Weighted), l.total}}
	return &limited
}

type limitedSigner struct {
	crypto.Signer
	semaphores [2]*semaphore.Weighted // in the order of acquisition
}

func (s limitedSigner) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), signingWaitTimeout)
	defer cancel()
	for _, slots := range s.semaphores {
		if err := slots.Acquire(ctx, 1); err != nil {
			return nil, fmt.Errorf("wait %v for a signing slot: %w", signingWaitTimeout, err)
		}
		defer slots.Release(1)
	}
	return s.Signer.Sign(random, digest, options)
}
