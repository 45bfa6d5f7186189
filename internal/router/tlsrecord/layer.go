package tlsrecord

import (
	"bytes"
	"crypto/fips140"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"cirrus.example/cirrus/internal/transport/reactor"
)

const (
	headerSize     = 5
	maxContentSize = 16 << 10
	maxRecordSize  = headerSize + maxContentSize + 1 + tagSize

	typeAlert           = 21
	typeHandshake       = 22
	typeApplicationData = 23

	alertLevelWarning = 1
	alertCloseNotify  = 0
	alertUserCanceled = 90

	// keyUpdateHeader is followed by one byte: 1 if the peer must update its key too, and else 0.
	keyUpdateHeader = "\x18\x00\x00\x01"
	// maxRecordsPerKey is below the limit for AES-GCM (RFC 8446, section 5.5).
	maxRecordsPerKey = 1 << 24
	// maxKeyUpdatesPerRead bounds how long key derivations keep a loop from its other connections.
	maxKeyUpdatesPerRead = 32

	// A client can use only whole records, so the first ones are small enough for
	// TCP's slow start. Each may be larger than the last by one segment.
	segmentContentSize = 1200
)

var errKeyUpdate = errors.New("handshake message is not one valid KeyUpdate")

// Layer implements reactor.RecordLayer.
type Layer struct {
	readKey, writeKey trafficKey
	partialRecord     reactor.Buffer
	contentSizeLimit  int32
	keyUpdateLength   uint8 // bytes of keyUpdateHeader that have arrived
	keyUpdateCount    uint8 // in this call of Open
	// isKeyUpdateDue defers the answer to a client's KeyUpdate until the next
	// write, so that input alone never causes output.
	isKeyUpdateDue              bool
	isReadClosed, isWriteClosed bool
}

// newLayer returns nil if the records must stay with crypto/tls, as they do in FIPS 140 mode.
func newLayer(suiteID uint16, secrets trafficSecrets) *Layer {
	suite := cipherSuites[suiteID]
	if suite == nil || len(secrets.client) != suite.hash.Size() || len(secrets.server) != suite.hash.Size() || fips140.Enabled() {
		return nil
	}
	return &Layer{readKey: newTrafficKey(suite, secrets.client), writeKey: newTrafficKey(suite, secrets.server)}
}

func getRecordSize(header []byte) int { return headerSize + int(binary.BigEndian.Uint16(header[3:])) }

// skipSentRecords advances the sequence number past those of records that
// crypto/tls has protected with the write key, such as session tickets.
func (l *Layer) skipSentRecords(records []byte) {
	for len(records) > 0 {
		size := getRecordSize(records)
		_, _ = l.writeKey.openRecord(records[headerSize:headerSize], records[:size]) // fails for the handshake's keys
		records = records[size:]
	}
}

// Open implements reactor.RecordLayer.
func (l *Layer) Open(plaintext, ciphertext []byte, _ *reactor.Buffer) (_ []byte, err error) {
	retained := l.partialRecord
	l.partialRecord, l.keyUpdateCount = reactor.Buffer{}, 0
	defer retained.Reset()
	if retained.Len() > 0 {
		retained.Append(ciphertext)
		ciphertext = retained.Bytes()
	}
	for len(ciphertext) >= headerSize && !l.isReadClosed {
		size := getRecordSize(ciphertext)
		if ciphertext[0] != typeApplicationData || size > maxRecordSize {
			return nil, fmt.Errorf("invalid header with type %d and size %d", ciphertext[0], size)
		}
		if size > len(ciphertext) {
			break
		}
		if plaintext, err = l.openRecord(plaintext, ciphertext[:size]); err != nil {
			return nil, err
		}
		ciphertext = ciphertext[size:]
	}
	switch {
	case l.isReadClosed:
		return plaintext, io.EOF
	case len(ciphertext) == retained.Len():
		l.partialRecord, retained = retained, reactor.Buffer{}
	default:
		l.partialRecord.Append(ciphertext)
	}
	return plaintext, nil
}

// openRecord appends the record's content if it is application data.
func (l *Layer) openRecord(plaintext, record []byte) ([]byte, error) {
	start := len(plaintext)
	plaintext, err := l.readKey.openRecord(slices.Grow(plaintext, len(record)), record)
	if err != nil {
		return nil, err
	}
	unpadded := bytes.TrimRight(plaintext[start:], "\x00")
	if len(unpadded) == 0 {
		return nil, errors.New("content type is missing")
	}
	switch content, contentType := unpadded[:len(unpadded)-1], unpadded[len(unpadded)-1]; {
	case contentType == typeHandshake && len(content) > 0:
		return plaintext[:start], l.readKeyUpdate(content)
	case l.keyUpdateLength > 0:
		return nil, errKeyUpdate
	case contentType == typeApplicationData:
		return plaintext[:start+len(content)], nil
	case contentType == typeAlert && len(content) == 2:
		return plaintext[:start], l.readAlert(content[1])
	default:
		return nil, fmt.Errorf("invalid content with type %d and size %d", contentType, len(content))
	}
}

func (l *Layer) readAlert(description byte) error {
	if description != alertCloseNotify && description != alertUserCanceled {
		return tls.AlertError(description)
	}
	l.isReadClosed = description == alertCloseNotify
	return nil
}

// readKeyUpdate takes a fragment of the only handshake message that a client may
// still send. It must end with its record, since the next one has the new key.
func (l *Layer) readKeyUpdate(fragment []byte) error {
	switch message := keyUpdateHeader[:l.keyUpdateLength] + string(fragment); message {
	case keyUpdateHeader[:min(len(message), len(keyUpdateHeader))]:
		l.keyUpdateLength = uint8(len(message))
		return nil
	case keyUpdateHeader + "\x01":
		l.isKeyUpdateDue = true
	case keyUpdateHeader + "\x00":
	default:
		return errKeyUpdate
	}
	if l.keyUpdateCount++; l.keyUpdateCount > maxKeyUpdatesPerRead {
		return fmt.Errorf("more than %d KeyUpdate messages in one read", maxKeyUpdatesPerRead)
	}
	l.keyUpdateLength = 0
	l.readKey.update()
	return nil
}

// Seal implements reactor.RecordLayer.
func (l *Layer) Seal(output *reactor.Buffer, plaintext []byte) error {
	if l.isWriteClosed {
		return io.ErrClosedPipe
	}
	if l.isKeyUpdateDue || l.writeKey.sequence >= maxRecordsPerKey {
		l.isKeyUpdateDue = false
		l.sealRecord(output, typeHandshake, []byte(keyUpdateHeader+"\x00"))
		l.writeKey.update()
	}
	for len(plaintext) > 0 {
		l.contentSizeLimit = min(l.contentSizeLimit+segmentContentSize, maxContentSize)
		size := min(len(plaintext), int(l.contentSizeLimit))
		l.sealRecord(output, typeApplicationData, plaintext[:size])
		plaintext = plaintext[size:]
	}
	return nil
}

// SealCloseNotify implements reactor.RecordLayer.
func (l *Layer) SealCloseNotify(output *reactor.Buffer) {
	if !l.isWriteClosed {
		l.isWriteClosed = true
		l.sealRecord(output, typeAlert, []byte{alertLevelWarning, alertCloseNotify})
	}
}

func (l *Layer) sealRecord(output *reactor.Buffer, contentType byte, content []byte) {
	record := output.Extend(headerSize + len(content) + 1 + tagSize)
	record[0] = typeApplicationData
	binary.BigEndian.PutUint16(record[1:], tls.VersionTLS12)
	binary.BigEndian.PutUint16(record[3:], uint16(len(record)-headerSize))
	record[headerSize+copy(record[headerSize:], content)] = contentType
	l.writeKey.sealRecord(record)
}
