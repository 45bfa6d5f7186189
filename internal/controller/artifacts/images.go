package artifacts

import (
	"context"
	"encoding/hex"
	"strings"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/model/naming"
)

// newRecord returns the fields that follow from the manifest of an artifact of project.
func newRecord(project string, description artifact.Description) *controllerv1.ArtifactRecord {
	record := &controllerv1.ArtifactRecord{SizeBytes: description.Manifest.ComputeSize()}
	if layer := description.Layer; layer != nil {
		record.Kind, record.DiffId, record.EntryCount = controllerv1.ArtifactKind_ARTIFACT_KIND_LAYER, layer.DiffID, int32(len(layer.Entries))
	}
	if description.Image == nil {
		return record
	}
	record.Kind = controllerv1.ArtifactKind_ARTIFACT_KIND_IMAGE
	for _, layer := range description.Image.ListLayers() {
		digest, _ := artifact.ParseDigest(layer.Digest) // The image is validated.
		if layer.GetProject(project) == naming.BaseProject {
			record.PublishedLayerDigests = append(record.PublishedLayerDigests, digest[:])
		} else {
			record.LayerDigests = append(record.LayerDigests, digest[:])
		}
	}
	return record
}

func newKindError(digest string, actual, expected controllerv1.ArtifactKind) error {
	formatKind := func(kind controllerv1.ArtifactKind) string {
		return strings.ToLower(strings.TrimPrefix(kind.String(), "ARTIFACT_KIND_"))
	}
	return rpcerror.NewInvalidArgument("artifact %s has the kind %s, expected %s; set the field image if and only if artifact_digest names an image",
		digest, formatKind(actual), formatKind(expected))
}

// isReferenced reports whether a retained revision, a base or the record of an image uses the artifact.
func (r *Repository) isReferenced(key string) bool {
	return r.config.Catalog.IsArtifactReferenced(key) || r.layers.isReferenced(key)
}

// ReadImage returns an uploaded image. Its errors are those of Persist.
func (r *Repository) ReadImage(ctx context.Context, project, digest string) (*artifact.Image, error) {
	// ListBlobs bounds the memory for a large manifest of another kind.
	_, described, err := r.ListBlobs(ctx, project, digest)
	if err != nil {
		return nil, explainMissingBlob(digest, err)
	}
	if described.Kind != controllerv1.ArtifactKind_ARTIFACT_KIND_IMAGE {
		return nil, newKindError(digest, described.Kind, controllerv1.ArtifactKind_ARTIFACT_KIND_IMAGE)
	}
	data, _, err := r.GetBlob(ctx, project, digest)
	if err != nil {
		return nil, explainMissingBlob(digest, err)
	}
	content, err := artifact.DecodeBlob(digest, data)
	if err != nil {
		return nil, err
	}
	description, err := artifact.Parse(content)
	return description.Image, err
}

// PersistImage is Persist for image, which ReadImage has returned, and for each of its layers.
func (r *Repository) PersistImage(ctx context.Context, project, digest string, image *artifact.Image) (release func(), err error) {
	var releases []func()
	releaseAll := func() {
		for _, release := range releases {
			release()
		}
	}
	defer func() {
		if err != nil {
			releaseAll()
		}
	}()
	var entryCount int
	var totalSize int64
	for _, layer := range image.ListLayers() {
		layerProject := layer.GetProject(project)
		key := store.FormatArtifactKey(layerProject, layer.Digest)
		// Only the operator's own call makes an upload for the bases durable.
		if layerProject != project && !r.config.Store.Artifacts.Get(key).GetDurable() {
			return nil, explainMissingBlob(layer.Digest, errBlobMissing)
		}
		release, err := r.Persist(ctx, layerProject, layer.Digest, controllerv1.ArtifactKind_ARTIFACT_KIND_LAYER)
		if err != nil {
			return nil, err
		}
		releases = append(releases, release)
		record := r.config.Store.Artifacts.Get(key)
		entryCount, totalSize = entryCount+int(record.GetEntryCount()), totalSize+record.GetSizeBytes()
		if err := rpcerror.CheckArguments(artifact.CheckImageLimits(entryCount, totalSize)); err != nil {
			return nil, err
		}
	}
	if release, err = r.Persist(ctx, project, digest, controllerv1.ArtifactKind_ARTIFACT_KIND_IMAGE); err != nil {
		return nil, err
	}
	releases = append(releases, release)
	return releaseAll, nil
}

// FindLayers returns the layers with the given DiffIDs that a base has, or else project.
func (r *Repository) FindLayers(project string, diffIDs []string) (layers []*cirrusv1.StoredLayer, err error) {
	if err := rpcerror.CheckArguments(artifact.CheckLayerCount(len(diffIDs))); err != nil {
		return nil, err
	}
	published := r.ListPublishedLayers()
	for _, diffID := range diffIDs {
		if err := rpcerror.CheckArguments(artifact.ValidateDigest(diffID)); err != nil {
			return nil, err
		}
		if layer := published[diffID]; layer != nil {
			layers = append(layers, layer)
		} else if digest := r.layers.findDigest(project, diffID); digest != "" {
			layers = append(layers, r.describeLayer(project, digest))
		}
	}
	return layers, nil
}

// ListPublishedLayers returns the layers of all bases by DiffID.
func (r *Repository) ListPublishedLayers() map[string]*cirrusv1.StoredLayer {
	published := map[string]*cirrusv1.StoredLayer{}
	for _, base := range r.config.Store.Bases.List() {
		for _, layer := range r.ListBaseLayers(base) {
			published[layer.DiffId] = layer
		}
	}
	return published
}

// ListBaseLayers returns the layers of base in order.
func (r *Repository) ListBaseLayers(base *controllerv1.BaseRecord) (layers []*cirrusv1.StoredLayer) {
	image := r.config.Store.Artifacts.Get(store.FormatArtifactKey(naming.BaseProject, base.ArtifactDigest))
	for _, digest := range image.GetPublishedLayerDigests() {
		layers = append(layers, r.describeLayer(naming.BaseProject, hex.EncodeToString(digest)))
	}
	return layers
}

func (r *Repository) describeLayer(project, digest string) *cirrusv1.StoredLayer {
	record := r.config.Store.Artifacts.Get(store.FormatArtifactKey(project, digest))
	return &cirrusv1.StoredLayer{
		DiffId: record.GetDiffId(), Digest: digest, IsPublished: project == naming.BaseProject,
		SizeBytes: record.GetSizeBytes(), EntryCount: record.GetEntryCount(),
	}
}
