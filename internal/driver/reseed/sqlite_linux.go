package reseed

import (
	"encoding/binary"

	"golang.org/x/crypto/chacha20"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
)

// patchSQLite randomizes the generator behind random() and randomblob() in SQLite
// 3.40 and later, from which schemas commonly derive identifiers.
//
// It is a ChaCha20 state, the block of the current counter, and the count of unread
// bytes. A stream cipher usually stores the next counter, and so does not match.
func patchSQLite(space *memory.Space) error {
	const keyOffset, counterOffset, nonceOffset, blockSize = 16, 48, 52, 64
	for address := range space.FindBytes([]byte("expand 32-byte k")) {
		state, block := space.ReadBytes(address, blockSize), [blockSize]byte{}
		cipher, err := chacha20.NewUnauthenticatedCipher(state[keyOffset:counterOffset], state[nonceOffset:])
		if err != nil {
			return err
		}
		cipher.SetCounter(binary.LittleEndian.Uint32(state[counterOffset:]))
		cipher.XORKeyStream(block[:], block[:])
		if block == [blockSize]byte(space.ReadBytes(address+blockSize, blockSize)) && space.ReadInteger(address+2*blockSize, 1) <= blockSize {
			space.RandomizeBytes(address+keyOffset, 2*blockSize-keyOffset)
		}
	}
	return nil
}
