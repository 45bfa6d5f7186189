// Package images keeps the merged trees of a host's images, and reads them for instances.
//
// An image and each of its layers are artifacts in the host's cache, under the key PROJECT.DIGEST, so a
// project has one copy of a layer and all projects have one of a published layer. A tree is an index
// of those layers. It is derived from their manifests, and built again if it is missing or corrupt.
package images

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"cirrus.example/cirrus/internal/host/dircache"
	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/model/imagefs"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/util/checkedfile"
)

const (
	// baseTreePrefix precedes the comma-separated digests of a base tree's layers in its name.
	// The name of a private tree is the key of its image.
	baseTreePrefix = naming.BaseProject + "."
	// processSuffix names the file with an image's imagefs.Process, which is written after its trees.
	processSuffix = ".process"
)

// Checker is the part of artifactcheck.Checker that a Store uses.
type Checker interface {
	Check(ctx context.Context, key string) error
	LoadDescription(key string) (artifact.Description, error)
	ReadAt(directory, name string, buffer []byte, offset int64) error
}

// Store is safe for concurrent use.
type Store struct {
	ctx       context.Context
	directory string
	artifacts *dircache.Cache
	checker   Checker

	builds singleflight.Group
	// buildSlots bounds the merges that are in memory.
	buildSlots *semaphore.Weighted
	indexes    indexCache
}

// Open creates directory if needed. ctx bounds the repairs that reads start.
func Open(ctx context.Context, directory string, artifacts *dircache.Cache, checker Checker) (*Store, error) {
	return &Store{
		ctx: ctx, directory: directory, artifacts: artifacts, checker: checker,
		buildSlots: semaphore.NewWeighted(int64(max(2, runtime.NumCPU()/4))),
	}, os.MkdirAll(directory, 0o700)
}

// ListLayerKeys returns the keys of the layers of the image with the given key, in order.
func ListLayerKeys(imageKey string, image *artifact.Image) (keys []string) {
	for _, layer := range image.ListLayers() {
		keys = append(keys, formatLayerKey(imageKey, layer))
	}
	return keys
}

func formatLayerKey(imageKey string, layer artifact.LayerReference) string {
	project, _, _ := strings.Cut(imageKey, ".")
	return layer.GetProject(project) + "." + layer.Digest
}

// FindImage returns nil unless the host has an artifact with the given key that is an image. It repairs a corrupt one.
func (s *Store) FindImage(ctx context.Context, key string) (*artifact.Image, error) {
	image, err := s.readImage(key)
	if err != nil {
		if err := s.checker.Check(ctx, key); err != nil {
			return nil, err
		}
		return s.readImage(key)
	}
	return image, nil
}

// readImage relies on artifact.Description.Manifest: no directory can contain a file that is named by its own digest.
func (s *Store) readImage(key string) (*artifact.Image, error) {
	_, digest, _ := strings.Cut(key, ".")
	directory := s.artifacts.FormatPath(key)
	content, err := os.ReadFile(filepath.Join(directory, digest))
	if errors.Is(err, fs.ErrNotExist) && (!exists(s.formatPath(key)+processSuffix) || !exists(directory)) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if artifact.ComputeDigest(content) != digest {
		return nil, fmt.Errorf("the manifest of image %s is corrupt", key)
	}
	description, err := artifact.Parse(content)
	return description.Image, err
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// FormatBaseTree returns imagefs.Root.BaseTree, which is "" for an image that begins with no published layer.
func FormatBaseTree(image *artifact.Image) string {
	var digests []string
	for _, layer := range image.Layers[:image.CountBaseLayers()] {
		digests = append(digests, layer.Digest)
	}
	if len(digests) == 0 {
		return ""
	}
	return baseTreePrefix + strings.Join(digests, ",")
}

func (s *Store) formatPath(tree string) string {
	if strings.HasPrefix(tree, baseTreePrefix) {
		tree = baseTreePrefix + artifact.ComputeDigest([]byte(tree))
	}
	return filepath.Join(s.directory, tree)
}

// LoadRoot returns an error unless BuildRoot has succeeded for the image with the given key. It reads no tree.
func (s *Store) LoadRoot(key string, image *artifact.Image) (*imagefs.Root, error) {
	content, err := checkedfile.Read(s.formatPath(key) + processSuffix)
	if err != nil {
		return nil, err
	}
	root := &imagefs.Root{Tree: key, BaseTree: FormatBaseTree(image)}
	return root, json.Unmarshal(content, &root.Process)
}

// ReserveFunc charges disk space to the image's project until release is called, or refuses it.
type ReserveFunc func(byteCount int64) (release func(), err error)

// BuildRoot merges and stores an image whose layers the caller holds. The end of ctx ends only this caller's wait.
func (s *Store) BuildRoot(ctx context.Context, key string, image *artifact.Image, reserve ReserveFunc) (*imagefs.Root, error) {
	flight := s.builds.DoChan(key+processSuffix, func() (any, error) {
		if _, err := s.LoadRoot(key, image); err == nil {
			return nil, nil // Another flight ended between the caller's check and this one's start.
		}
		trees, err := s.buildTrees(key, image)
		if err != nil {
			return nil, err
		}
		release, err := reserve(int64(len(trees.Private) + len(trees.Base)))
		if err != nil {
			return nil, err
		}
		defer release()
		return nil, s.writeTrees(key, image, trees)
	})
	select {
	case result := <-flight:
		if result.Err != nil {
			return nil, result.Err
		}
		return s.LoadRoot(key, image)
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (s *Store) buildTrees(key string, image *artifact.Image) (*imagefs.Trees, error) {
	if err := s.buildSlots.Acquire(s.ctx, 1); err != nil {
		return nil, err
	}
	defer s.buildSlots.Release(1)
	return imagefs.BuildTrees(image, layerStore{s, key})
}

func (s *Store) writeTrees(key string, image *artifact.Image, trees *imagefs.Trees) error {
	if path := s.formatPath(FormatBaseTree(image)); trees.Base != nil && !exists(path) {
		if err := checkedfile.Write(path, trees.Base); err != nil {
			return err
		}
	}
	if err := checkedfile.Write(s.formatPath(key), trees.Private); err != nil {
		return err
	}
	process, err := json.Marshal(trees.Process)
	if err != nil {
		return err
	}
	return checkedfile.Write(s.formatPath(key)+processSuffix, process)
}

// layerStore implements imagefs.LayerStore for one image.
type layerStore struct {
	*Store
	imageKey string
}

func (s layerStore) LoadLayer(reference artifact.LayerReference) (string, *artifact.Layer, error) {
	key := formatLayerKey(s.imageKey, reference)
	description, err := s.checker.LoadDescription(key)
	if err == nil && description.Layer == nil {
		err = fmt.Errorf("%w: artifact %s is no layer", imagefs.ErrInvalidImage, key)
	}
	return key, description.Layer, err
}

// MeasureDiskUsage returns the bytes and files of a project's trees.
func (s *Store) MeasureDiskUsage(project string) (byteCount, inodeCount int64) {
	entries, _ := os.ReadDir(s.directory)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), project+".") {
			continue
		}
		if info, err := entry.Info(); err == nil {
			byteCount, inodeCount = byteCount+info.Size(), inodeCount+1
		}
	}
	return byteCount, inodeCount
}

// Collect returns the keys of the layers that the host's images list. It deletes the trees that
// none of those images has, unless they were written after cutoff.
// An image that cannot be repaired keeps nothing, since it needs a controller anyway.
func (s *Store) Collect(cutoff time.Time) (layerKeys map[string]bool, err error) {
	keys, err := s.artifacts.ListKeys()
	layerKeys, isLive := map[string]bool{}, map[string]bool{}
	for _, key := range keys {
		image, findError := s.FindImage(s.ctx, key)
		if err = errors.Join(err, findError); image == nil {
			continue
		}
		for _, layerKey := range ListLayerKeys(key, image) {
			layerKeys[layerKey] = true
		}
		isLive[s.formatPath(key)], isLive[s.formatPath(FormatBaseTree(image))] = true, true
	}
	entries, _ := os.ReadDir(s.directory)
	for _, entry := range entries {
		path := filepath.Join(s.directory, entry.Name())
		if info, statError := entry.Info(); statError == nil && info.ModTime().Before(cutoff) && !isLive[strings.TrimSuffix(path, processSuffix)] {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return layerKeys, err
}
