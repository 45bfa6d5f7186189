//go:build linux

package egress

import (
	"io"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// greetingTimeout is how long a new connection without data counts as waiting
// for the server, which sends first in protocols such as MySQL and SMTP.
const greetingTimeout = 250 * time.Millisecond

// Activity describes the outbound traffic of a sandbox at one instant.
type Activity struct {
	// Destinations has the remote address of each open connection and DNS query, sorted.
	Destinations []netip.AddrPort
	// AwaitedDestinations has those from which a reply is outstanding: the
	// connection is being established, or the app sent its latest data. Data for which isLongPoll is true does not count.
	AwaitedDestinations []netip.AddrPort
	// EventCount increases whenever a transfer starts, carries data or ends.
	EventCount uint64
	// LongestPossiblePoll is the longest ended wait for a reply, except on connections to SQL servers.
	LongestPossiblePoll time.Duration
	// OldestPossiblePoll is the longest such wait in progress. It is zero while an SQL server's reply is outstanding.
	OldestPossiblePoll time.Duration
}

// activityTracker records the transfers of one Endpoint. The zero value is ready for use.
type activityTracker struct {
	mutex               sync.Mutex
	transfers           map[*trackedTransfer]struct{}
	eventCount          uint64
	longestPossiblePoll time.Duration
}

// trackedTransfer is one connection or DNS query.
type trackedTransfer struct {
	tracker     *activityTracker
	destination netip.AddrPort

	// Guarded by tracker.mutex.
	isAwaitingReply  bool
	isSQL            bool
	lastDataTime     time.Time
	greetingDeadline time.Time // zero once data has been transferred
}

// ReadActivity returns the endpoint's current traffic.
func (e *Endpoint) ReadActivity() Activity {
	tracker, hasUnhandledPacket := &e.activity, e.hasUnhandledPacket()
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	// On a busy host, a transfer can start long after the app has begun to wait for it.
	if hasUnhandledPacket || e.transferCount.Load() > int64(len(tracker.transfers)) {
		tracker.eventCount++
	}
	activity, now := Activity{EventCount: tracker.eventCount, LongestPossiblePoll: tracker.longestPossiblePoll}, time.Now()
	for transfer := range tracker.transfers {
		activity.Destinations = append(activity.Destinations, transfer.destination)
		if transfer.isAwaitingReply || now.Before(transfer.greetingDeadline) {
			activity.AwaitedDestinations = append(activity.AwaitedDestinations, transfer.destination)
		}
	}
	activity.OldestPossiblePoll = tracker.findOldestPossiblePollLocked()
	slices.SortFunc(activity.Destinations, netip.AddrPort.Compare)
	slices.SortFunc(activity.AwaitedDestinations, netip.AddrPort.Compare)
	return activity
}

func (t *activityTracker) findOldestPossiblePollLocked() (age time.Duration) {
	for transfer := range t.transfers {
		switch {
		case !transfer.isAwaitingReply || transfer.lastDataTime.IsZero():
		case transfer.isSQL:
			return 0
		default:
			age = max(age, time.Since(transfer.lastDataTime))
		}
	}
	return age
}

// recordEvent calls update under the mutex.
func (t *activityTracker) recordEvent(update func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.eventCount++
	update()
}

func (t *activityTracker) addTransfer(destination netip.AddrPort) *trackedTransfer {
	transfer := &trackedTransfer{tracker: t, destination: destination, isAwaitingReply: true}
	t.recordEvent(func() {
		if t.transfers == nil {
			t.transfers = map[*trackedTransfer]struct{}{}
		}
		t.transfers[transfer] = struct{}{}
	})
	return transfer
}

func (t *trackedTransfer) recordEnd() {
	t.tracker.recordEvent(func() {
		t.recordWaitLocked()
		delete(t.tracker.transfers, t)
	})
}

// recordWaitLocked ends the interval that began at lastDataTime.
func (t *trackedTransfer) recordWaitLocked() {
	now := time.Now()
	if t.isAwaitingReply && !t.isSQL && !t.lastDataTime.IsZero() {
		t.tracker.longestPossiblePoll = max(t.tracker.longestPossiblePoll, now.Sub(t.lastDataTime))
	}
	t.lastDataTime = now
}

// recordConnected counts the transfer as waiting for the server during timeout.
func (t *trackedTransfer) recordConnected(timeout time.Duration) {
	t.tracker.recordEvent(func() { t.isAwaitingReply, t.greetingDeadline = false, time.Now().Add(timeout) })
}

// recordData must precede the write of the data, because the receiver's reply
// could otherwise be recorded first.
func (t *trackedTransfer) recordData(data []byte, isUpload bool) {
	isQuery := isUpload && !isLongPoll(data)
	t.tracker.recordEvent(func() {
		if t.lastDataTime.IsZero() {
			t.isSQL = isSQLHandshake(data)
		}
		t.recordWaitLocked()
		t.isAwaitingReply, t.greetingDeadline = isQuery || isUpload && t.isAwaitingReply, time.Time{}
	})
}

// trackWrites returns a writer that calls recordData before each write to destination.
func (t *trackedTransfer) trackWrites(destination io.Writer, isUpload bool) io.Writer {
	return writerFunc(func(data []byte) (int, error) {
		t.recordData(data, isUpload)
		return destination.Write(data)
	})
}

type writerFunc func(data []byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }
