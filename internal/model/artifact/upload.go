package artifact

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// Uploader is the destination of Source.Upload.
type Uploader interface {
	// FindMissingBlobs returns those of digests that must be uploaded.
	FindMissingBlobs(ctx context.Context, digests []string) ([]string, error)
	// UploadBlob stores the result of EncodeBlob. It is called concurrently.
	UploadBlob(ctx context.Context, digest string, data []byte) error
}

// ProgressFunc receives uncompressed byte counts of the missing blobs. Calls do not overlap.
type ProgressFunc func(uploadedBytes, totalBytes int64)

// Upload sends the blobs that uploader lacks. progress may be nil.
func (s *Source) Upload(ctx context.Context, uploader Uploader, progress ProgressFunc) error {
	indexes := make(map[string]int, len(s.Manifest.Blobs))
	for index, blob := range s.Manifest.Blobs {
		indexes[blob.Digest] = index
	}
	missing, err := uploader.FindMissingBlobs(ctx, append(slices.Collect(maps.Keys(indexes)), s.Digest))
	if err != nil {
		return err
	}
	var totalBytes, uploadedBytes int64
	for _, digest := range missing {
		if index, found := indexes[digest]; found {
			totalBytes += s.Manifest.Blobs[index].Size
		}
	}
	var progressMutex sync.Mutex
	return forEachIndex(ctx, len(missing), func(ctx context.Context, missingIndex int) error {
		digest := missing[missingIndex]
		index, isFileContent := indexes[digest]
		if !isFileContent {
			return uploader.UploadBlob(ctx, s.Digest, EncodeBlob(s.manifestContent))
		}
		content, err := readBlob(s.directory, s.Manifest.Blobs[index], s.segments[index])
		if err != nil {
			return err
		}
		if ComputeDigest(content) != digest {
			parts := s.segments[index]
			return fmt.Errorf("a file between %s and %s changed during the upload; deploy again", parts[0].entry.Path, parts[len(parts)-1].entry.Path)
		}
		if err := uploader.UploadBlob(ctx, digest, EncodeBlob(content)); err != nil || progress == nil {
			return err
		}
		progressMutex.Lock()
		defer progressMutex.Unlock()
		uploadedBytes += int64(len(content))
		progress(uploadedBytes, totalBytes)
		return nil
	})
}
