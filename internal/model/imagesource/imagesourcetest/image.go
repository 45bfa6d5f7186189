// Package imagesourcetest makes images with go-containerregistry, for tests.
package imagesourcetest

import (
	"bytes"
	"io"
	"path/filepath"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/stretchr/testify/require"
)

// NewImage returns an image for linux/amd64 with the given tar archives as its layers.
func NewImage(t testing.TB, config v1.Config, archives ...[]byte) v1.Image {
	return NewImageFor(t, "amd64", config, archives...)
}

// NewImageFor is NewImage for any architecture.
func NewImageFor(t testing.TB, architecture string, config v1.Config, archives ...[]byte) v1.Image {
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{OS: "linux", Architecture: architecture, Config: config, RootFS: v1.RootFS{Type: "layers"}})
	require.NoError(t, err)
	for _, archive := range archives {
		layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(archive)), nil })
		require.NoError(t, err)
		image, err = mutate.AppendLayers(image, layer)
		require.NoError(t, err)
	}
	return image
}

// WriteArchive returns the path of a file in the format of `docker save`.
func WriteArchive(t testing.TB, image v1.Image) string {
	path := filepath.Join(t.TempDir(), "image.tar")
	require.NoError(t, tarball.WriteToFile(path, name.MustParseReference("localhost/test:latest"), image))
	return path
}
