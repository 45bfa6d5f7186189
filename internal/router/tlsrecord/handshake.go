// Package tlsrecord protects the records of a TLS 1.3 server connection after crypto/tls
// has completed its handshake (RFC 8446, sections 5 and 7). An idle tls.Conn keeps
// its handshake buffers and expanded keys, over 5 KB; an idle Layer keeps 300 bytes.
package tlsrecord

import (
	"context"
	"crypto/tls"
	"encoding/hex"
	"net"
	"strings"
	"syscall"

	"cirrus.example/cirrus/internal/transport/reactor"
)

// Socket is a connection that an event loop can adopt.
type Socket interface {
	net.Conn
	syscall.Conn
}

// Handshake is a completed server handshake.
type Handshake struct {
	// Protocol is the result of ALPN.
	Protocol string

	conn  *tls.Conn
	layer *Layer // nil if crypto/tls keeps the records, as for TLS 1.2
	// socket holds all input that follows the handshake.
	socket Socket
}

// Accept performs the handshake on socket, which stays open on an error.
func Accept(ctx context.Context, socket Socket, config *tls.Config) (*Handshake, error) {
	observed := &observedSocket{Socket: socket}
	defer observed.output.Reset()
	ownConfig := config.Clone()
	ownConfig.KeyLogWriter = &observed.secrets
	// A clone would have ticket keys of its own, and could resume no session.
	ownConfig.WrapSession, ownConfig.UnwrapSession = config.EncryptTicket, config.DecryptTicket
	conn := reactor.NewTLSServer(observed, ownConfig)
	if err := conn.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	state := conn.ConnectionState()
	layer := newLayer(state.CipherSuite, observed.secrets)
	if layer != nil {
		layer.skipSentRecords(observed.output.Bytes())
	}
	return &Handshake{Protocol: state.NegotiatedProtocol, conn: conn, layer: layer, socket: socket}, nil
}

// Adopt passes the socket to loop, even on an error. It must be called on loop.
func (h *Handshake) Adopt(loop *reactor.Loop, handler reactor.Handler) (*reactor.Conn, error) {
	if h.layer == nil {
		return loop.AdoptTLS(h.conn, handler)
	}
	return loop.AdoptRecords(h.socket, h.layer, handler)
}

// trafficSecrets receives the key log of one handshake. TLS 1.2 leaves it empty.
type trafficSecrets struct{ client, server []byte }

// Write takes one line of the form "LABEL CLIENT_RANDOM SECRET".
func (s *trafficSecrets) Write(line []byte) (_ int, err error) {
	switch words := strings.Fields(string(line)); words[0] {
	case "CLIENT_TRAFFIC_SECRET_0":
		s.client, err = hex.DecodeString(words[2])
	case "SERVER_TRAFFIC_SECRET_0":
		s.server, err = hex.DecodeString(words[2])
	}
	return len(line), err
}

// observedSocket establishes the sequence numbers at the end of a handshake. It lets
// crypto/tls read no record ahead, and keeps the records that may have used the server's secret.
type observedSocket struct {
	Socket
	secrets trafficSecrets
	output  reactor.Buffer

	header        [headerSize]byte
	headerLength  int
	remainingSize int // of the record being read
}

func (s *observedSocket) Read(buffer []byte) (int, error) {
	if s.remainingSize > 0 {
		byteCount, err := s.Socket.Read(buffer[:min(len(buffer), s.remainingSize)])
		s.remainingSize -= byteCount
		return byteCount, err
	}
	byteCount, err := s.Socket.Read(buffer[:min(len(buffer), headerSize-s.headerLength)])
	if s.headerLength += copy(s.header[s.headerLength:], buffer[:byteCount]); s.headerLength == headerSize {
		s.headerLength, s.remainingSize = 0, getRecordSize(s.header[:])-headerSize
	}
	return byteCount, err
}

func (s *observedSocket) Write(records []byte) (int, error) {
	if s.secrets.server != nil {
		s.output.Append(records)
	}
	return s.Socket.Write(records)
}
