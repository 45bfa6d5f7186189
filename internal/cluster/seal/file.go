package seal

import (
	"bytes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// A sealed file is a header (magic, salt, plaintext size) and then AES-GCM
// chunks at fixed offsets, so that they can be processed in parallel. The key
// is derived from the header and the context, and the nonce is the chunk's index.
const (
	fileMagic      = "CRSEAL\x00\x01"
	saltSize       = 32
	fileHeaderSize = len(fileMagic) + saltSize + 8
	chunkSize      = 256 << 10
	tagSize        = 16
	maxWorkerCount = 4
)

// ErrCorruptFile means that a sealed file is damaged, or has another key or context.
var ErrCorruptFile = errors.New("sealed file is corrupt")

var zeroChunk [chunkSize]byte

// chunk locates one chunk in both forms of the file.
type chunk struct {
	plainOffset, sealedOffset int64
	nonce                     []byte
	buffer                    []byte // as long as the plaintext and its tag
}

func (c chunk) getPlaintext() []byte { return c.buffer[:len(c.buffer)-tagSize] }

// SealFile encrypts source into the empty file target. OpenFile needs the same context.
func (k *Key) SealFile(target, source *os.File, context string) error {
	info, err := source.Stat()
	if err != nil {
		return err
	}
	header := append([]byte(fileMagic), make([]byte, saltSize)...)
	rand.Read(header[len(fileMagic):])
	header = binary.BigEndian.AppendUint64(header, uint64(info.Size()))
	if _, err := target.WriteAt(header, 0); err != nil {
		return err
	}
	return k.processChunks(header, context, info.Size(), func(aead cipher.AEAD, c chunk) error {
		if _, err := source.ReadAt(c.getPlaintext(), c.plainOffset); err != nil {
			return err
		}
		_, err := target.WriteAt(aead.Seal(c.buffer[:0], c.nonce, c.getPlaintext(), nil), c.sealedOffset)
		return err
	})
}

// IsSealedFile reports whether file starts like a result of SealFile.
func IsSealedFile(file *os.File) bool {
	magic := make([]byte, len(fileMagic))
	_, err := file.ReadAt(magic, 0)
	return err == nil && string(magic) == fileMagic
}

// OpenFile decrypts source into the empty file target. Chunks of zeros become holes.
func (k *Key) OpenFile(target, source *os.File, context string) error {
	info, err := source.Stat()
	if err != nil {
		return err
	}
	header := make([]byte, fileHeaderSize)
	if _, err := source.ReadAt(header, 0); err != nil {
		return fmt.Errorf("%w: read header of %s: %w", ErrCorruptFile, source.Name(), err)
	}
	size := int64(binary.BigEndian.Uint64(header[fileHeaderSize-8:]))
	if size < 0 || info.Size() != int64(fileHeaderSize)+size+countChunks(size)*tagSize {
		return fmt.Errorf("%w: %s has %d bytes for a plaintext of %d", ErrCorruptFile, source.Name(), info.Size(), size)
	}
	if err := target.Truncate(size); err != nil {
		return err
	}
	return k.processChunks(header, context, size, func(aead cipher.AEAD, c chunk) error {
		if _, err := source.ReadAt(c.buffer, c.sealedOffset); err != nil {
			return fmt.Errorf("%w: %w", ErrCorruptFile, err)
		}
		plaintext, err := aead.Open(c.buffer[:0], c.nonce, c.buffer, nil)
		if err != nil {
			return fmt.Errorf("%w: %s fails authentication at offset %d", ErrCorruptFile, source.Name(), c.sealedOffset)
		}
		if !bytes.Equal(plaintext, zeroChunk[:len(plaintext)]) {
			_, err = target.WriteAt(plaintext, c.plainOffset)
		}
		return err
	})
}

// countChunks is at least 1, so that an empty file is authenticated too.
func countChunks(size int64) int64 { return size/chunkSize + 1 }

func (k *Key) processChunks(header []byte, context string, size int64, process func(cipher.AEAD, chunk) error) error {
	block, err := k.deriveCipher(header, "file "+context)
	if err != nil {
		return err
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		return err
	}
	var workers errgroup.Group
	var startedCount atomic.Int64
	chunkCount := countChunks(size)
	for range min(chunkCount, maxWorkerCount, int64(runtime.GOMAXPROCS(0))) {
		workers.Go(func() error {
			buffer, nonce := make([]byte, min(size, chunkSize)+tagSize), make([]byte, aead.NonceSize())
			for index := startedCount.Add(1) - 1; index < chunkCount; index = startedCount.Add(1) - 1 {
				binary.BigEndian.PutUint64(nonce, uint64(index))
				err := process(aead, chunk{
					plainOffset:  index * chunkSize,
					sealedOffset: int64(fileHeaderSize) + index*(chunkSize+tagSize),
					nonce:        nonce,
					buffer:       buffer[:min(size-index*chunkSize, chunkSize)+tagSize],
				})
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return workers.Wait()
}
