package artifacts

import (
	"context"

	"cirrus.example/cirrus/internal/model/artifact"
)

// CompareDates returns the results of artifact.ListAmbiguousDates and artifact.FindOldestAddedDate for two stored artifacts.
func (r *Repository) CompareDates(ctx context.Context, project, cachedDigest, servingDigest string) (ambiguousDates []int64, oldestAddedDate int64, err error) {
	fetch := func(ctx context.Context, digest string) ([]byte, error) {
		_, content, err := r.GetBlob(ctx, project, digest)
		return content, err
	}
	// Fetching twice lets a call wait without the manifests in memory.
	var totalSize int64
	for _, digest := range []string{cachedDigest, servingDigest} {
		content, err := fetch(ctx, digest)
		if err != nil {
			return nil, 0, err
		}
		totalSize = min(totalSize+int64(len(content)), artifact.MaxBlobSize)
	}
	if err := r.comparedManifestBytes.Acquire(ctx, totalSize); err != nil {
		return nil, 0, err
	}
	defer r.comparedManifestBytes.Release(totalSize)
	cached, err := artifact.FetchManifest(ctx, fetch, cachedDigest)
	if err != nil {
		return nil, 0, err
	}
	serving, err := artifact.FetchManifest(ctx, fetch, servingDigest)
	if err != nil {
		return nil, 0, err
	}
	ambiguousDates, err = artifact.ListAmbiguousDates(ctx, fetch, cached, serving)
	return ambiguousDates, artifact.FindOldestAddedDate(cached, serving), err
}
