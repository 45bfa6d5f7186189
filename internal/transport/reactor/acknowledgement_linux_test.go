package reactor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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
