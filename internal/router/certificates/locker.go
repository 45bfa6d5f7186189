package certificates

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
)

const (
	lockTTL          = 30 * time.Second
	lockPollInterval = 250 * time.Millisecond
)

// clusterLocker implements certmagic.Locker with expiring locks in the
// controllers. A lost lock costs at most a duplicate certificate.
type clusterLocker struct {
	client *clusterclient.Client
	held   sync.Map // lock name to *heldLock
}

type heldLock struct {
	owner       string
	stopRenewal context.CancelFunc
	renewal     sync.WaitGroup
}

func (l *clusterLocker) setLock(ctx context.Context, name, owner string, ttl time.Duration) (succeeded bool, err error) {
	response, err := invokeWithTimeout(ctx, l.client, clusterService.SetAcmeLock, &clusterv1.SetAcmeLockRequest{Name: name, Owner: owner, TtlNanos: ttl.Nanoseconds()})
	return response.GetSucceeded(), err
}

func (l *clusterLocker) Lock(ctx context.Context, name string) error {
	lock := &heldLock{owner: rand.Text()}
	for {
		succeeded, err := l.setLock(ctx, name, lock.owner, lockTTL)
		if err != nil {
			return fmt.Errorf("lock %s: %w", name, err)
		}
		if succeeded {
			break
		}
		if !waitForDelay(ctx, lockPollInterval) {
			return ctx.Err()
		}
	}
	ctx, lock.stopRenewal = context.WithCancel(context.WithoutCancel(ctx))
	lock.renewal.Go(func() {
		for waitForDelay(ctx, lockTTL/4) {
			_, _ = l.setLock(ctx, name, lock.owner, lockTTL) // the next renewal retries
		}
	})
	l.held.Store(name, lock)
	return nil
}

func (l *clusterLocker) Unlock(ctx context.Context, name string) error {
	value, isHeld := l.held.LoadAndDelete(name)
	if !isHeld {
		return fmt.Errorf("unlock %s: this router does not hold the lock", name)
	}
	lock := value.(*heldLock)
	lock.stopRenewal()
	lock.renewal.Wait()
	_, err := l.setLock(context.WithoutCancel(ctx), name, lock.owner, 0)
	return err
}

// waitForDelay returns false if ctx ends first.
func waitForDelay(ctx context.Context, delay time.Duration) bool {
	select {
	case <-time.After(delay):
		return true
	case <-ctx.Done():
		return false
	}
}
