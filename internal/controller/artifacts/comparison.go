package artifacts

import (
	"context"

	"cirrus.example/cirrus/internal/model/artifact"
)

// ListAmbiguousDates is artifact.ListAmbiguousDates for two stored artifacts.
func (r *Repository) ListAmbiguousDates(ctx context.Context, project, cachedDigest, servingDigest string) ([]int64, error) {
	fetch := func(ctx context.Context, digest string) ([]byte, error) {
		_, content, err := r.GetBlob(ctx, project, digest)
		return content, err
	}
	// Fetching twice lets a call wait without the manifests in memory.
	var totalSize int64
	for _, digest := range []string{cachedDigest, servingDigest} {
		content, err := fetch(ctx, digest)
		if err != nil {
			return nil, err
		}
		totalSize = min(totalSize+int64(len(content)), artifact.MaxBlobSize)
	}
	if err := r.comparedManifestBytes.Acquire(ctx, totalSize); err != nil {
		return nil, err
	}
	defer r.comparedManifestBytes.Release(totalSize)
	cached, err := artifact.FetchManifest(ctx, fetch, cachedDigest)
	if err != nil {
		return nil, err
	}
	serving, err := artifact.FetchManifest(ctx, fetch, servingDigest)
	if err != nil {
		return nil, err
	}
	return artifact.ListAmbiguousDates(ctx, fetch, cached, serving)
}
