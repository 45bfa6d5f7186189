package forwarder

import (
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
)

// Kept connections give an app two reasons to close a connection with a request unread: its keep-alive timeout,
// and its connection limit. So once an instance has had a kept connection, exchange.early stays as a copy of
// each request until the app is seen to have read from it. The router gets no credit for the body until then,
// so the session's flow control bounds the copy.
const (
	// proofTimeout bounds the wait for an app that has ended a connection to close its descriptor.
	proofTimeout = 2 * time.Second
	// maxResendCount bounds the further connections for one request. Their delays add up to about a second.
	maxResendCount = 10

	// No event reports that the app has read. A copy with a body of minPolledBodySize, well below
	// a stream's window, is polled for that, and a smaller one lasts until the response.
	minPolledBodySize   = 16 << 10
	minReadPollInterval = time.Millisecond
	maxReadPollInterval = 250 * time.Millisecond
)

// resendState is the part of an exchange that sends its request again.
type resendState struct {
	readPollTimer    reactor.Timer
	readPollInterval time.Duration
	requestOffset    int64 // of the head in the connection
	resendCount      uint8
	// wasSent means that an earlier connection has carried a part of the request, so no other instance may get it.
	wasSent bool
}

// startReadWatch reports whether a request on the established connection can be proven unread.
func (c *appConn) startReadWatch() (isWatched bool) {
	if c.readWatch == nil && c.pool.worker.hasReadProof {
		c.readWatch, _ = c.pool.endpoint.instance.WatchReads(c.localAddress) // fails if the app's socket does not exist
	}
	return c.readWatch != nil
}

func (c *appConn) hasTCPState(state uint8) bool {
	info, err := unix.GetsockoptTCPInfo(c.conn.FD(), unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.State == state
}

// copyRequest precedes the first write of a request. It reports whether the app has already closed the connection.
func (e *exchange) copyRequest(head *session.RequestHead) (isClosedByApp bool) {
	c := e.connection
	e.holdHead(head)
	e.requestOffset, e.readPollInterval = c.conn.CountWrittenBytes(), minReadPollInterval
	e.startReadPoll()
	isWatched := c.readWatch != nil || c.hasTCPState(unix.BPF_TCP_ESTABLISHED) && c.startReadWatch()
	return !isWatched && c.hasTCPState(unix.BPF_TCP_CLOSE_WAIT)
}

func (e *exchange) startReadPoll() {
	if e.early != nil && e.early.body.Len() >= minPolledBodySize && !e.readPollTimer.IsActive() {
		e.router.loop.StartTimer(&e.readPollTimer, e.readPollInterval, reactor.TimerFunc(e.pollReads))
	}
}

func (e *exchange) pollReads() {
	if watch := e.connection.readWatch; watch == nil || watch.HasReadBeyond(e.requestOffset) {
		e.discardCopy()
		return
	}
	e.readPollInterval = min(2*e.readPollInterval, maxReadPollInterval)
	e.startReadPoll()
}

// discardCopy ends the time in which the request can be sent again.
func (e *exchange) discardCopy() {
	if e.early == nil {
		return
	}
	e.discardEarlyRequest()
	if e.connection.conn.Buffered() == 0 {
		e.connection.consumeSentBytes()
	}
}

func (e *exchange) discardEarlyRequest() {
	if e.early != nil {
		e.router.loop.StopTimer(&e.readPollTimer)
		e.early.body.Reset()
		e.early = nil
	}
}

func (e *exchange) mayNeedResend() bool {
	return e.endpoint.maxKeptCount.Load() > 0 && e.resendCount < maxResendCount
}

// canResend reports whether resendIfUnread may handle the failure of the exchange's connection.
func (e *exchange) canResend() bool {
	return e.early != nil && e.mayNeedResend() && (e.connection.readWatch != nil || !e.connection.conn.HasSent())
}

// resendIfUnread sends the request on a new connection to the same instance, if
// the kernel has accepted none of it or proves that no process has read any of it.
func (e *exchange) resendIfUnread(cause error) {
	failed, offset, delay := e.connection, e.requestOffset, time.Millisecond<<e.resendCount
	watch, hasSent, loss := failed.readWatch, failed.conn.HasSent(), failed.describeLoss()
	e.state, e.wasSent, failed.readWatch = stateWaiting, e.wasSent || hasSent, nil
	e.router.loop.StopTimer(&e.readPollTimer)
	failed.reset()
	go func() {
		isUnread := !hasSent || watch.ProveUnread(offset, proofTimeout)
		if watch != nil {
			watch.Close()
		}
		if !isUnread {
			e.postToLoop(func() { e.failConnection(cause, loss) })
			return
		}
		if !loss.isReused {
			if endpoint := failed.pool.endpoint; endpoint.keptCount.Load() > 0 {
				endpoint.lowerLimitTemporarily(loss.openCount)
			}
			time.Sleep(delay) // The app needs time to see the close of idle connections.
		}
		e.postToLoop(func() {
			e.resendCount++
			e.router.resendCount.Add(1)
			e.closeCrashWatch()
			e.connectAndSend(&e.early.head)
		})
	}()
}

// connectionLoss describes a connection that the app has ended during an exchange.
type connectionLoss struct {
	isReused bool
	// mayBeRefusal means that the connection was new and unanswered, beside kept ones.
	mayBeRefusal bool
	openCount    int32
}

func (c *appConn) describeLoss() connectionLoss {
	endpoint := c.pool.endpoint
	return connectionLoss{
		isReused:     c.isKept,
		mayBeRefusal: !c.isKept && !c.exchange.hasResponse && endpoint.keptCount.Load() > 0,
		openCount:    endpoint.openCount.Load(),
	}
}

// recordFailedRequest keeps further requests from failing in the same way, if kept connections can be the cause.
func (e *Endpoint) recordFailedRequest(loss connectionLoss) {
	switch {
	case isSignaled(e.instance.Exited()):
	case loss.mayBeRefusal:
		if limit, isLowered := e.config.History.LowerLimitPermanently(loss.openCount); isLowered && e.config.OnLimitLowered != nil {
			go e.config.OnLimitLowered(limit)
		}
		e.postToPools(nil, (*idlePool).closeAboveBounds)
	case loss.isReused && e.config.History.DisableReuse() && e.config.OnReuseDisabled != nil:
		e.config.OnReuseDisabled()
	}
}
