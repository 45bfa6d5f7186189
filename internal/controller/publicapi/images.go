package publicapi

import (
	"context"
	"net/http"
	"slices"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/access"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/model/imagesource"
	"cirrus.example/cirrus/internal/model/naming"
)

const imagesPath = "/v1/images"

// authorizeUpload is AuthorizeProject, but also lets an admin upload to naming.BaseProject.
func (s *Server) authorizeUpload(ctx context.Context, project string) (string, error) {
	if project == naming.BaseProject && access.GetPrincipal(ctx).Scope == access.ScopeAdmin {
		return project, s.Reauthenticate(ctx)
	}
	return s.AuthorizeProject(ctx, project, access.ScopeDeploy)
}

// FindLayers precedes the upload of an image, so it also reports that the cluster would refuse the deploy.
func (s *Server) FindLayers(ctx context.Context, request *cirrusv1.FindLayersRequest) (*cirrusv1.FindLayersResponse, error) {
	project, err := s.authorizeUpload(ctx, request.Project)
	if err != nil {
		return nil, err
	}
	if err := s.Deployer.CheckImageSupport(ctx); err != nil {
		return nil, err
	}
	layers, err := s.Repository.FindLayers(s.Store.GetProjectID(project), request.DiffIds)
	return &cirrusv1.FindLayersResponse{Layers: layers}, err
}

// importImage is an archiveHandler. The image uses the published layers, whose uploaded copies become garbage.
func (s *Server) importImage(r *http.Request, putBlob func(digest string, data []byte) error) (*archiveResponse, error) {
	putContent := func(digest string, content []byte) error { return putBlob(digest, artifact.EncodeBlob(content)) }
	source, digests, err := imagesource.ImportArchive(r.Context(), r.Body, putContent)
	if err != nil {
		return nil, err
	}
	image, published := &artifact.Image{Config: source.Config}, s.Repository.ListPublishedLayers()
	for index, layer := range source.Layers {
		reference := artifact.LayerReference{Digest: digests[index]}
		if found := published[layer.DiffID]; found != nil {
			reference = artifact.LayerReference{Digest: found.Digest, IsPublished: true}
		}
		image.Layers = append(image.Layers, reference)
	}
	content, err := image.Encode()
	if err != nil {
		return nil, err
	}
	digest := artifact.ComputeDigest(content)
	return &archiveResponse{ArtifactDigest: digest, Image: source.Reference}, putContent(digest, content)
}

// SetBase publishes an uploaded image.
func (s *Server) SetBase(ctx context.Context, request *cirrusv1.SetBaseRequest) (*cirrusv1.Base, error) {
	record, err := s.Deployer.SetBase(ctx, request)
	if err != nil {
		return nil, err
	}
	return s.describeBase(request.Name, record), nil
}

// ListBases is open to every token, since tenants choose their bases from the list.
func (s *Server) ListBases(context.Context, *cirrusv1.ListBasesRequest) (*cirrusv1.ListBasesResponse, error) {
	response := &cirrusv1.ListBasesResponse{}
	for _, name := range slices.Sorted(slices.Values(s.Store.Bases.ListKeys())) {
		if record := s.Store.Bases.Get(name); record != nil {
			response.Bases = append(response.Bases, s.describeBase(name, record))
		}
	}
	return response, nil
}

func (s *Server) describeBase(name string, record *controllerv1.BaseRecord) *cirrusv1.Base {
	return &cirrusv1.Base{Name: name, Image: record.Image, ArtifactDigest: record.ArtifactDigest, Layers: s.Repository.ListBaseLayers(record)}
}

// DeleteBase withdraws a base from new deploys.
func (s *Server) DeleteBase(ctx context.Context, request *cirrusv1.DeleteBaseRequest) (*cirrusv1.DeleteBaseResponse, error) {
	if s.Store.Bases.Get(request.Name) == nil {
		return nil, rpcerror.NewNotFound("base %.80q not found", request.Name)
	}
	return &cirrusv1.DeleteBaseResponse{}, s.Store.Bases.DeleteKeys(ctx, []string{request.Name})
}
