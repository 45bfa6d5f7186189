package seal

import (
	"bytes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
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

// SealFile encrypts the file at sourcePath into a new, fsynced file at targetPath.
func (k *Key) SealFile(targetPath, sourcePath, context string) error {
	return convertFile(targetPath, sourcePath, func(target, source *os.File, size int64) error {
		header := append([]byte(fileMagic), make([]byte, saltSize)...)
		rand.Read(header[len(fileMagic):])
		header = binary.BigEndian.AppendUint64(header, uint64(size))
		if _, err := target.Write(header); err != nil {
			return err
		}
		err := k.processChunks(header, context, size, func(aead cipher.AEAD, c chunk) error {
			if _, err := source.ReadAt(c.getPlaintext(), c.plainOffset); err != nil {
				return err
			}
			_, err := target.WriteAt(aead.Seal(c.buffer[:0], c.nonce, c.getPlaintext(), nil), c.sealedOffset)
			return err
		})
		return errors.Join(err, target.Sync())
	})
}

// OpenFile is the inverse of SealFile. Chunks of zeros become holes, and the result is not fsynced.
func (k *Key) OpenFile(targetPath, sourcePath, context string) error {
	return convertFile(targetPath, sourcePath, func(target, source *os.File, sealedSize int64) error {
		header := make([]byte, fileHeaderSize)
		if _, err := io.ReadFull(source, header); err != nil || !bytes.HasPrefix(header, []byte(fileMagic)) {
			return fmt.Errorf("%w: %s has no valid header", ErrCorruptFile, sourcePath)
		}
		size := int64(binary.BigEndian.Uint64(header[fileHeaderSize-8:]))
		if size < 0 || sealedSize != int64(fileHeaderSize)+size+countChunks(size)*tagSize {
			return fmt.Errorf("%w: %s has %d bytes for a plaintext of %d", ErrCorruptFile, sourcePath, sealedSize, size)
		}
		if err := target.Truncate(size); err != nil {
			return err
		}
		return k.processChunks(header, context, size, func(aead cipher.AEAD, c chunk) error {
			if _, err := source.ReadAt(c.buffer, c.sealedOffset); err != nil {
				return err
			}
			plaintext, err := aead.Open(c.buffer[:0], c.nonce, c.buffer, nil)
			if err != nil {
				return fmt.Errorf("%w: %s fails authentication at offset %d", ErrCorruptFile, sourcePath, c.sealedOffset)
			}
			if !bytes.Equal(plaintext, zeroChunk[:len(plaintext)]) {
				_, err = target.WriteAt(plaintext, c.plainOffset)
			}
			return err
		})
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

// convertFile creates targetPath with the mode of sourcePath and calls convert.
func convertFile(targetPath, sourcePath string, convert func(target, source *os.File, sourceSize int64) error) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	}
	target, err := os.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, info.Mode().Perm())
	if err != nil {
		return err
	}
	return errors.Join(convert(target, source, info.Size()), target.Close())
}
