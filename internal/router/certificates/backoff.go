package certificates

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"
)

const (
	// failureBackoff keeps handshakes for a domain that cannot be validated from
	// using up the account's rate limit, which all tenants share.
	failureBackoff = 5 * time.Minute
	// failurePrefix and a domain name form the storage key of the time of its latest failed order.
	failurePrefix = "failures/"
)

// recordFailure starts the back-off on all routers. It runs under the domain's lock.
func (c *acmeClient) recordFailure(ctx context.Context, name string) {
	c.startBackoff(name, failureBackoff)
	if err := c.config.Storage.Store(context.WithoutCancel(ctx), failurePrefix+name, time.Now().AppendFormat(nil, time.RFC3339Nano)); err != nil {
		slog.Warn("cannot tell other routers of a failed certificate order", "domain", name, "error", err)
	}
}

// checkBackoff returns an error if no order for name is allowed yet. It runs under the domain's lock.
func (c *acmeClient) checkBackoff(ctx context.Context, name string) error {
	if _, hasFailed := c.failures.Load(name); hasFailed {
		return newBackoffError(name)
	}
	text, err := c.config.Storage.Load(ctx, failurePrefix+name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	failureTime, _ := time.Parse(time.RFC3339Nano, string(text)) // zero on an error, and so long past
	// The other router's clock may be ahead.
	if age := time.Since(failureTime).Abs(); age < failureBackoff {
		c.startBackoff(name, failureBackoff-age)
		return newBackoffError(name)
	}
	return nil
}

func (c *acmeClient) startBackoff(name string, duration time.Duration) {
	c.failures.Store(name, struct{}{})
	time.AfterFunc(duration, func() { c.failures.Delete(name) })
}

func newBackoffError(name string) error {
	return fmt.Errorf("issuance for %q failed less than %v ago", name, failureBackoff)
}
