package load

import (
	"bufio"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/bench/workload"
)

// maxIdleTime is below every server's keep-alive timeout, so a request never races a server's close.
const maxIdleTime = 15 * time.Second

// connection is a client connection. net/http's own pool is not used, because it replays requests.
type connection struct {
	net.Conn
	reader      *bufio.Reader
	id          string
	router      string
	connectTime int64
	idleSince   time.Time
}

// isClosedByServer reports whether a FIN or a reset has arrived, as after a router's eviction of idle connections.
func (c *connection) isClosedByServer() (isClosed bool) {
	socket := c.Conn
	if secured, isTLS := socket.(*tls.Conn); isTLS {
		socket = secured.NetConn()
	}
	raw, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return true
	}
	err = raw.Control(func(descriptor uintptr) {
		count, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
		isClosed = count > 0
	})
	return isClosed || err != nil
}

type poolKey struct {
	service  string
	endpoint workload.Endpoint
}

// connectionPool holds idle HTTP/1.1 connections. The zero value is ready for use.
type connectionPool struct {
	mutex     sync.Mutex
	idle      map[poolKey][]*connection
	lastSweep time.Time
}

// take returns an idle connection, or nil. Like other clients, it discards those that the server has closed.
func (p *connectionPool) take(key poolKey) *connection {
	for {
		idle := p.removeNewest(key)
		if idle == nil || !idle.isClosedByServer() {
			return idle
		}
		idle.Close()
	}
}

func (p *connectionPool) removeNewest(key poolKey) *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	stack := p.idle[key]
	if len(stack) == 0 || time.Since(stack[len(stack)-1].idleSince) > maxIdleTime {
		return nil
	}
	p.idle[key] = stack[:len(stack)-1]
	return stack[len(stack)-1]
}

func (p *connectionPool) put(key poolKey, idle *connection) {
	now := time.Now()
	idle.idleSince = now
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.idle == nil {
		p.idle = map[poolKey][]*connection{}
	}
	p.idle[key] = append(p.idle[key], idle)
	if now.Sub(p.lastSweep) > time.Second {
		p.lastSweep = now
		go p.closeIdle(maxIdleTime)
	}
}

func (p *connectionPool) closeIdle(minIdleTime time.Duration) {
	var expired []*connection
	cutoff := time.Now().Add(-minIdleTime)
	p.mutex.Lock()
	for key, stack := range p.idle {
		p.idle[key] = slices.DeleteFunc(stack, func(idle *connection) bool {
			isExpired := !idle.idleSince.After(cutoff)
			if isExpired {
				expired = append(expired, idle)
			}
			return isExpired
		})
	}
	p.mutex.Unlock()
	for _, idle := range expired {
		idle.Close()
	}
}
