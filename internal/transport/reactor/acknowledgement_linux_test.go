package reactor

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestAcknowledgementTimeoutNeedsAnUnansweredRetryAfterIt(t *testing.T) {
	monitor := acknowledgementMonitor{checkInterval: 10 * time.Second}
	retryCounts := []uint8{5, 6, 7, 7, 7, 8, 8, 8, 8, 8, 9, 9}
	for index, retryCount := range retryCounts {
		silenceMilliseconds := uint32(index+1) * 10_000
		info := unix.TCPInfo{Retransmits: retryCount, Last_ack_recv: silenceMilliseconds, Last_data_recv: silenceMilliseconds}
		require.Equal(t, index == len(retryCounts)-1, monitor.recordCheck(&info), "check %d", index)
	}
}

// The test simulates TCP_INFO under Linux's backoff, which doubles from TCP_RTO_MIN to TCP_RTO_MAX.
func TestLostClientWithPendingOutputIsDetectedInTime(t *testing.T) {
	const timeout, minRetryDelay, maxRetryDelay = 90 * time.Second, 200 * time.Millisecond, 2 * time.Minute
	for name, test := range map[string]struct {
		firstRetryDelay                                   time.Duration
		isWindowClosed, isSendBufferFull, canLimitBackoff bool
	}{
		"unacknowledged write": {minRetryDelay, false, false, true},
		"full send buffer":     {9 * time.Second, true, true, true},
		"closed window":        {maxRetryDelay, true, false, true},
		"before Linux 6.15":    {minRetryDelay, false, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			monitor := acknowledgementMonitor{conn: new(Conn), checkInterval: timeout / checksPerAcknowledgementTimeout}
			if test.isSendBufferFull {
				monitor.conn.output.Extend(1)
			}
			info := unix.TCPInfo{Unacked: 1, Snd_wnd: 1}
			retryCount := &info.Retransmits
			if test.isWindowClosed {
				info, retryCount = unix.TCPInfo{}, &info.Probes
			}
			var elapsed time.Duration
			retryDelay, nextRetryTime := test.firstRetryDelay, test.firstRetryDelay
			for !monitor.recordCheck(&info) {
				elapsed += monitor.checkInterval
				require.LessOrEqual(t, elapsed, 5*time.Minute)
				delayLimit := maxRetryDelay
				if test.canLimitBackoff && monitor.needsFrequentRetries(&info) {
					delayLimit = monitor.computeMaxRetryDelay()
				}
				for ; nextRetryTime <= elapsed; nextRetryTime += retryDelay {
					*retryCount++
					retryDelay = min(2*retryDelay, delayLimit)
				}
				info.Last_ack_recv = uint32(elapsed.Milliseconds())
				info.Last_data_recv = info.Last_ack_recv
			}
			var violation error
			if limit := timeout + monitor.checkInterval; elapsed > limit {
				violation = fmt.Errorf("detection took %v, expected at most %v", elapsed, limit)
			}
			require.GreaterOrEqual(t, elapsed, timeout)
			if test.canLimitBackoff && test.isWindowClosed == test.isSendBufferFull {
				require.NoError(t, violation)
			} else {
				knownbug.Expect(t, "pending output delays the detection of a lost client", violation)
			}
		})
	}
}

func TestBackoffOfAShrunkenWindowIsNotLimited(t *testing.T) {
	monitor := acknowledgementMonitor{conn: new(Conn), failedCheckCount: 2}
	require.False(t, monitor.needsFrequentRetries(&unix.TCPInfo{Unacked: 1}))
}

func TestBackoffIsLimitedOnlyWhileOutputIsBlocked(t *testing.T) {
	for name, isClosed := range map[string]bool{"drained": false, "closed": true} {
		t.Run(name, func(t *testing.T) {
			const outputSize = 32 << 20
			loop, handler := startLoops(t, 1)[0], newScriptedHandler()
			remote := adoptConnection(t, loop, handler, false)
			socket, err := unix.Dup(handler.conn.FD())
			require.NoError(t, err)
			defer unix.Close(socket)
			defaultLimit, err := unix.GetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
			if err != nil {
				t.Skipf("TCP_RTO_MAX_MS needs Linux 6.15: %v", err)
			}
			waitForLimit := func(expected int, task func()) {
				require.Eventually(t, func() bool {
					loop.Call(task)
					limit, _ := unix.GetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
					return limit == expected
				}, time.Minute, 10*time.Millisecond)
			}
			loop.Call(func() {
				handler.conn.SetAcknowledgementTimeout(90 * time.Second)
				handler.conn.Write(make([]byte, outputSize))
			})
			waitForLimit(9000, handler.conn.monitor.OnTimer)
			if isClosed {
				waitForLimit(defaultLimit, handler.conn.Abort)
				return
			}
			_, err = io.CopyN(io.Discard, remote, outputSize)
			require.NoError(t, err)
			waitForLimit(defaultLimit, handler.conn.monitor.OnTimer)
		})
	}
}
