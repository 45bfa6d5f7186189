package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/model/imagesource"
	"cirrus.example/cirrus/internal/model/naming"
)

// defaultWorkingDirectory receives a directory on an image whose WORKDIR is the root.
const defaultWorkingDirectory = "/app"

// DeployImage uploads the image that request.Image names and deploys it: a reference in a registry, which is read with the
// user's Docker credentials, or the path of an archive or an OCI layout. directory, unless empty, is put in the image's
// working directory. A nil error is the acknowledgement, after which the service does not need the image's source.
func (c *Client) DeployImage(ctx context.Context, directory string, request *cirrusv1.DeployRequest, progress ProgressFunc) (result *cirrusv1.DeployResponse, err error) {
	source, err := imagesource.Open(ctx, request.GetImage())
	if err != nil {
		return nil, err
	}
	defer source.Close()
	upload := &imageUpload{uploader: uploader{c, request.GetProject()}, source: source, progress: progress}
	if directory != "" {
		if err := upload.addDirectory(ctx, directory); err != nil {
			return nil, err
		}
	}
	if ports := source.Config.Ports; len(ports) > 1 && request.GetSettings().GetPort() == 0 {
		progress.report("the image exposes the ports %v; unless the app listens on $PORT, the service needs --port", ports)
	}
	request = proto.CloneOf(request)
	request.Image, request.IdempotencyKey = source.Reference, cmp.Or(request.IdempotencyKey, rand.Text())
	err = upload.uploadAndCommit(ctx, func(digest string) (err error) {
		request.ArtifactDigest = digest
		result, err = c.DeployRevision(ctx, request, progress)
		return err
	})
	return result, err
}

// AddBase uploads the image that reference names, as in DeployImage, and publishes it as a base. It needs an admin token.
func (c *Client) AddBase(ctx context.Context, name, reference string, progress ProgressFunc) (result *cirrusv1.Base, err error) {
	if err := naming.ValidateName("base name", name); err != nil {
		return nil, err
	}
	source, err := imagesource.Open(ctx, reference)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	upload := &imageUpload{uploader: uploader{c, naming.BaseProject}, source: source, progress: progress}
	err = upload.uploadAndCommit(ctx, func(digest string) error {
		return c.Retry(ctx, func() (err error) {
			result, err = c.SetBase(ctx, &cirrusv1.SetBaseRequest{Name: name, Image: source.Reference, ArtifactDigest: digest})
			return err
		})
	})
	return result, err
}

type imageUpload struct {
	uploader
	source *imagesource.Image
	// directory may be nil.
	directory *artifact.Source
	progress  ProgressFunc
}

func (u *imageUpload) addDirectory(ctx context.Context, directory string) error {
	scanned, err := scanDirectory(ctx, directory, u.progress)
	if err != nil || len(scanned.Manifest.Entries) == 0 {
		return err
	}
	if config := &u.source.Config; cmp.Or(config.WorkingDirectory, "/") == "/" {
		config.WorkingDirectory = defaultWorkingDirectory
	}
	u.progress.report("putting the directory in %q of the image", u.source.Config.WorkingDirectory)
	u.directory, err = scanned.ConvertToLayer()
	return err
}

// uploadAndCommit calls commit with the digest of the uploaded image. If the cluster
// has lost blobs, it converts the layers that it had omitted too, and calls commit again.
func (u *imageUpload) uploadAndCommit(ctx context.Context, commit func(digest string) error) error {
	u.progress.report("image %s has %d layers", u.source.Reference, len(u.source.Layers))
	stored, err := u.findStoredLayers(ctx)
	if err != nil {
		return err
	}
	for attempt := 1; ; attempt++ {
		digest, err := u.uploadImage(ctx, stored)
		if err != nil {
			return err
		}
		if err = commit(digest); connect.CodeOf(err) != connect.CodeAborted || attempt == maxUploadAttempts {
			return err
		}
		// A tenant cannot repair a published layer. The last attempt makes a private copy instead.
		stored = slices.DeleteFunc(stored, func(layer *cirrusv1.StoredLayer) bool {
			return !layer.IsPublished || u.project == naming.BaseProject || attempt == maxUploadAttempts-1
		})
	}
}

func (u *imageUpload) findStoredLayers(ctx context.Context) (stored []*cirrusv1.StoredLayer, err error) {
	request := &cirrusv1.FindLayersRequest{Project: u.project}
	for _, layer := range u.source.Layers {
		request.DiffIds = append(request.DiffIds, layer.DiffID)
	}
	err = u.client.Retry(ctx, func() error {
		response, err := u.client.FindLayers(ctx, request)
		stored = response.GetLayers()
		return err
	})
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("the controller runs a release without images; an operator must upgrade the cluster"))
	}
	return stored, err
}

func (u *imageUpload) uploadImage(ctx context.Context, stored []*cirrusv1.StoredLayer) (digest string, err error) {
	image, layers := &artifact.Image{Config: u.source.Config}, newLayerUpload(u.uploader, u.progress)
	if u.directory != nil {
		image.Directory = u.directory.Digest
		if err := layers.addToTotals(len(u.directory.Manifest.Entries), u.directory.Manifest.ComputeSize()); err != nil {
			return "", err
		}
	}
	if image.Layers, err = layers.uploadLayers(ctx, u.source.Layers, stored); err != nil {
		return "", fmt.Errorf("upload image %s: %w", u.source.Reference, err)
	}
	if u.directory != nil {
		if err := u.client.uploadSource(ctx, u.project, u.directory, u.progress); err != nil {
			return "", err
		}
	}
	content, err := image.Encode()
	if err != nil {
		return "", err
	}
	digest = artifact.ComputeDigest(content)
	_, err = u.uploadIfMissing(ctx, digest, content)
	return digest, err
}
