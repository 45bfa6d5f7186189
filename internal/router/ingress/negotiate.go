package ingress

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/pires/go-proxyproto"
	"github.com/pires/go-proxyproto/tlvparse"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/transport/reactor"
)

// negotiate performs the blocking steps that precede HTTP, and hands the connection over.
func (i *Ingress) negotiate(ctx context.Context, fd int, peer rewrite.Peer) {
	socket := os.NewFile(uintptr(fd), "client socket")
	defer socket.Close()
	if err := i.negotiateSocket(ctx, socket, fd, peer); err != nil {
		slog.Debug("client connection failed before its first request", "client", peer.Address, "error", err)
		i.config.Connections.remove()
	}
}

// negotiateSocket hands over a duplicate of socket, whose descriptor is fd.
func (i *Ingress) negotiateSocket(ctx context.Context, socket *os.File, fd int, peer rewrite.Peer) error {
	deadline := time.Now().Add(i.config.HeaderTimeout)
	if i.config.ProxyProtocol && peer.IsTrusted {
		if err := socket.SetReadDeadline(deadline); err != nil {
			return err
		}
		header, err := readProxyHeader(socket)
		if err != nil {
			return fmt.Errorf("read PROXY header: %w", err)
		}
		// The load balancer's own trust never passes to its client, even to one without an address.
		peer.IsTrusted, peer.IsProxyTLS = i.config.isTrusted(header.source), header.isTLS
		if header.source.IsValid() {
			peer.Address = header.source
		}
	}
	if !peer.IsTLS {
		duplicate, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		if err == nil {
			i.servePlain(duplicate, peer)
		}
		return err
	}
	duplicate, err := net.FileConn(socket)
	if err != nil {
		return err
	}
	socket.Close() // a slow handshake must not hold two descriptors
	conn := duplicate.(*net.TCPConn)
	_ = conn.SetDeadline(deadline) // fails only after Close
	tlsConn := reactor.NewTLSServer(conn, i.config.TLS)
	if err := tlsConn.HandshakeContext(ctx); err != nil {
		conn.Close()
		return fmt.Errorf("TLS handshake: %w", err)
	}
	// Nothing answers a TLS 1.3 Finished message, so a client with Nagle's algorithm
	// would hold its request until the delayed acknowledgement, 40 ms later.
	if rawConn, err := conn.SyscallConn(); err == nil {
		_ = rawConn.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) })
	}
	if !i.serveTLS(tlsConn, peer) {
		conn.Close()
	}
	return nil
}

// nginx takes the family of a version 1 header from the client's address alone, so its two addresses can differ in family.
func init() { proxyproto.V1AcceptIPv4InTCP6 = true }

// proxyHeader describes the connection between a client and a load balancer.
type proxyHeader struct {
	source netip.Addr // invalid if the header has none, as in a health check
	isTLS  bool
}

// readProxyHeader reads no byte beyond the header.
func readProxyHeader(reader io.Reader) (proxyHeader, error) {
	text, err := readProxyHeaderBytes(reader)
	if err != nil {
		return proxyHeader{}, err
	}
	if addresses, isIPv4 := bytes.CutPrefix(text, []byte("PROXY TCP4 ")); isIPv4 {
		text = append([]byte("PROXY TCP6 "), addresses...)
	}
	header, err := proxyproto.Read(bufio.NewReaderSize(bytes.NewReader(text), len(text)))
	if err != nil {
		return proxyHeader{}, err
	}
	source, _, ok := header.TCPAddrs()
	if !ok || !header.Command.IsProxy() {
		return proxyHeader{}, nil
	}
	extensions, err := header.TLVs()
	if err != nil {
		return proxyHeader{}, err
	}
	ssl, hasSSL := tlvparse.FindSSL(extensions)
	return proxyHeader{source: source.AddrPort().Addr().Unmap(), isTLS: hasSSL && ssl.ClientSSL()}, nil
}

func readProxyHeaderBytes(reader io.Reader) ([]byte, error) {
	const maxVersion1Size, version2FixedSize = 107, 16
	var text []byte
	readMore := func(byteCount int) error {
		text = append(text, make([]byte, byteCount)...)
		_, err := io.ReadFull(reader, text[len(text)-byteCount:])
		return err
	}
	err := readMore(len(proxyproto.SIGV2))
	if bytes.Equal(text, proxyproto.SIGV2) {
		if err = readMore(version2FixedSize - len(text)); err == nil {
			err = readMore(int(binary.BigEndian.Uint16(text[version2FixedSize-2:])))
		}
	}
	for err == nil && bytes.HasPrefix(text, proxyproto.SIGV1) && text[len(text)-1] != '\n' && len(text) < maxVersion1Size {
		err = readMore(1)
	}
	return text, err
}
