// Package seal encrypts secrets with the cluster's data key, and derives the keys
// of snapshots from it. Controllers store the key; hosts keep it in memory only.
package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
)

// KeySize is the length of a data key in bytes.
const KeySize = 32

const valueFormatVersion = 1

// Key is a data key. It is safe for concurrent use.
type Key struct {
	material []byte
	values   cipher.AEAD
}

// NewKey returns the key for KeySize random bytes.
func NewKey(material []byte) (*Key, error) {
	if len(material) != KeySize {
		return nil, fmt.Errorf("data key has %d bytes, expected %d", len(material), KeySize)
	}
	key := &Key{material: material}
	derived := key.deriveKey("value")
	block, err := aes.NewCipher(derived[:])
	if err != nil {
		return nil, err
	}
	key.values, err = cipher.NewGCMWithRandomNonce(block)
	return key, err
}

func (k *Key) deriveKey(purpose string) [KeySize]byte {
	derived, err := hkdf.Key(sha256.New, k.material, nil, "cirrus seal "+purpose, KeySize)
	if err != nil {
		panic(err) // HKDF fails only for invalid sizes, and NewKey has checked that of material.
	}
	return [KeySize]byte(derived)
}

// DeriveSnapshotKey returns the key that encrypts the snapshot with the given name.
func (k *Key) DeriveSnapshotKey(name string) [KeySize]byte { return k.deriveKey("snapshot " + name) }

// FormatSecretContext returns the context that binds a secret to its project and name.
func FormatSecretContext(project, name string) string {
	return "secret/" + project + "/" + name
}

// Seal encrypts and authenticates plaintext. Open needs the same context.
func (k *Key) Seal(plaintext []byte, context string) []byte {
	return k.values.Seal([]byte{valueFormatVersion}, nil, plaintext, []byte(context))
}

// Open is the inverse of Seal.
func (k *Key) Open(sealed []byte, context string) ([]byte, error) {
	if len(sealed) == 0 || sealed[0] != valueFormatVersion {
		return nil, fmt.Errorf("decrypt %s: the value does not have format version %d", context, valueFormatVersion)
	}
	plaintext, err := k.values.Open(nil, nil, sealed[1:], []byte(context))
	if err != nil {
		return nil, fmt.Errorf("decrypt %s: %w", context, err)
	}
	return plaintext, nil
}
