// Package pagefile stores a logical file of pages compressed, encrypted and
// authenticated, so that any page can be read without reading the others.
//
// Each page belongs to a Tier. The pages of one tier are packed, in logical order,
// into chunks of LZ4 and AES-256-GCM. The stored file is
//
//	Cold chunks | Hot chunks | Written chunks | Startup chunks | index | footer
//
// The index maps logical pages to tiers, or to the pages of a base file. Pages of
// zeros are not stored. The cipher's key is derived from the caller's Key and the
// footer's random salt, and the nonce is the chunk's tier and number, so a chunk
// is valid only at its position in its file.
package pagefile

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
)

// PageSize is the granularity of tiers and of references to a base file.
const PageSize = 4096

// ErrCorrupt means that a file or its base is missing, damaged or replaced, or has another key.
var ErrCorrupt = errors.New("snapshot image is corrupt")

// Key encrypts files. One key may be used for any number of them.
type Key = [32]byte

// ID identifies one result of Writer.Finish and its copies.
type ID uint64

// Tier tells when a restore needs a page.
type Tier uint32

const (
	// Cold pages are decoded when the app accesses them.
	Cold Tier = iota
	// Hot pages are the working set, which is loaded before the app runs.
	Hot
	// Written pages are the part of the working set that each wake is expected to change.
	// They have their own chunks, which the wakes of later generations need not decode.
	Written
	// Startup pages are loaded before the restore program runs.
	Startup

	tierCount
	// inBase is the tier of an extent whose pages are in the base file.
	inBase
	// indexTier is used only in the nonce of the index.
	indexTier
	// hotInBase is inBase for Hot pages that are also Hot in the base.
	hotInBase
)

func (t Tier) isInBase() bool { return t == inBase || t == hotInBase }

const (
	// A miss decodes a whole chunk, so Cold chunks are small. The others fill LZ4's window.
	coldChunkPageCount, hotChunkPageCount = 4, 16

	// MaxHotPageCount and maxStartupPageCount bound what delays a restore. Further pages go to a lower tier.
	MaxHotPageCount     = 96 << 20 / PageSize
	maxStartupPageCount = 4 << 20 / PageSize

	tagSize = 16
)

func (t Tier) getChunkPageCount() uint32 {
	if t == Cold {
		return coldChunkPageCount
	}
	return hotChunkPageCount
}

// magic includes the format version.
var magic = [8]byte{'C', 'R', 'P', 'A', 'G', 'E', 0, 2}

// footer is the only part of a file that is not encrypted.
type footer struct {
	Salt      [32]byte
	IndexSize uint64
	Magic     [8]byte
}

const footerSize = 48

func (f *footer) getID() ID { return ID(binary.LittleEndian.Uint64(f.Salt[:])) }

func (f *footer) deriveCipher(key Key) (cipher.AEAD, error) {
	derived, err := hkdf.Key(sha256.New, key[:], f.Salt[:], "cirrus page file", len(key))
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(derived)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

func makeNonce(tier Tier, chunkNumber uint32) []byte {
	nonce := make([]byte, 12)
	binary.LittleEndian.PutUint32(nonce, uint32(tier))
	binary.LittleEndian.PutUint32(nonce[4:], chunkNumber)
	return nonce
}
