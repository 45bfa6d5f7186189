//go:build linux

package egress

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// peerInputTimeout bounds DeliverPeerInput. Only a stall of the relays reaches it.
	peerInputTimeout      = 2 * time.Second
	peerInputPollInterval = 50 * time.Microsecond
)

// DeliverPeerInput follows the success of a restore, and precedes the release of the app. It returns when the app's
// sockets have the data, closes and resets that the peers of its kept connections have sent, as far as they fit.
func (e *Endpoint) DeliverPeerInput() {
	owner := e.assignment.Load()
	if owner == nil || owner.Kept == nil {
		return
	}
	owner.Kept.Close() // The relays forward no reset before that.
	for deadline := time.Now().Add(peerInputTimeout); !e.hasForwardedInput() && time.Now().Before(deadline); {
		time.Sleep(peerInputPollInterval)
	}
}

// hasForwardedInput is false while a transfer has no relay, because it is starting or ending.
func (e *Endpoint) hasForwardedInput() bool {
	transferCount, relayCount := e.transferCount.Load(), int64(0)
	for _, value := range e.relays.Range {
		if !value.(*relay).hasForwardedInput() {
			return false
		}
		relayCount++
	}
	return relayCount == transferCount
}

func (r *relay) hasForwardedInput() (hasForwarded bool) {
	switch info := readTCPInfo(r.app); {
	case info.State == unix.BPF_TCP_CLOSE: // The reset may not have been sent yet, and the relay is about to end.
		return false
	case info.Notsent_bytes > 0: // The app has to read first.
		return true
	case info.State != unix.BPF_TCP_ESTABLISHED && info.State != unix.BPF_TCP_CLOSE_WAIT: // The FIN has been sent.
		return true
	}
	if r.pauseMutex.TryLock() {
		defer r.pauseMutex.Unlock()
		controlSocket(r.remote, func(descriptor int) { hasForwarded = !isReadable(uintptr(descriptor)) })
	}
	return hasForwarded
}
