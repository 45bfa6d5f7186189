package forwarder

import "time"

// A server with a fixed number of threads, each of which serves one connection to its end, cannot serve a
// new connection while kept ones occupy them. So a new connection is checked until its first input arrives.
const (
	minStarvationInterval = 10 * time.Millisecond
	maxStarvationInterval = 250 * time.Millisecond
	// starvationTimeout replaces the evidence that a busy app, or one behind a TCP proxy of its own, does not give.
	starvationTimeout = time.Second
)

// startStarvationTimer follows the dial.
func (c *appConn) startStarvationTimer(openCount int32) {
	interval := minStarvationInterval
	if openCount <= c.pool.endpoint.maxKeptCount.Load() { // The app has served that many, so it is more likely just slow.
		interval = maxStarvationInterval
	}
	c.pool.worker.loop.StartTimer(&c.timer, interval, c)
}

// checkForStarvation lowers the app's connection limit if kept connections seem to keep it from serving this one.
func (c *appConn) checkForStarvation() {
	loop, endpoint := c.pool.worker.loop, c.pool.endpoint
	waitTime, client := loop.Now()-c.dialTime, c.localAddress
	isUnread := func() bool {
		unreadBytes, err := endpoint.instance.CountUnreadBytes(client)
		return unreadBytes > 0 || err != nil
	}
	isOverdue, maxKeptCount := waitTime >= starvationTimeout, endpoint.maxKeptCount.Load()
	switch {
	case endpoint.keptCount.Load() == 0 || !c.conn.HasSent():
	case isOverdue && maxKeptCount <= 1:
		endpoint.lowerLimitTemporarily(endpoint.openCount.Load())
	case !isUnread():
		if maxKeptCount > 1 {
			return
		}
	case isOverdue && endpoint.openCount.Load() > maxKeptCount:
		endpoint.lowerLimitTemporarily(endpoint.openCount.Load())
	case endpoint.isCheckingStarvation.CompareAndSwap(false, true):
		go func() { // IsBusy reads the state of every thread.
			defer endpoint.isCheckingStarvation.Store(false)
			if !endpoint.instance.IsBusy() && isUnread() {
				endpoint.lowerLimitTemporarily(endpoint.openCount.Load())
			}
		}()
	}
	interval := maxStarvationInterval
	if isOverdue {
		interval = starvationTimeout
	}
	loop.StartTimer(&c.timer, min(waitTime, interval), c)
}
