package reactor

import (
	"fmt"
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
		firstRetryDelay time.Duration
		isWindowClosed  bool
	}{
		"unacknowledged write": {minRetryDelay, false},
		"closed window":        {maxRetryDelay, true},
	} {
		t.Run(name, func(t *testing.T) {
			monitor := acknowledgementMonitor{checkInterval: timeout / checksPerAcknowledgementTimeout}
			var info unix.TCPInfo
			retryCount := &info.Retransmits
			if test.isWindowClosed {
				retryCount = &info.Probes
			}
			var elapsed time.Duration
			retryDelay, nextRetryTime := test.firstRetryDelay, test.firstRetryDelay
			for !monitor.recordCheck(&info) {
				elapsed += monitor.checkInterval
				require.LessOrEqual(t, elapsed, 5*time.Minute)
				for ; nextRetryTime <= elapsed; nextRetryTime += retryDelay {
					*retryCount++
					retryDelay = min(2*retryDelay, maxRetryDelay)
				}
				info.Last_ack_recv = uint32(elapsed.Milliseconds())
				info.Last_data_recv = info.Last_ack_recv
			}
			var violation error
			if limit := timeout + monitor.checkInterval; elapsed > limit {
				violation = fmt.Errorf("detection took %v, expected at most %v", elapsed, limit)
			}
			knownbug.Expect(t, "pending output delays the detection of a lost client", violation)
		})
	}
}
