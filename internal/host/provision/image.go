package provision

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/dircache"
	"cirrus.example/cirrus/internal/host/storage/images"
	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/model/imagefs"
	"cirrus.example/cirrus/internal/model/naming"
)

// Artifact holds a directory, or an image with its layers, until Release.
type Artifact struct {
	dircache.Handle
	// Root is nil for a directory.
	Root   *imagefs.Root
	config artifact.ImageConfig
	layers []dircache.Handle
}

// Release lets the files be collected.
func (a Artifact) Release() {
	for _, layer := range a.layers {
		layer.Release()
	}
	a.Handle.Release()
}

// completeArtifact takes over handle, and acquires the layers and the root if it is an image.
// A layer is not read here, because an instance can read it only through the checker.
func (p *Provisioner) completeArtifact(ctx context.Context, request Request, handle dircache.Handle) (_ Artifact, err error) {
	result, key := Artifact{Handle: handle}, formatArtifactKey(request.ServiceKey, request.ArtifactDigest)
	defer func() {
		if err != nil {
			result.Release()
		}
	}()
	image, err := p.findImage(ctx, key)
	if image == nil {
		return result, err
	}
	for index, reference := range image.ListLayers() {
		layer, err := p.acquireLayer(ctx, request, reference, index)
		if err != nil {
			return Artifact{}, err
		}
		result.layers = append(result.layers, layer)
	}
	result.config = image.Config
	if result.Root, err = p.config.Images.LoadRoot(key, image); err != nil {
		result.Root, err = p.buildRoot(ctx, request, image, result.layers)
	}
	return result, err
}

func (p *Provisioner) findImage(ctx context.Context, key string) (*artifact.Image, error) {
	if p.config.Images == nil {
		return nil, nil
	}
	return p.config.Images.FindImage(ctx, key)
}

// acquireLayer reuses the blobs of the layer that the service's previous image has at the same index.
func (p *Provisioner) acquireLayer(ctx context.Context, request Request, reference artifact.LayerReference, index int) (dircache.Handle, error) {
	project, name := naming.SplitKey(request.ServiceKey)
	project = reference.GetProject(project)
	layerRequest := request
	layerRequest.ServiceKey, layerRequest.ArtifactDigest = naming.JoinKey(project, name), reference.Digest
	return p.extractArtifact(ctx, layerRequest, func() string {
		keys := p.listLayerKeys(p.findPreviousKey(request))
		if len(keys) == 0 || !strings.HasPrefix(keys[min(index, len(keys)-1)], project+".") {
			return ""
		}
		return keys[min(index, len(keys)-1)]
	})
}

// listLayerKeys returns nothing unless the host has an intact image with the given key.
func (p *Provisioner) listLayerKeys(key string) []string {
	image, _ := p.findImage(p.ctx, key)
	if image == nil {
		return nil
	}
	return images.ListLayerKeys(key, image)
}

func (p *Provisioner) buildRoot(ctx context.Context, request Request, image *artifact.Image, layers []dircache.Handle) (*imagefs.Root, error) {
	for _, layer := range layers { // A collection in progress may not have seen the image.
		if err := layer.Touch(); err != nil {
			return nil, err
		}
	}
	key := formatArtifactKey(request.ServiceKey, request.ArtifactDigest)
	root, err := p.config.Images.BuildRoot(ctx, key, image, func(byteCount int64) (func(), error) {
		if p.config.Disk == nil {
			return func() {}, nil
		}
		return p.reserveDisk(request, DiskSpace{Bytes: byteCount})
	})
	if errors.Is(err, imagefs.ErrInvalidImage) {
		return nil, &driver.BuildError{Cause: err}
	}
	return root, p.explainDiskFull(err)
}

// configureBuild returns spec with the image's command, variables and port, where spec does not override them.
func (a Artifact) configureBuild(spec driver.BuildSpec) driver.BuildSpec {
	isOverridden := map[string]bool{"PORT": true}
	getName := func(variable string) string { return variable[:strings.IndexByte(variable, '=')] }
	for _, variable := range spec.Environment {
		isOverridden[getName(variable)] = true
	}
	inherited := slices.DeleteFunc(slices.Clone(a.config.Environment), func(variable string) bool { return isOverridden[getName(variable)] })
	spec.Image, spec.Environment = a.Root, append(inherited, spec.Environment...)
	spec.Command, spec.Port = a.config.ResolveCommand(spec.Command), cmp.Or(spec.Port, a.config.GetDefaultPort())
	return spec
}
