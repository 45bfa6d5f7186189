// Package imagefstest holds images in memory, for the tests of the code that merges or runs them.
package imagefstest

import (
	"archive/tar"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/model/imagefs"
)

// Member is one member of a layer's archive. A zero Typeflag selects a directory for a name
// that ends in "/", a symbolic link if Linkname is set, and otherwise a regular file.
type Member struct {
	Name, Content, Linkname string
	Typeflag                byte
	// Mode defaults to 0755.
	Mode            int64
	UserID, GroupID int
	// ModTime is in Unix seconds.
	ModTime int64
}

// EncodeLayer returns an uncompressed tar archive.
func EncodeLayer(t testing.TB, members ...Member) []byte {
	var output bytes.Buffer
	archive := tar.NewWriter(&output)
	for _, member := range members {
		if member.Linkname != "" {
			member.Typeflag = cmp.Or(member.Typeflag, tar.TypeSymlink)
		}
		require.NoError(t, archive.WriteHeader(&tar.Header{
			Name: member.Name, Linkname: member.Linkname, Typeflag: member.Typeflag, Size: int64(len(member.Content)),
			Mode: cmp.Or(member.Mode, 0o755), Uid: member.UserID, Gid: member.GroupID, ModTime: time.Unix(member.ModTime, 0),
		}))
		_, err := io.WriteString(archive, member.Content)
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	return output.Bytes()
}

// Store implements imagefs.Reader and imagefs.LayerStore. The zero value is empty, and safe for concurrent use.
type Store struct {
	blobs sync.Map // uncompressed content by digest
	trees sync.Map // imagefs.Index by name
}

// PutBlob stores a copy of content.
func (s *Store) PutBlob(digest string, content []byte) error {
	s.blobs.Store(digest, slices.Clone(content))
	return nil
}

// GetBlob returns nil for an unknown digest.
func (s *Store) GetBlob(digest string) []byte {
	value, _ := s.blobs.Load(digest)
	content, _ := value.([]byte)
	return content
}

// ImportLayer converts an archive, and returns the layer's digest.
func (s *Store) ImportLayer(archive io.Reader) (string, error) {
	layer, err := artifact.ImportLayer(archive, artifact.LayerSink{PutBlob: s.PutBlob})
	if err != nil {
		return "", err
	}
	content, err := layer.Encode()
	if err != nil {
		return "", err
	}
	digest := artifact.ComputeDigest(content)
	return digest, s.PutBlob(digest, content)
}

// ImportImage converts archives, of which the first baseLayerCount count as published.
func (s *Store) ImportImage(t testing.TB, config artifact.ImageConfig, baseLayerCount int, archives ...[]byte) *artifact.Image {
	image := &artifact.Image{Config: config}
	for index, archive := range archives {
		digest, err := s.ImportLayer(bytes.NewReader(archive))
		require.NoError(t, err)
		image.Layers = append(image.Layers, artifact.LayerReference{Digest: digest, IsPublished: index < baseLayerCount})
	}
	return image
}

// BuildRoot merges an image whose layers are in s.
func (s *Store) BuildRoot(image *artifact.Image) (*imagefs.Root, error) {
	trees, err := imagefs.BuildTrees(image, s)
	if err != nil {
		return nil, err
	}
	root := &imagefs.Root{Tree: s.addTree(trees.Private), Process: trees.Process}
	if trees.Base != nil {
		root.BaseTree = s.addTree(trees.Base)
	}
	return root, nil
}

func (s *Store) addTree(index imagefs.Index) (name string) {
	name = artifact.ComputeDigest(index)
	s.trees.Store(name, index)
	return name
}

func (s *Store) getTree(name string) imagefs.Index {
	value, _ := s.trees.Load(name)
	return value.(imagefs.Index)
}

// LoadLayer implements imagefs.LayerStore.
func (s *Store) LoadLayer(reference artifact.LayerReference) (string, *artifact.Layer, error) {
	description, err := artifact.Parse(s.GetBlob(reference.Digest))
	return reference.Digest, description.Layer, err
}

// Lstat implements imagefs.Reader.
func (s *Store) Lstat(tree, name string) (imagefs.File, error) { return s.getTree(tree).Lstat(name) }

// ReadDir implements imagefs.Reader.
func (s *Store) ReadDir(tree, name string) ([]imagefs.File, error) {
	return s.getTree(tree).ReadDir(name)
}

// ReadAt implements imagefs.Reader.
func (s *Store) ReadAt(content imagefs.Content, buffer []byte, offset int64) error {
	return content.ReadExtents(buffer, offset, func(digest string, buffer []byte, offset int64) error {
		if count := copy(buffer, s.GetBlob(digest)[offset:]); count < len(buffer) {
			return fmt.Errorf("blob %s has %d bytes at offset %d, expected %d", digest, count, offset, len(buffer))
		}
		return nil
	})
}
