package session

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"cirrus.example/cirrus/internal/util/version"
)

const (
	helloMagic       = "CIRRUS"
	handshakeTimeout = 10 * time.Second
)

// helloHeader precedes the node name in the first message of each side.
type helloHeader struct {
	Magic      [len(helloMagic)]byte
	Version    uint16
	LoopIndex  uint16
	NameLength uint16
}

// Handshake is an authenticated connection that no loop has adopted yet.
type Handshake struct {
	Conn *tls.Conn
	Peer Hello
	// PeerLoopIndex is the index of the router's loop that owns the session.
	PeerLoopIndex int
}

// performHandshake runs the TLS handshake and exchanges hellos. It closes conn on error.
func performHandshake(ctx context.Context, conn *tls.Conn, local Hello, loopIndex int) (*Handshake, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stopWatching := context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })
	handshake, err := exchangeHellos(conn, local, loopIndex)
	if !stopWatching() {
		err = ctx.Err()
	}
	if err != nil {
		_ = conn.NetConn().Close()
		return nil, fmt.Errorf("session handshake with %s: %w", conn.RemoteAddr(), err)
	}
	handshake.Conn = conn
	return handshake, nil
}

func exchangeHellos(conn io.ReadWriter, local Hello, loopIndex int) (*Handshake, error) {
	header := helloHeader{Version: version.Protocol, LoopIndex: uint16(loopIndex), NameLength: uint16(len(local.Name))}
	copy(header.Magic[:], helloMagic)
	message, err := binary.Append(nil, binary.BigEndian, header)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Write(append(message, local.Name...)); err != nil {
		return nil, err
	}
	if err := binary.Read(conn, binary.BigEndian, &header); err != nil {
		return nil, err
	}
	if string(header.Magic[:]) != helloMagic || header.Version != version.Protocol {
		return nil, fmt.Errorf("peer speaks protocol %q version %d, expected %q version %d", header.Magic, header.Version, helloMagic, version.Protocol)
	}
	name := make([]byte, header.NameLength)
	_, err = io.ReadFull(conn, name)
	return &Handshake{Peer: Hello{Name: string(name)}, PeerLoopIndex: int(header.LoopIndex)}, err
}
