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

const (
	maxRecordSize = 16 << 10
	// MaxInputSize is the most new input in one OnData: one read, and the TLS record that it completes.
	MaxInputSize = ReadSize + maxRecordSize
	// maxUnsentReplySize bounds the replies to KeyUpdate messages, about 2,400, which no handler can hold back.
	maxUnsentReplySize = 64 << 10
)

// errNoInput is a temporary net.Error, after which crypto/tls keeps a partial record and can read again.
var errNoInput error = unix.EAGAIN

// tlsTransport is the net.Conn under a tls.Conn. It passes through to a blocking
// connection for the handshake, which crypto/tls cannot suspend. After AdoptTLS
// it exchanges records with memory.
type tlsTransport struct {
	net.Conn
	records      *tls.Conn // nil until adopted
	input        []byte    // ciphertext, during decrypt
	output       *Buffer   // ciphertext, during decrypt and encrypt
	plaintext    Buffer    // written and not yet encrypted
	replySize    int       // bytes that decrypt has added to the output since it was last empty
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
	transport, ok := records.NetConn().(*tlsTransport)
	if !ok {
		records.NetConn().Close()
		return nil, errors.New("adopt TLS connection: it is not from NewTLSServer or NewTLSClient")
	}
	transport.records = records
	defer transport.Close()
	fd, err := duplicateSocket(transport.Conn)
	if err != nil {
		return nil, err
	}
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

// readRecords appends the content of each complete record to plaintext. It returns
// io.EOF from close_notify on, and may append replies to output.
func (t *tlsTransport) readRecords(plaintext, ciphertext []byte, output *Buffer) ([]byte, error) {
	t.input, t.output = ciphertext, output
	for {
		plaintext = slices.Grow(plaintext, maxRecordSize)
		byteCount, err := t.records.Read(plaintext[len(plaintext):cap(plaintext)])
		if plaintext = plaintext[:len(plaintext)+byteCount]; errors.Is(err, errNoInput) {
			return plaintext, nil
		} else if err != nil {
			return plaintext, err
		}
	}
}

// decrypt returns the plaintext of every complete record, in the loop's buffer.
func (c *Conn) decrypt(ciphertext []byte) ([]byte, error) {
	outputLength := c.output.Len()
	plaintext, err := c.tls.readRecords(c.loop.plainBuffer[:0], ciphertext, &c.output)
	if c.tls.isPeerClosed = errors.Is(err, io.EOF); err != nil && !c.tls.isPeerClosed {
		return nil, fmt.Errorf("read TLS record: %w", err)
	}
	c.loop.plainBuffer = plaintext
	if outputLength == 0 {
		c.tls.replySize = 0
	}
	if c.output.Len() > outputLength { // the answer to a key update
		c.tls.replySize += c.output.Len() - outputLength
		if c.tls.replySize > maxUnsentReplySize {
			return nil, fmt.Errorf("peer has left more than %d bytes of replies to its TLS key updates unread", maxUnsentReplySize)
		}
		c.queueFlush()
	}
	return plaintext, nil
}

// encrypt moves the written plaintext to the output, followed by close_notify if isFinal.
func (c *Conn) encrypt(isFinal bool) {
	if c.tls == nil {
		return
	}
	c.tls.output = &c.output
	if c.tls.plaintext.Len() > 0 {
		if _, err := c.tls.records.Write(c.tls.plaintext.Bytes()); err != nil {
			c.recordError(unix.EPIPE) // a write after CloseWrite
			c.queueRead()
		}
		c.tls.plaintext.Reset()
	}
	if isFinal {
		_ = c.tls.records.CloseWrite() // writes to memory
	}
}
