package reactor

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"

	"golang.org/x/sys/unix"
)

const maxRecordSize = 16 << 10

// errNoInput is a temporary net.Error, after which crypto/tls keeps a partial record and can read again.
var errNoInput error = unix.EAGAIN

// tlsTransport is the net.Conn under a tls.Conn. It passes through to a blocking
// connection for the handshake, which crypto/tls cannot suspend. After AdoptTLS
// it exchanges records with memory, and the loop does the socket I/O.
type tlsTransport struct {
	net.Conn
	records      *tls.Conn // nil until adopted
	input        []byte    // ciphertext, during decrypt
	output       *Buffer   // ciphertext, during encrypt and decrypt
	plaintext    Buffer    // written and not yet encrypted
	isPeerClosed bool      // close_notify has arrived
}

// NewTLSServer is tls.Server for a connection that may be passed to AdoptTLS.
// conn must implement syscall.Conn, and must hold no input of its own by then.
// It may be called on any goroutine.
func NewTLSServer(conn net.Conn, config *tls.Config) *tls.Conn {
	return tls.Server(&tlsTransport{Conn: conn}, config)
}

// NewTLSClient is the counterpart of NewTLSServer.
func NewTLSClient(conn net.Conn, config *tls.Config) *tls.Conn {
	return tls.Client(&tlsTransport{Conn: conn}, config)
}

// AdoptTLS takes ownership, even on error, of a connection from NewTLSServer or
// NewTLSClient that has completed its handshake.
func (l *Loop) AdoptTLS(records *tls.Conn, handler Handler) (*Conn, error) {
	defer records.NetConn().Close()
	transport, ok := records.NetConn().(*tlsTransport)
	if !ok {
		return nil, errors.New("adopt TLS connection: it is not from NewTLSServer or NewTLSClient")
	}
	fd, err := duplicateSocket(transport.Conn)
	if err != nil {
		return nil, err
	}
	transport.records = records
	conn, err := l.attach(&Conn{handler: handler, fd: fd, tls: transport})
	if err == nil {
		conn.queueRead() // crypto/tls may have read past the handshake
	}
	return conn, err
}

func (t *tlsTransport) Read(buffer []byte) (int, error) {
	if t.records == nil {
		return t.Conn.Read(buffer)
	}
	if len(t.input) == 0 {
		return 0, errNoInput
	}
	byteCount := copy(buffer, t.input)
	t.input = t.input[byteCount:]
	return byteCount, nil
}

func (t *tlsTransport) Write(data []byte) (int, error) {
	if t.records == nil {
		return t.Conn.Write(data)
	}
	t.output.Append(data)
	return len(data), nil
}

// decrypt returns the plaintext of every complete record, in the loop's buffer.
func (c *Conn) decrypt(ciphertext []byte) ([]byte, error) {
	transport, outputLength := c.tls, c.output.Len()
	transport.input, transport.output = ciphertext, &c.output
	plaintext := c.loop.plainBuffer[:0]
	var err error
	for err == nil {
		plaintext = slices.Grow(plaintext, maxRecordSize)
		var byteCount int
		byteCount, err = transport.records.Read(plaintext[len(plaintext):cap(plaintext)])
		plaintext = plaintext[:len(plaintext)+byteCount]
	}
	c.loop.plainBuffer = plaintext
	if c.output.Len() > outputLength { // the answer to a key update
		c.queueFlush()
	}
	switch {
	case errors.Is(err, errNoInput):
	case errors.Is(err, io.EOF):
		transport.isPeerClosed = true
	default:
		return nil, fmt.Errorf("read TLS record: %w", err)
	}
	return plaintext, nil
}

// encrypt moves the written plaintext to the output, followed by close_notify if isFinal.
func (c *Conn) encrypt(isFinal bool) {
	transport := c.tls
	if transport == nil {
		return
	}
	transport.output = &c.output
	if transport.plaintext.Len() > 0 {
		if _, err := transport.records.Write(transport.plaintext.Bytes()); err != nil {
			c.recordError(unix.EPIPE) // a write after CloseWrite
			c.queueRead()
		}
		transport.plaintext.Reset()
	}
	if isFinal {
		_ = transport.records.CloseWrite() // writes to memory
	}
}
