package forwarder

import (
	"net/netip"
	"time"
)

// A server with a fixed number of threads, each of which serves one connection to its end, cannot serve a
// new connection while kept ones occupy them. So a new connection is checked until its first input arrives.
//
// Nothing proves that a request waits for another reason: a TCP proxy in the instance reads it at once, and a
// busy thread may be beside idle ones. So after starvationTimeout the earlier connections are retired, which
// costs their clients a dial. Evidence only decides whether the limit is lowered, which spares later requests the wait.
const (
	minStarvationInterval = 10 * time.Millisecond
	starvationTimeout     = 250 * time.Millisecond
	// maxUnblockingDelay is how soon after the close of a retired connection an input counts as its effect.
	maxUnblockingDelay = 50 * time.Millisecond
)

// startStarvationTimer follows the dial.
func (c *appConn) startStarvationTimer(openCount int32) {
	interval := minStarvationInterval
	if openCount <= c.pool.endpoint.maxKeptCount.Load() { // The app has served that many, so it is more likely just slow.
		interval = c.pool.worker.starvationTimeout
	}
	c.pool.worker.loop.StartTimer(&c.timer, interval, c)
}

func (c *appConn) checkForStarvation() {
	worker, endpoint := c.pool.worker, c.pool.endpoint
	waitTime := worker.loop.Now() - c.dialTime
	if endpoint.keptCount.Load() > 0 && c.conn.HasSent() {
		endpoint.lowerLimitIfIgnored(c.localAddress)
	}
	interval := waitTime
	switch {
	case waitTime < worker.starvationTimeout:
		interval = min(interval, worker.starvationTimeout-waitTime)
	case c.isOverdue: // The app's queue may serve later connections first.
		endpoint.retireConnections(endpoint.dialCount.Load())
	default:
		c.isOverdue = true
		endpoint.retireConnections(c.dialNumber - 1)
	}
	worker.loop.StartTimer(&c.timer, interval, c)
}

// endStarvationCheck follows the input of a connection that has an exchange.
func (c *appConn) endStarvationCheck() {
	loop, endpoint := c.pool.worker.loop, c.pool.endpoint
	loop.StopTimer(&c.timer)
	if c.isOverdue && loop.Now()-time.Duration(endpoint.lastRetirementTime.Load()) < maxUnblockingDelay {
		endpoint.lowerLimitTemporarily(endpoint.openCount.Load())
	}
	c.isOverdue = false
}

// isRetired reports whether the connection may not be reused, because a request may be waiting for its close.
func (c *appConn) isRetired() bool { return c.dialNumber <= c.pool.endpoint.retiredCount.Load() }

// retireConnections retires the connections up to maxDialNumber, including those that have an exchange.
func (e *Endpoint) retireConnections(maxDialNumber int64) {
	for previous := e.retiredCount.Load(); previous < maxDialNumber; previous = e.retiredCount.Load() {
		if e.retiredCount.CompareAndSwap(previous, maxDialNumber) {
			e.postToPools(nil, (*idlePool).releaseRetiredConnections)
		}
	}
}

// lowerLimitIfIgnored lowers the limit if the app sleeps while the request of client is unread.
func (e *Endpoint) lowerLimitIfIgnored(client netip.AddrPort) {
	isUnread := func() bool {
		unreadBytes, err := e.instance.CountUnreadBytes(client)
		return unreadBytes > 0 || err != nil
	}
	if isUnread() && e.isCheckingStarvation.CompareAndSwap(false, true) {
		go func() { // IsBusy reads the state of every thread.
			defer e.isCheckingStarvation.Store(false)
			if !e.instance.IsBusy() && isUnread() && e.keptCount.Load() > 0 {
				e.lowerLimitTemporarily(e.openCount.Load())
			}
		}()
	}
}
