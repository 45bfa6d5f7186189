package reseed

import (
	"encoding/binary"

	"golang.org/x/crypto/chacha20"
	"golang.org/x/sys/unix"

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
	findSQLiteRC4(space)
	return nil
}

// findSQLiteRC4 reports the generator of SQLite before 3.40 in the static data of a library or program.
func findSQLiteRC4(space *memory.Space) {
	const maxStaticDataSize = 16 << 20
	for index, area := range space.Areas {
		if area.File.Inode == 0 || area.Shared || area.Protection&unix.PROT_WRITE == 0 {
			continue
		}
		if following := space.Areas[index+1:]; len(following) > 0 && following[0].Start == area.End && following[0].File.Inode == 0 {
			area.End = following[0].End // the rest of .bss
		}
		if hasRC4State(space.ReadBytes(area.Start, int(min(area.Size(), maxStaticDataSize)))) && hasConstant(space, area.Path, "SQLite format 3") {
			space.ReportHazard("%q has used the generator of an SQLite before 3.40", area.Path)
		}
	}
}

// hasRC4State reports whether data has a true flag, two indexes and a shuffled permutation of all bytes.
func hasRC4State(data []byte) bool {
	const headerSize, tableSize, maxFixedPointCount = 3, 256, 32
	var nextStarts [tableSize]int // for each value, the offset after its last occurrence
	start := 0                    // of the longest run of distinct values that ends at offset
	for offset, value := range data {
		start, nextStarts[value] = max(start, nextStarts[value]), offset+1
		if offset+1-start < tableSize || start < headerSize || data[start-headerSize] != 1 {
			continue
		}
		fixedPointCount := 0
		for index, entry := range data[start : offset+1] {
			if int(entry) == index {
				fixedPointCount++
			}
		}
		if fixedPointCount <= maxFixedPointCount {
			return true
		}
	}
	return false
}
