// Package artifact defines the stored form of an app's directory, of a Layer and of
// an Image: a manifest and the content-addressed blobs that it lists.
//
// The blobs, concatenated, are the contents of the regular files in manifest
// order. Small files share a blob, so that 20,000 files cost about a hundred
// uploads and fsyncs. A boundary depends only on the file before it, so a
// change to one file changes only the blobs around it. The manifest is itself a
// blob, and its digest names the artifact.
package artifact

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// Limits of one artifact.
const (
	MaxEntryCount = 250_000
	MaxTotalSize  = 8 << 30
	// MaxBlobSize bounds uncompressed content. Only a manifest exceeds maxChunkSize.
	MaxBlobSize = 48 << 20

	maxChunkSize = 4 << 20
	// parallelism bounds the blobs that one transfer holds in memory.
	parallelism = 8
	// maxTransferBytes bounds their content, which is briefly in memory in three forms.
	maxTransferBytes = 2 * maxChunkSize
	// coderCount bounds the concurrent compressions, and the verifications. Each has a buffer of maxChunkSize bytes.
	coderCount = 4
)

// FetchFunc returns the uncompressed and verified content of a blob.
type FetchFunc func(ctx context.Context, digest string) ([]byte, error)

// The constructors fail only for invalid options, and these are constants.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(coderCount),
			zstd.WithLowerEncoderMem(true))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxChunkSize), zstd.WithDecoderConcurrency(parallelism))
		return decoder
	})
	getLargeBlobDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxBlobSize), zstd.WithDecoderConcurrency(1))
		return decoder
	})
)

// largeBlobMutex serializes the work on content above maxChunkSize, to which an upload of a few KiB can expand.
var largeBlobMutex sync.Mutex

// ComputeDigest returns the hexadecimal SHA-256 of uncompressed content.
func ComputeDigest(content []byte) string {
	sum := sha256.Sum256(content)
	return hex.EncodeToString(sum[:])
}

// ValidateDigest checks the form of digest, which makes it safe as a file name.
func ValidateDigest(digest string) error {
	if len(digest) != 2*sha256.Size || strings.Trim(digest, "0123456789abcdef") != "" {
		return fmt.Errorf("digest %.80q is not a SHA-256 hash in lowercase hexadecimal", digest)
	}
	return nil
}

// ParseDigest returns the binary form of digest, which takes half the memory.
func ParseDigest(digest string) (hash [sha256.Size]byte, err error) {
	if err = ValidateDigest(digest); err == nil {
		_, err = hex.Decode(hash[:], []byte(digest))
	}
	return hash, err
}

// EncodeBlob returns the form in which content is transferred and stored.
func EncodeBlob(content []byte) []byte {
	return getEncoder().EncodeAll(content, nil)
}

// NewBlobVerifier returns a function that checks an encoded blob against digest.
func NewBlobVerifier(digest string) func(data []byte) error {
	return func(data []byte) error {
		_, err := VerifyBlob(digest, data)
		return err
	}
}

var (
	verificationSlots   = make(chan struct{}, coderCount)
	verificationBuffers = sync.Pool{New: func() any { return new([maxChunkSize]byte) }}
)

// VerifyBlob is DecodeBlob for a caller that needs only the size. It allocates nothing for the content of a file.
func VerifyBlob(digest string, data []byte) (contentSize int, err error) {
	verificationSlots <- struct{}{}
	buffer := verificationBuffers.Get().(*[maxChunkSize]byte)
	content, err := decodeWith(getDecoder(), buffer[:0], digest, data)
	verificationBuffers.Put(buffer)
	<-verificationSlots // A large blob must not delay the others while it waits.
	if isTooLarge(err) {
		content, err = decodeLargeBlob(digest, data)
	}
	return len(content), err
}

// DecodeBlob is the inverse of EncodeBlob. It verifies the content against digest.
func DecodeBlob(digest string, data []byte) ([]byte, error) {
	content, err := decodeWith(getDecoder(), nil, digest, data)
	if isTooLarge(err) {
		return decodeLargeBlob(digest, data)
	}
	return content, err
}

func isTooLarge(err error) bool {
	return errors.Is(err, zstd.ErrDecoderSizeExceeded) || errors.Is(err, zstd.ErrWindowSizeExceeded)
}

func decodeLargeBlob(digest string, data []byte) ([]byte, error) {
	largeBlobMutex.Lock()
	defer largeBlobMutex.Unlock()
	return decodeWith(getLargeBlobDecoder(), nil, digest, data)
}

func decodeWith(decoder *zstd.Decoder, buffer []byte, digest string, data []byte) ([]byte, error) {
	content, err := decoder.DecodeAll(data, buffer)
	if err != nil {
		return nil, fmt.Errorf("decompress blob %s: %w", digest, err)
	}
	if actual := ComputeDigest(content); actual != digest {
		return nil, fmt.Errorf("blob %s is corrupt: its content has digest %s", digest, actual)
	}
	return content, nil
}
