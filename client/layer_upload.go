package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/model/imagesource"
)

// These bound the memory of an upload, whatever the size of the image.
const (
	maxConcurrentLayers = 2
	maxConcurrentBlobs  = 4
)

// layerUpload converts the layers of one image as they are read, and uploads their blobs.
type layerUpload struct {
	uploader
	blobSlots *semaphore.Weighted

	// mutex also keeps the calls of progress from overlapping.
	mutex                    sync.Mutex
	progress                 ProgressFunc
	throttle                 rate.Sometimes
	entryCount               int
	totalSize                int64
	readBytes, uploadedBytes int64
}

func newLayerUpload(destination uploader, progress ProgressFunc) *layerUpload {
	return &layerUpload{
		uploader: destination, blobSlots: semaphore.NewWeighted(maxConcurrentBlobs),
		progress: progress, throttle: rate.Sometimes{Interval: time.Second},
	}
}

// addToTotals returns an error as soon as the image is past its limits.
func (u *layerUpload) addToTotals(entryCount int, size int64) error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.entryCount, u.totalSize = u.entryCount+entryCount, u.totalSize+size
	return artifact.CheckImageLimits(u.entryCount, u.totalSize)
}

// uploadLayers does not open the layers that are in stored.
func (u *layerUpload) uploadLayers(ctx context.Context, layers []imagesource.Layer, stored []*cirrusv1.StoredLayer) ([]artifact.LayerReference, error) {
	references := make([]artifact.LayerReference, len(layers))
	var missingIndexes []int
	var publishedCount int
	for index, layer := range layers {
		position := slices.IndexFunc(stored, func(found *cirrusv1.StoredLayer) bool { return found.DiffId == layer.DiffID })
		if position < 0 {
			missingIndexes = append(missingIndexes, index)
			continue
		}
		found := stored[position]
		references[index] = artifact.LayerReference{Digest: found.Digest, IsPublished: found.IsPublished}
		if found.IsPublished {
			publishedCount++
		}
		if err := u.addToTotals(int(found.EntryCount), found.SizeBytes); err != nil {
			return nil, err
		}
	}
	u.progress.report("layers: %d in a base, %d already uploaded, %d new",
		publishedCount, len(layers)-publishedCount-len(missingIndexes), len(missingIndexes))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLayers)
	for _, index := range missingIndexes {
		group.Go(func() (err error) {
			if references[index].Digest, err = u.uploadLayer(groupContext, layers[index]); err != nil {
				return fmt.Errorf("layer %d (sha256:%.12s): %w", index+1, layers[index].DiffID, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if len(missingIndexes) > 0 {
		u.reportBytes()
	}
	return references, nil
}

// uploadLayer uploads the manifest last, and only if the archive was intact.
func (u *layerUpload) uploadLayer(ctx context.Context, source imagesource.Layer) (digest string, err error) {
	input, err := source.Open(ctx)
	if err != nil {
		return "", err
	}
	defer input.Close()
	uploads, uploadContext := errgroup.WithContext(ctx)
	layer, err := artifact.ImportLayer(input, artifact.LayerSink{
		CountEntry: func(size int64) error { return cmp.Or(uploadContext.Err(), u.addToTotals(1, size)) },
		PutBlob: func(digest string, content []byte) error {
			return u.startUpload(uploadContext, uploads, digest, content)
		},
	})
	if err := cmp.Or(uploads.Wait(), err); err != nil {
		return "", err
	}
	if layer.DiffID != source.DiffID {
		return "", fmt.Errorf("the layer is corrupt: its archive has digest sha256:%s", layer.DiffID)
	}
	content, err := layer.Encode()
	if err != nil {
		return "", err
	}
	digest = artifact.ComputeDigest(content)
	_, err = u.uploadIfMissing(ctx, digest, content)
	return digest, err
}

func (u *layerUpload) startUpload(ctx context.Context, uploads *errgroup.Group, digest string, content []byte) error {
	if err := u.blobSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	content = slices.Clone(content)
	uploads.Go(func() error {
		defer u.blobSlots.Release(1)
		wasMissing, err := u.uploadIfMissing(ctx, digest, content)
		u.mutex.Lock()
		defer u.mutex.Unlock()
		if u.readBytes += int64(len(content)); wasMissing {
			u.uploadedBytes += int64(len(content))
		}
		if err == nil {
			u.throttle.Do(u.reportBytes)
		}
		return err
	})
	return nil
}

func (u *layerUpload) reportBytes() {
	u.progress.report("read %s of new layers, and uploaded the %s that the project lacked",
		humanize.IBytes(uint64(u.readBytes)), humanize.IBytes(uint64(u.uploadedBytes)))
}

func (u uploader) uploadIfMissing(ctx context.Context, digest string, content []byte) (wasMissing bool, err error) {
	missing, err := u.FindMissingBlobs(ctx, []string{digest})
	if err != nil || len(missing) == 0 {
		return false, err
	}
	return true, u.UploadBlob(ctx, digest, artifact.EncodeBlob(content))
}
