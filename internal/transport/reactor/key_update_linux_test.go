package reactor

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
)

// recordWriter writes the TLS 1.3 records of a client. crypto/tls has no call that sends a KeyUpdate.
type recordWriter struct {
	t              *testing.T
	secret         []byte
	sequenceNumber byte
	records        []byte
}

// expandLabel is HKDF-Expand-Label of RFC 8446, section 7.1.
func (w *recordWriter) expandLabel(label string, size int) []byte {
	label = "tls13 " + label
	expanded, err := hkdf.Expand(sha256.New, w.secret, fmt.Sprintf("\x00%c%c%s\x00", size, len(label), label), size)
	require.NoError(w.t, err)
	return expanded
}

// appendRecord takes the content followed by its type.
func (w *recordWriter) appendRecord(content ...byte) {
	block, err := aes.NewCipher(w.expandLabel("key", 16))
	require.NoError(w.t, err)
	aead, err := cipher.NewGCM(block)
	require.NoError(w.t, err)
	header, nonce := []byte{23, 3, 3, 0, byte(len(content) + aead.Overhead())}, w.expandLabel("iv", aead.NonceSize())
	nonce[len(nonce)-1] ^= w.sequenceNumber
	w.sequenceNumber++
	w.records = aead.Seal(append(w.records, header...), nonce, content, header)
}

// appendKeyUpdate requests an update in return, and adds the byte of data without which crypto/tls limits their number.
func (w *recordWriter) appendKeyUpdate() {
	w.appendRecord(24, 0, 0, 1, 1, 22)
	w.secret, w.sequenceNumber = w.expandLabel("traffic upd", sha256.Size), 0
	w.appendRecord('a', 23)
}

func TestOnlyUnreadRepliesToKeyUpdatesEndAConnection(t *testing.T) {
	const batchCount, batchSize = 10, 500
	loop, handler := startLoops(t, 1)[0], newScriptedHandler()
	local, remote := connectPair(t)
	identity := pkitest.NewIssuer(t)(pki.RoleHost, "host")
	var keyLog bytes.Buffer
	clientConfig := identity.ClientTLS(pki.RoleHost, "")
	clientConfig.KeyLogWriter = &keyLog
	server, clientResult := NewTLSServer(local, identity.ServerTLS()), make(chan error)
	go func() { clientResult <- tls.Client(remote, clientConfig).Handshake() }()
	require.NoError(t, server.Handshake())
	err := <-clientResult
	require.NoError(t, err)
	require.Equal(t, tls.TLS_AES_128_GCM_SHA256, server.ConnectionState().CipherSuite)
	loop.Call(func() { handler.conn, err = loop.AdoptTLS(server, handler) })
	require.NoError(t, err)
	_, line, _ := strings.Cut(keyLog.String(), "CLIENT_TRAFFIC_SECRET_0 ")
	writer := recordWriter{t: t}
	writer.secret, err = hex.DecodeString(strings.Fields(line)[1])
	require.NoError(t, err)

	sendKeyUpdates := func() error {
		for range batchCount {
			writer.records = nil
			for range batchSize {
				writer.appendKeyUpdate()
			}
			_, _ = remote.Write(writer.records) // the handler reports a failure
			for byteCount := 0; byteCount < batchSize; {
				event := <-handler.events
				if err, isError := event.(error); isError {
					return err
				}
				byteCount += len(event.(string))
			}
		}
		return nil
	}
	require.NoError(t, sendKeyUpdates())
	loop.Call(func() { handler.conn.Write(make([]byte, 32<<20)) }) // fills the socket buffers
	require.ErrorContains(t, sendKeyUpdates(), "key updates")
}
