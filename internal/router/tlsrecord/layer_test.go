package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/transport/reactor"
)

func newLayerPair() (client, server *Layer) {
	first, second := bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)
	return newLayer(tls.TLS_AES_128_GCM_SHA256, trafficSecrets{first, second}), newLayer(tls.TLS_AES_128_GCM_SHA256, trafficSecrets{second, first})
}

// sealInnerPlaintexts returns one record for each text, which includes its content type and padding.
func sealInnerPlaintexts(sender *Layer, texts ...string) []byte {
	var records reactor.Buffer
	for _, text := range texts {
		sender.sealRecord(&records, text[len(text)-1], []byte(text[:len(text)-1]))
	}
	return records.Bytes()
}

func TestRecordContent(t *testing.T) {
	for name, test := range map[string]struct {
		records                          []string
		expectedPlaintext, expectedError string
	}{
		"padding and empty records": {[]string{"a\x00\x17\x00\x00", "\x17", "b\x17"}, "a\x00b", ""},
		"user_canceled":             {[]string{"\x01\x5a\x15", "a\x17"}, "a", ""},
		"data after close_notify":   {[]string{"a\x17", "\x01\x00\x15", "b\x17"}, "a", "EOF"},
		"fatal alert":               {[]string{"\x02\x50\x15"}, "", "internal error"},
		"short alert":               {[]string{"\x01\x15"}, "", "invalid content"},
		"only padding":              {[]string{"\x00\x00"}, "", "content type is missing"},
		"change_cipher_spec":        {[]string{"\x01\x14"}, "", "invalid content"},
		"oversized":                 {[]string{strings.Repeat("a", maxContentSize+1) + "\x17"}, "", "invalid header"},
		"other handshake message":   {[]string{"\x01\x00\x00\x01\x00\x16"}, "", "KeyUpdate"},
		"invalid KeyUpdate":         {[]string{keyUpdateHeader + "\x02\x16"}, "", "KeyUpdate"},
		"bytes after KeyUpdate":     {[]string{keyUpdateHeader + "\x00\x18\x16"}, "", "KeyUpdate"},
		"data inside KeyUpdate":     {[]string{"\x18\x16", "a\x17"}, "", "KeyUpdate"},
		"old key after KeyUpdate":   {[]string{"\x18\x00\x16", "\x00\x01\x00\x16", "a\x17"}, "", "authentication failed"},
	} {
		t.Run(name, func(t *testing.T) {
			client, server := newLayerPair()
			plaintext, err := server.Open(nil, sealInnerPlaintexts(client, test.records...), nil)
			require.Equal(t, test.expectedPlaintext, string(plaintext))
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

func TestReplayedRecordIsRejected(t *testing.T) {
	client, server := newLayerPair()
	_, err := server.Open(nil, bytes.Repeat(sealInnerPlaintexts(client, "a\x17"), 2), nil)
	require.ErrorContains(t, err, "authentication failed")
}

func TestWriteKeyIsUpdatedAtItsRecordLimit(t *testing.T) {
	client, server := newLayerPair()
	server.writeKey.sequence, client.readKey.sequence = maxRecordsPerKey, maxRecordsPerKey
	var records reactor.Buffer
	require.NoError(t, server.Seal(&records, []byte("a")))
	require.EqualValues(t, 1, server.writeKey.sequence)
	plaintext, err := client.Open(nil, records.Bytes(), nil)
	require.NoError(t, err)
	require.Equal(t, "a", string(plaintext))
}

func TestKeyUpdatesAreLimitedInEachRead(t *testing.T) {
	client, server := newLayerPair()
	openKeyUpdates := func(count int) error {
		var records reactor.Buffer
		for range count {
			client.isKeyUpdateDue = true
			require.NoError(t, client.Seal(&records, []byte("a")))
		}
		_, err := server.Open(nil, records.Bytes(), nil)
		return err
	}
	require.NoError(t, openKeyUpdates(maxKeyUpdatesPerRead))
	require.NoError(t, openKeyUpdates(maxKeyUpdatesPerRead))
	require.ErrorContains(t, openKeyUpdates(maxKeyUpdatesPerRead+1), "KeyUpdate")
}

func TestExpandedKeyIsFreedAndRestored(t *testing.T) {
	client, server := newLayerPair()
	for range 2 {
		_, err := server.Open(nil, sealInnerPlaintexts(client, "a\x17"), nil)
		require.NoError(t, err)
		runtime.GC()
		require.Nil(t, server.readKey.expanded.Value())
	}
}

// FuzzRecordContent authenticates arbitrary content, which corrupt records never reach.
func FuzzRecordContent(f *testing.F) {
	f.Add("a\x17\x00", "\x01\x00\x15")
	f.Add("\x18\x00\x16", "\x00\x01\x01\x16")
	f.Fuzz(func(t *testing.T, first, second string) {
		client, server := newLayerPair()
		for _, text := range []string{first + "\x00", second + "\x00"} {
			plaintext, err := server.Open(nil, sealInnerPlaintexts(client, text), nil)
			if err != nil {
				return
			}
			expected, isApplicationData := strings.CutSuffix(strings.TrimRight(text, "\x00"), "\x17")
			if !isApplicationData {
				expected = ""
			}
			require.Equal(t, expected, string(plaintext))
		}
	})
}

type readerSocket struct {
	Socket
	input io.Reader
}

func (s readerSocket) Read(buffer []byte) (int, error) { return s.input.Read(buffer) }

// FuzzHandshakeReadsNoRecordAhead requires that no read crosses the end of a record.
func FuzzHandshakeReadsNoRecordAhead(f *testing.F) {
	f.Add([]byte("\x16\x03\x03\x00\x02ab\x17\x03\x03\x00\x00\x17\x03\x03\x00\x01c"), uint8(3))
	f.Fuzz(func(t *testing.T, input []byte, readSize uint8) {
		socket := observedSocket{Socket: readerSocket{input: bytes.NewReader(input)}}
		for offset, recordEnd := 0, 0; offset+headerSize <= len(input); {
			if offset == recordEnd {
				recordEnd += getRecordSize(input[offset:])
			}
			byteCount, err := socket.Read(make([]byte, int(readSize)+1))
			require.NoError(t, err)
			require.Positive(t, byteCount)
			offset += byteCount
			require.LessOrEqual(t, offset, recordEnd)
		}
	})
}

// FuzzOpen splits and corrupts a stream of records. Only a prefix of the sent bytes may come out.
func FuzzOpen(f *testing.F) {
	for index := range uint16(50) {
		f.Add(index*100, index, index, byte(0))
		f.Add(uint16(3), index, index, byte(1))
	}
	f.Fuzz(func(t *testing.T, size, readSize, corruptIndex uint16, corruptMask byte) {
		client, server := newLayerPair()
		sent := bytes.Repeat([]byte("0123456"), int(size))
		var records reactor.Buffer
		require.NoError(t, client.Seal(&records, sent))
		client.SealCloseNotify(&records)
		require.Error(t, client.Seal(&records, sent))
		records.Bytes()[int(corruptIndex)%records.Len()] ^= corruptMask
		var received, plaintext []byte
		var err error
		for input := range slices.Chunk(records.Bytes(), int(readSize)+1) {
			plaintext, err = server.Open(nil, input, nil)
			if received = append(received, plaintext...); err != nil {
				break
			}
		}
		if require.True(t, bytes.HasPrefix(sent, received)); corruptMask == 0 {
			require.ErrorIs(t, err, io.EOF)
			require.Len(t, received, len(sent))
		} else {
			require.NotErrorIs(t, err, io.EOF)
		}
	})
}
