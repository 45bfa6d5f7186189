package images

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/model/imagefs"
	"cirrus.example/cirrus/internal/util/checkedfile"
)

var _ imagefs.Reader = (*Store)(nil)

// Lstat implements imagefs.Reader.
func (s *Store) Lstat(tree, name string) (imagefs.File, error) {
	index, err := s.loadIndex(tree)
	if err != nil {
		return imagefs.File{}, err
	}
	return index.Lstat(name)
}

// ReadDir implements imagefs.Reader.
func (s *Store) ReadDir(tree, name string) ([]imagefs.File, error) {
	index, err := s.loadIndex(tree)
	if err != nil {
		return nil, err
	}
	return index.ReadDir(name)
}

// ReadAt implements imagefs.Reader.
func (s *Store) ReadAt(content imagefs.Content, buffer []byte, offset int64) error {
	directory := s.artifacts.FormatPath(content.Layer)
	err := content.ReadExtents(buffer, offset, func(digest string, buffer []byte, offset int64) error {
		return s.checker.ReadAt(directory, digest, buffer, offset)
	})
	return hideCause(err, "layer", content.Layer)
}

// hideCause wraps nothing, because a file that is missing on the disk must not appear as one that the image lacks.
func hideCause(err error, kind, name string) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("read %s %.200s: %s", kind, name, err.Error())
}

func (s *Store) loadIndex(tree string) (imagefs.Index, error) {
	if index := s.indexes.findIndex(tree); index != nil {
		return index, nil
	}
	value, err, _ := s.builds.Do(tree, func() (any, error) {
		index, err := checkedfile.Read(s.formatPath(tree))
		if err != nil {
			slog.Error("building the tree of an image again", "cause", err)
			index, err = s.rebuildIndex(tree)
		}
		if err == nil {
			s.indexes.addIndex(tree, index)
		}
		return imagefs.Index(index), err
	})
	return value.(imagefs.Index), hideCause(err, "tree", tree)
}

func (s *Store) rebuildIndex(tree string) (imagefs.Index, error) {
	image, err := s.findSource(tree)
	if err != nil {
		return nil, err
	}
	trees, err := s.buildTrees(tree, image)
	if err != nil {
		return nil, err
	}
	index := trees.Private
	if strings.HasPrefix(tree, baseTreePrefix) {
		index = trees.Base
	}
	if err := checkedfile.Write(s.formatPath(tree), index); err != nil {
		slog.Warn("cannot store the tree of an image", "error", err)
	}
	return index, nil
}

// findSource returns an image that has the tree.
func (s *Store) findSource(tree string) (*artifact.Image, error) {
	digests, isBase := strings.CutPrefix(tree, baseTreePrefix)
	if !isBase {
		image, err := s.FindImage(s.ctx, tree)
		if image == nil && err == nil {
			err = errors.New("the host does not have the image")
		}
		return image, err
	}
	image := &artifact.Image{}
	for digest := range strings.SplitSeq(digests, ",") {
		image.Layers = append(image.Layers, artifact.LayerReference{Digest: digest, IsPublished: true})
	}
	return image, nil
}
