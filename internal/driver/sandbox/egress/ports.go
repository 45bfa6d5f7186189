//go:build linux

package egress

import (
	"fmt"
	"net/netip"
	"os"
	"sync"
	"time"
)

// timeWaitDuration is the kernel's TCP_TIMEWAIT_LEN.
const timeWaitDuration = time.Minute

// portQuota counts the host's source ports that each project occupies toward each
// destination, so that a project cannot take all those of a server that others use too.
type portQuota struct {
	limit int

	mutex  sync.Mutex
	counts map[portOwner]int
}

type portOwner struct {
	project     string
	destination netip.AddrPort
}

func newPortQuota() (*portQuota, error) {
	contents, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if err != nil {
		return nil, err
	}
	var first, last int
	_, err = fmt.Sscan(string(contents), &first, &last)
	return &portQuota{limit: (last - first + 1) * 3 / 4, counts: map[portOwner]int{}}, err
}

func (q *portQuota) tryAcquire(owner portOwner) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.counts[owner] >= q.limit {
		return false
	}
	q.counts[owner]++
	return true
}

func (q *portQuota) release(owner portOwner) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.counts[owner]--
	if q.counts[owner] == 0 {
		delete(q.counts, owner)
	}
}

// releasePort follows serveHandshake. The side that closes first keeps its port for
// timeWaitDuration, except on the loopback device, where the kernel reuses it.
func (r *relay) releasePort(owner portOwner) {
	ports, upload, download := r.endpoint.proxy.ports, r.uploadEnd, r.downloadEnd
	isClosedByApp := upload.isReached() && !upload.isFailure && !download.isFailure && (!download.isReached() || upload.time.Before(download.time))
	if isClosedByApp && owner.destination.Addr() != hostAddress {
		time.AfterFunc(timeWaitDuration, func() { ports.release(owner) })
	} else {
		ports.release(owner)
	}
}
