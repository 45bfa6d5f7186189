//go:build linux

package process

import (
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox"
)

func readBootTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // fails only for an unknown clock
	return time.Duration(now.Nano())
}

// SetSurvivalDeadline implements driver.Driver.
func (d *Driver) SetSurvivalDeadline(bootTime time.Duration) error {
	bootTime = max(bootTime, 1) // zero would disarm the timer
	d.poolMutex.Lock()
	defer d.poolMutex.Unlock()
	d.survivalDeadline.Store(int64(bootTime))
	if d.pool.Load().SetSurvivalDeadline(bootTime) == nil {
		return nil
	}
	return d.replacePoolLocked()
}

func (d *Driver) hasSurvivalExpired() bool {
	deadline := time.Duration(d.survivalDeadline.Load())
	return deadline != 0 && readBootTime() >= deadline
}

// getPool returns a working pool, and replaces one whose sandboxes were all killed.
func (d *Driver) getPool() (*sandbox.Pool, error) {
	if d.pool.Load().HasFailed() {
		d.poolMutex.Lock()
		defer d.poolMutex.Unlock()
		if d.pool.Load().HasFailed() {
			if err := d.replacePoolLocked(); err != nil {
				return nil, err
			}
		}
	}
	if d.hasSurvivalExpired() {
		return nil, driver.ErrSurvivalExpired
	}
	return d.pool.Load(), nil
}

// replacePoolLocked closes the pool and, unless the deadline has passed, starts
// another, whose timer is armed before any instance can run in it.
func (d *Driver) replacePoolLocked() error {
	if d.isClosed {
		return sandbox.ErrPoolClosed
	}
	d.pool.Load().Close()
	if d.hasSurvivalExpired() {
		return nil
	}
	pool, err := sandbox.NewPool(d.poolConfig)
	if err != nil {
		return err
	}
	if err := pool.SetSurvivalDeadline(time.Duration(d.survivalDeadline.Load())); err != nil {
		pool.Close()
		return err
	}
	pool.SetReserve(d.reserveCount)
	d.pool.Store(pool)
	return nil
}
