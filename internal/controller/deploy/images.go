package deploy

import (
	"context"
	"slices"
	"strings"
	"unicode"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/naming"
)

const (
	// imageFormatVersion is the store's format version with which it has images, bases or ports. Controllers of
	// earlier releases would collect the layers and do not start on it, and their hosts cannot register.
	imageFormatVersion = 2
	maxReferenceLength = 1024
)

func checkImageReference(reference string) error {
	if reference == "" || len(reference) > maxReferenceLength || strings.ContainsFunc(reference, unicode.IsControl) {
		return rpcerror.NewInvalidArgument("image %.80q must have 1 to %d bytes and no control character", reference, maxReferenceLength)
	}
	return nil
}

// mergeImage sets spec.Image, and removes the command of base if it does not carry over.
func mergeImage(spec, base *controllerv1.RevisionSpec, request *cirrusv1.DeployRequest) error {
	spec.Image = request.Image
	if request.ArtifactDigest == "" {
		spec.Image = base.Image
	}
	if request.ResetCommand || (spec.Image != "" && base.Image == "") {
		spec.Command = nil
	}
	switch {
	case spec.Image == "" && base.Image != "" && !request.ResetImage:
		return rpcerror.NewFailedPrecondition("the service runs on the image %s; name an image again, or use --no-image for the host's system files", base.Image)
	case request.Image == "":
		return nil
	case request.ArtifactDigest == "":
		return rpcerror.NewInvalidArgument("image needs the artifact_digest of its upload, because no node reads a registry; run cirrus deploy --image")
	}
	return checkImageReference(request.Image)
}

// persistFiles is Repository.Persist for the artifact of spec. It adds the format version that spec needs to txn.
func (d *Deployer) persistFiles(ctx context.Context, txn *store.Transaction, projectID string, spec *controllerv1.RevisionSpec) (release func(), err error) {
	if spec.Image != "" || spec.Settings.GetPort() != 0 {
		if err := d.requireImageFormat(ctx, txn); err != nil {
			return nil, err
		}
	}
	repository := d.config.Repository
	if spec.Image == "" {
		return repository.Persist(ctx, projectID, spec.ArtifactDigest, controllerv1.ArtifactKind_ARTIFACT_KIND_DIRECTORY)
	}
	image, err := repository.ReadImage(ctx, projectID, spec.ArtifactDigest)
	if err != nil {
		return nil, err
	}
	if command := image.Config.ResolveCommand(spec.Command); len(command) == 0 || command[0] == "" {
		return nil, rpcerror.NewInvalidArgument("command is empty, and the image has no ENTRYPOINT or CMD; give the command that starts the app")
	}
	return repository.PersistImage(ctx, projectID, spec.ArtifactDigest, image)
}

func (d *Deployer) requireImageFormat(ctx context.Context, txn *store.Transaction) error {
	err := d.CheckImageSupport(ctx)
	if err == nil {
		d.config.Store.RaiseFormatVersion(txn, imageFormatVersion)
	}
	return err
}

// CheckImageSupport returns an error while a rolling upgrade may have left a controller or host that does not know images.
func (d *Deployer) CheckImageSupport(ctx context.Context) error {
	s := d.config.Store
	if s.Cluster.Get(store.SingletonKey).FormatVersion >= imageFormatVersion {
		return nil
	}
	names := d.config.ListOutdatedControllers(ctx)
	for _, record := range s.Nodes.List() {
		isHost := record.Role == clusterv1.NodeRole_NODE_ROLE_HOST && record.State != clusterv1.NodeState_NODE_STATE_REMOVED
		if isHost && record.StoreFormatVersion < imageFormatVersion {
			names = append(names, record.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return rpcerror.NewFailedPrecondition("the cluster's first image or port needs every controller and host to support it, and %d of them, "+
		"such as %s, run an earlier release or do not answer; an operator must upgrade, start or remove them", len(names), slices.Min(names))
}

// SetBase publishes an image that was uploaded to naming.BaseProject.
func (d *Deployer) SetBase(ctx context.Context, request *cirrusv1.SetBaseRequest) (*controllerv1.BaseRecord, error) {
	if err := rpcerror.CheckArguments(naming.ValidateName("name", request.Name)); err != nil {
		return nil, err
	}
	if err := checkImageReference(request.Image); err != nil {
		return nil, err
	}
	s, repository := d.config.Store, d.config.Repository
	record := &controllerv1.BaseRecord{Image: request.Image, ArtifactDigest: request.ArtifactDigest}
	return record, store.RetryConflicts(ctx, func() error {
		txn := s.Begin()
		if err := d.requireImageFormat(ctx, txn); err != nil {
			return err
		}
		image, err := repository.ReadImage(ctx, naming.BaseProject, record.ArtifactDigest)
		if err != nil {
			return err
		}
		release, err := repository.PersistImage(ctx, naming.BaseProject, record.ArtifactDigest, image)
		if err != nil {
			return err
		}
		defer release()
		s.Bases.Put(txn, request.Name, record)
		if err = repository.AddReference(txn, naming.BaseProject, record.ArtifactDigest); err == nil {
			_, err = txn.Commit(ctx)
		}
		return err
	})
}
