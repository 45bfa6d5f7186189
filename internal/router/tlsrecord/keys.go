package tlsrecord

import (
	"crypto"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/tls"
	"encoding/binary"
	"weak"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	nonceSize     = 12
	tagSize       = 16
	maxKeySize    = 32
	maxSecretSize = 48
)

type cipherSuite struct {
	hash    crypto.Hash
	keySize int
	newAEAD func(key []byte) (cipher.AEAD, error)
}

var cipherSuites = map[uint16]*cipherSuite{
	tls.TLS_AES_128_GCM_SHA256:       {crypto.SHA256, 16, newGCM},
	tls.TLS_AES_256_GCM_SHA384:       {crypto.SHA384, 32, newGCM},
	tls.TLS_CHACHA20_POLY1305_SHA256: {crypto.SHA256, 32, chacha20poly1305.New},
}

func newGCM(key []byte) (cipher.AEAD, error) { return cipher.NewGCM(mustSucceed(aes.NewCipher(key))) }

// mustSucceed is for calls that fail only for an invalid size, which cipherSuites rules out.
func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// expandLabel is HKDF-Expand-Label with an empty context (RFC 8446, section 7.1).
func (s *cipherSuite) expandLabel(secret []byte, label string, size int) []byte {
	label = "tls13 " + label
	return mustSucceed(hkdf.Expand(s.hash.New, secret, string([]byte{0, byte(size), byte(len(label))})+label+"\x00", size))
}

// trafficKey protects the records of one direction.
type trafficKey struct {
	suite *cipherSuite
	// Each garbage collection frees the expanded key, of about 1 KB, and the next record restores it.
	expanded weak.Pointer[expandedKey]
	sequence uint64
	secret   [maxSecretSize]byte
	key      [maxKeySize]byte
	iv       [nonceSize]byte
}

type expandedKey struct {
	cipher.AEAD
	nonce [nonceSize]byte
}

func newTrafficKey(suite *cipherSuite, secret []byte) trafficKey {
	derived := trafficKey{suite: suite}
	copy(derived.secret[:], secret)
	copy(derived.key[:], suite.expandLabel(secret, "key", suite.keySize))
	copy(derived.iv[:], suite.expandLabel(secret, "iv", nonceSize))
	return derived
}

// update switches to the next generation (RFC 8446, section 7.2).
func (k *trafficKey) update() {
	size := k.suite.hash.Size()
	*k = newTrafficKey(k.suite, k.suite.expandLabel(k.secret[:size], "traffic upd", size))
}

// prepareCipher returns the cipher with the nonce for the current sequence number.
func (k *trafficKey) prepareCipher() *expandedKey {
	expanded := k.expanded.Value()
	if expanded == nil {
		expanded = &expandedKey{AEAD: mustSucceed(k.suite.newAEAD(k.key[:k.suite.keySize]))}
		k.expanded = weak.Make(expanded)
	}
	const sequenceOffset = nonceSize - 8
	expanded.nonce = k.iv
	binary.BigEndian.PutUint64(expanded.nonce[sequenceOffset:], binary.BigEndian.Uint64(k.iv[sequenceOffset:])^k.sequence)
	return expanded
}

// openRecord appends the plaintext of a whole record, with its content type and padding.
func (k *trafficKey) openRecord(plaintext, record []byte) ([]byte, error) {
	expanded := k.prepareCipher()
	plaintext, err := expanded.Open(plaintext, expanded.nonce[:], record[headerSize:], record[:headerSize])
	if err == nil {
		k.sequence++
	}
	return plaintext, err
}

// sealRecord encrypts a record in place. It must end with tagSize spare bytes.
func (k *trafficKey) sealRecord(record []byte) {
	expanded, plaintext := k.prepareCipher(), record[headerSize:len(record)-tagSize]
	expanded.Seal(plaintext[:0], expanded.nonce[:], plaintext, record[:headerSize])
	k.sequence++
}
