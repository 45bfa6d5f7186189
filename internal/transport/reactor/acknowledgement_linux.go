package reactor

import (
	"time"

	"golang.org/x/sys/unix"
)

const checksPerAcknowledgementTimeout = 9

// SetAcknowledgementTimeout makes the connection fail with ETIMEDOUT once the peer's kernel has
// answered no retransmission or window probe for timeout, including a recent one. TCP keep-alive does not run while output
// is unacknowledged, and TCP_USER_TIMEOUT would also end a live peer that keeps its window closed.
// It must be called at most once, before the first Write.
func (c *Conn) SetAcknowledgementTimeout(timeout time.Duration) {
	c.monitor = &acknowledgementMonitor{conn: c, checkInterval: timeout / checksPerAcknowledgementTimeout}
}

// acknowledgementMonitor polls TCP_INFO while the kernel holds output of conn.
type acknowledgementMonitor struct {
	conn          *Conn
	timer         Timer
	checkInterval time.Duration
	// failedCheckCount counts the checks that have found an unanswered retry since the peer's last
	// segment. retryCountAtTimeout is the kernel's count of retries one check before the timeout.
	failedCheckCount, retryCountAtTimeout int16
	hasLateRetry                          bool  // the previous check found more than retryCountAtTimeout
	defaultMaxRetryDelay                  int32 // in milliseconds; zero unless limitBackoff has replaced it
}

// startTimer and stopTimer do nothing if m is nil.
func (m *acknowledgementMonitor) startTimer() {
	if m != nil && !m.timer.IsActive() {
		m.conn.loop.StartTimer(&m.timer, m.checkInterval, m)
	}
}

func (m *acknowledgementMonitor) stopTimer() {
	if m != nil {
		m.conn.loop.StopTimer(&m.timer)
		m.restoreBackoff() // The kernel discards the output of a closed socket whose backoff is at its limit.
	}
}

func (m *acknowledgementMonitor) OnTimer() {
	info, err := unix.GetsockoptTCPInfo(m.conn.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	switch {
	case err != nil || info.Unacked == 0 && info.Notsent_bytes == 0:
		m.failedCheckCount = 0
		m.restoreBackoff()
	case m.recordCheck(info):
		m.conn.recordError(unix.ETIMEDOUT)
		m.conn.queueRead()
	case m.needsFrequentRetries(info):
		m.limitBackoff()
		m.startTimer()
	default:
		m.restoreBackoff()
		m.startTimer()
	}
}

// needsFrequentRetries is false wherever it can be, because the kernel derives its own timeouts from the limit.
func (m *acknowledgementMonitor) needsFrequentRetries(info *unix.TCPInfo) bool {
	isSilent := m.failedCheckCount > 1
	if info.Unacked > 0 {
		return isSilent && info.Snd_wnd > 0 // A peer that has shrunk its window to zero gets only twice the limit.
	}
	return isSilent || m.conn.Buffered() > 0
}

// computeMaxRetryDelay puts a retry between any two checks.
func (m *acknowledgementMonitor) computeMaxRetryDelay() time.Duration {
	return m.checkInterval * 9 / 10
}

// limitBackoff does nothing before Linux 6.15, or if the limit is below the kernel's minimum of 1 s.
func (m *acknowledgementMonitor) limitBackoff() {
	if m.defaultMaxRetryDelay != 0 {
		return
	}
	milliseconds, err := unix.GetsockoptInt(m.conn.fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
	if err == nil && unix.SetsockoptInt(m.conn.fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(m.computeMaxRetryDelay().Milliseconds())) == nil {
		m.defaultMaxRetryDelay = int32(milliseconds)
	}
}

func (m *acknowledgementMonitor) restoreBackoff() {
	if m.defaultMaxRetryDelay != 0 {
		_ = unix.SetsockoptInt(m.conn.fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(m.defaultMaxRetryDelay)) // The value came from the kernel.
		m.defaultMaxRetryDelay = 0
	}
}

func (m *acknowledgementMonitor) recordCheck(info *unix.TCPInfo) (isTimedOut bool) {
	silenceMilliseconds := min(info.Last_ack_recv, info.Last_data_recv)
	// Any acknowledgement resets Probes, but only one for new data resets Retransmits.
	isUnanswered := info.Probes > 0 || info.Retransmits > 0 && info.Last_data_sent < silenceMilliseconds
	if !isUnanswered || time.Duration(silenceMilliseconds)*time.Millisecond < time.Duration(m.failedCheckCount)*m.checkInterval {
		m.failedCheckCount = 0
		return false
	}
	// Retries back off, so a peer that is reachable again may have had none to answer.
	retryCount := int16(info.Probes) + int16(info.Retransmits)
	m.failedCheckCount++
	if m.failedCheckCount < checksPerAcknowledgementTimeout {
		m.retryCountAtTimeout, m.hasLateRetry = retryCount, false
	}
	isTimedOut, m.hasLateRetry = m.hasLateRetry, retryCount > m.retryCountAtTimeout
	return isTimedOut
}
