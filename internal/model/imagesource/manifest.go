package imagesource

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"cirrus.example/cirrus/internal/model/artifact"
)

const maxIndexDepth = 4

// repository is a registry's repository or an OCI layout.
type repository interface {
	openManifest(ctx context.Context, digest v1.Hash) (io.ReadCloser, error)
	openBlob(ctx context.Context, digest v1.Hash) (io.ReadCloser, error)
}

// manifest has the fields of an index and of an image's manifest, whose mediaType is optional.
type manifest struct {
	Manifests []v1.Descriptor
	Config    v1.Descriptor
	Layers    []v1.Descriptor
}

func parseManifest(document []byte) (parsed manifest, err error) {
	if err := json.Unmarshal(document, &parsed); err != nil {
		return manifest{}, fmt.Errorf("parse its manifest: %.300s", err.Error())
	}
	return parsed, nil
}

// readVerified returns the document with the given digest.
func readVerified(ctx context.Context, open func(context.Context, v1.Hash) (io.ReadCloser, error), digest v1.Hash) ([]byte, error) {
	if err := artifact.ValidateDigest(digest.Hex); err != nil {
		return nil, err
	}
	document, err := readDocument(open(ctx, digest))
	if actual := artifact.ComputeDigest(document); err == nil && actual != digest.Hex {
		return nil, fmt.Errorf("blob %s is corrupt: its content has digest sha256:%s", digest, actual)
	}
	return document, err
}

// resolveManifest follows indexes to the image for linux/amd64. It also returns the image's ID.
func resolveManifest(ctx context.Context, source repository, current manifest) (*Image, v1.Hash, error) {
	for depth := 0; len(current.Manifests) > 0; depth++ {
		if depth == maxIndexDepth {
			return nil, v1.Hash{}, fmt.Errorf("it has more than %d levels of indexes", maxIndexDepth)
		}
		selected, err := selectPlatform(current.Manifests)
		if err != nil {
			return nil, v1.Hash{}, err
		}
		document, err := readVerified(ctx, source.openManifest, selected.Digest)
		if err == nil {
			current, err = parseManifest(document)
		}
		if err != nil {
			return nil, v1.Hash{}, err
		}
	}
	if !current.Config.MediaType.IsConfig() {
		return nil, v1.Hash{}, fmt.Errorf("%w: its configuration has the media type %.100q", errNoImage, current.Config.MediaType)
	}
	var openers []func(context.Context) (io.ReadCloser, error)
	var compressedSize int64
	for _, layer := range current.Layers {
		compressedSize += min(max(layer.Size, 0), 2*artifact.MaxTotalSize)
		openers = append(openers, func(ctx context.Context) (io.ReadCloser, error) { return source.openBlob(ctx, layer.Digest) })
	}
	// An archive exceeds its files by at most a header and the padding for each.
	const maxEntryOverhead = 2048
	if err := artifact.CheckImageLimits(0, compressedSize-maxEntryOverhead*artifact.MaxImageEntryCount); err != nil {
		return nil, v1.Hash{}, err
	}
	document, err := readVerified(ctx, source.openBlob, current.Config.Digest)
	if err != nil {
		return nil, v1.Hash{}, err
	}
	image, err := newImage(document, openers)
	return image, current.Config.Digest, err
}

// selectPlatform prefers the variant that runs on most CPUs, and then a descriptor that names no platform.
func selectPlatform(descriptors []v1.Descriptor) (v1.Descriptor, error) {
	var supported, unspecified []v1.Descriptor
	var otherPlatforms []string
	for _, descriptor := range descriptors {
		switch platform := descriptor.Platform; {
		case platform == nil:
			unspecified = append(unspecified, descriptor)
		case isSupported(*platform):
			supported = append(supported, descriptor)
		case platform.OS != "unknown": // An attestation has that.
			otherPlatforms = append(otherPlatforms, formatPlatform(*platform))
		}
	}
	slices.SortStableFunc(supported, func(a, b v1.Descriptor) int { return cmp.Compare(a.Platform.Variant, b.Platform.Variant) })
	if candidates := append(supported, unspecified...); len(candidates) > 0 {
		return candidates[0], nil
	}
	return v1.Descriptor{}, newPlatformError(otherPlatforms...)
}
