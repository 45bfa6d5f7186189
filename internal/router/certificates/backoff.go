package certificates

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"
)

// Let's Encrypt allows a name 5 failed validations an hour, and pauses it after 1,152 consecutive
// ones, of which it forgives one a day. It allows the account, which all tenants share, 100 orders an hour.
const (
	// The back-off of a name doubles from minBackoff, which gives 4 failures in the first hour.
	minBackoff = 5 * time.Minute
	maxBackoff = 24 * time.Hour
	// failurePrefix and a domain name form the storage key of its failureRecord.
	failurePrefix = "failures/"

	// A project may have projectOrderBurst first orders that are pending or have failed, and one more each projectOrderInterval.
	projectOrderBurst    = 50
	projectOrderInterval = 6 * time.Minute
	projectRetryDelay    = time.Minute
	// projectPrefix and a project name form the storage key of the time at which it regains its whole burst.
	projectPrefix = "project-orders/"
)

type failureRecord struct {
	Time             time.Time `json:"time"`
	ConsecutiveCount int       `json:"consecutive_count"`
	// StoreRevision is that of the domain. Adding the domain again raises it, which resets ConsecutiveCount.
	StoreRevision int64 `json:"store_revision"`
}

func (r failureRecord) computeBackoff() time.Duration {
	const maxExponent = 10
	return min(minBackoff<<min(max(r.ConsecutiveCount-1, 0), maxExponent), maxBackoff)
}

// loadJSON leaves value unchanged if key is absent, or has the plain time that an earlier release stored.
func (c *acmeClient) loadJSON(ctx context.Context, key string, value any) error {
	encoded, err := c.config.Storage.Load(ctx, key)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	_ = json.Unmarshal(encoded, value)
	return err
}

func (c *acmeClient) storeJSON(ctx context.Context, key string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return c.config.Storage.Store(ctx, key, encoded)
}

func (c *acmeClient) loadFailure(ctx context.Context, name string) (record failureRecord, err error) {
	err = c.loadJSON(ctx, failurePrefix+name, &record)
	if domain := c.table.GetDomain(name); domain != nil && domain.StoreRevision > record.StoreRevision {
		record.ConsecutiveCount, record.StoreRevision = 0, domain.StoreRevision
	}
	return record, err
}

// beginOrder returns an error if no order for name is allowed yet. It runs under the domain's lock.
func (c *acmeClient) beginOrder(ctx context.Context, name string, isRenewal bool) error {
	if _, hasFailed := c.failures.Load(name); hasFailed {
		return newBackoffError(name)
	}
	record, err := c.loadFailure(ctx, name)
	if err != nil {
		return err
	}
	// The other router's clock may be ahead.
	if remaining := record.computeBackoff() - time.Since(record.Time).Abs(); remaining > 0 {
		c.startLocalBackoff(name, min(remaining, minBackoff)) // The domain may be added again meanwhile.
		return newBackoffError(name)
	}
	if !isRenewal {
		if err = c.chargeProject(ctx, name, projectOrderInterval); err != nil {
			c.startLocalBackoff(name, projectRetryDelay)
		}
	}
	return err
}

// recordFailure starts the back-off on all routers. It runs under the domain's lock.
func (c *acmeClient) recordFailure(ctx context.Context, name string) {
	c.startLocalBackoff(name, minBackoff)
	record, err := c.loadFailure(ctx, name)
	record.Time = time.Now()
	record.ConsecutiveCount++
	slog.Warn("a certificate order has failed", "domain", name, "backoff", record.computeBackoff())
	if err := errors.Join(err, c.storeJSON(ctx, failurePrefix+name, record)); err != nil {
		slog.Warn("cannot tell other routers of a failed certificate order", "domain", name, "error", err)
	}
}

func (c *acmeClient) recordSuccess(ctx context.Context, name string, isRenewal bool) {
	slog.Info("obtained a certificate", "domain", name)
	c.failedRenewals.Delete(name)
	err := c.config.Storage.Delete(ctx, failurePrefix+name)
	if !isRenewal {
		err = errors.Join(err, c.chargeProject(ctx, name, -projectOrderInterval))
	}
	if err != nil {
		slog.Warn("cannot reset the back-off of a domain", "domain", name, "error", err)
	}
}

// chargeProject adds cost, which is negative for a refund, to the budget of the domain's project.
// Routers that charge one project at the same moment can miss each other's charge.
func (c *acmeClient) chargeProject(ctx context.Context, name string, cost time.Duration) error {
	domain := c.table.GetDomain(name)
	if domain == nil {
		return c.checkCustomDomain(ctx, name)
	}
	c.projectMutex.Lock()
	defer c.projectMutex.Unlock()
	key, refillTime := projectPrefix+domain.GetProject(), time.Now()
	if err := c.loadJSON(ctx, key, &refillTime); err != nil {
		return err
	}
	debt := max(time.Until(refillTime), 0) + cost
	if cost > 0 && debt > projectOrderBurst*projectOrderInterval {
		return fmt.Errorf("project %q has %d pending or failed certificate orders", domain.GetProject(), projectOrderBurst)
	}
	return c.storeJSON(ctx, key, time.Now().Add(debt))
}

// startLocalBackoff spares the handshakes for name the cluster's lock.
func (c *acmeClient) startLocalBackoff(name string, duration time.Duration) {
	c.failures.Store(name, struct{}{})
	time.AfterFunc(duration, func() { c.failures.Delete(name) })
	var expiry time.Time
	for _, cached := range c.cache.AllMatchingCertificates(name) {
		if cached.Leaf.NotAfter.After(expiry) {
			expiry = cached.Leaf.NotAfter
		}
	}
	if !expiry.IsZero() {
		c.failedRenewals.Store(name, expiry)
	}
}

// ListFailedRenewals returns, by domain name, the expiry of each ACME certificate whose renewal has failed.
// Any other may expire without harm, since a handshake renews it.
func (s *Store) ListFailedRenewals() map[string]time.Time {
	expiries := map[string]time.Time{}
	if s.acme != nil {
		for name, expiry := range s.acme.failedRenewals.Range {
			if s.table.GetDomain(name.(string)) != nil {
				expiries[name.(string)] = expiry.(time.Time)
			}
		}
	}
	return expiries
}

func newBackoffError(name string) error {
	return fmt.Errorf("orders for %q are in a back-off after a failure", name)
}
