//go:build linux

package egress

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

const (
	dnsPort          = 53
	dnsServerTimeout = 2 * time.Second
	maxQueryBytes    = 1232
	maxResponseBytes = 4096
)

// resolver forwards DNS messages, unparsed, to the host's name servers. They
// are exempt from the policy: many hosts use a loopback or link-local one.
type resolver struct {
	servers  []netip.AddrPort
	settings string // the search, domain and options lines
}

func parseResolver(contents string) resolver {
	var parsed resolver
	for line := range strings.Lines(contents) {
		fields := strings.Fields(line)
		if len(fields) < 2 {
			continue
		}
		switch fields[0] {
		case "nameserver":
			if address, err := netip.ParseAddr(fields[1]); err == nil {
				parsed.servers = append(parsed.servers, netip.AddrPortFrom(address, dnsPort))
			}
		case "search", "domain", "options":
			parsed.settings += strings.Join(fields, " ") + "\n"
		}
	}
	if len(parsed.servers) == 0 {
		parsed.servers = []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:53")} // the default of resolv.conf(5)
	}
	return parsed
}

// FormatResolverFile returns the contents of a sandbox's /etc/resolv.conf.
func (p *Proxy) FormatResolverFile() []byte {
	return []byte("nameserver " + proxyAddress.Addr().String() + "\n" + p.resolver.settings)
}

func (r resolver) dialServer(ctx context.Context) (connection *net.TCPConn, err error) {
	for _, server := range r.servers {
		if connection, err = dialTCP(ctx, server, dnsServerTimeout); err == nil {
			break
		}
	}
	return connection, err
}

// receiveQuery holds no buffer while it waits, since a host has many idle sandboxes.
func (e *Endpoint) receiveQuery() (query []byte, client net.Addr, err error) {
	socket, err := e.nameServer.(*net.UDPConn).SyscallConn()
	if err == nil {
		err = socket.Read(func(descriptor uintptr) (isReadable bool) {
			_, _, err := unix.Recvfrom(int(descriptor), nil, unix.MSG_PEEK)
			return !errors.Is(err, unix.EAGAIN)
		})
	}
	if err != nil {
		return nil, nil, err
	}
	query = make([]byte, maxQueryBytes)
	length, client, err := e.nameServer.ReadFrom(query)
	return query[:length], client, err
}

func (e *Endpoint) receiveQueries() {
	limiter := rate.NewLimiter(transfersPerSecond, transfersPerSecond)
	for {
		query, client, err := e.receiveQuery()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(errorRetryDelay)
			continue
		}
		// A query that is over the limit or unanswered is dropped, and the app's resolver retries.
		e.startTransfer(func(ctx context.Context) {
			defer e.activity.addTransfer(proxyAddress).recordEnd()
			for _, server := range e.proxy.resolver.servers {
				if response, err := exchangeQuery(ctx, server, query); err == nil {
					_, _ = e.nameServer.WriteTo(response, client)
					return
				}
			}
		})
		time.Sleep(limiter.Reserve().Delay())
	}
}

func exchangeQuery(ctx context.Context, server netip.AddrPort, query []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, dnsServerTimeout)
	defer cancel()
	var dialer net.Dialer
	connection, err := dialer.DialContext(ctx, "udp", server.String())
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	if _, err := connection.Write(query); err != nil {
		return nil, err
	}
	response := make([]byte, maxResponseBytes)
	length, err := connection.Read(response)
	return response[:length], err
}
