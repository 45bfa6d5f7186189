package publicapi

import (
	"context"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/access"
	"cirrus.example/cirrus/internal/controller/deploy"
)

// SetPreview enables or disables the preview URL of a revision without traffic.
func (s *Server) SetPreview(ctx context.Context, request *cirrusv1.SetPreviewRequest) (*cirrusv1.Revision, error) {
	key, err := s.authorizeService(ctx, request, access.ScopeDeploy)
	if err != nil {
		return nil, err
	}
	revision, err := s.Deployer.SetPreview(ctx, key, request)
	if err != nil {
		return nil, err
	}
	return s.describeRevision(ctx, s.Store.Services.Get(key), revision)
}

// formatPreviewURL returns "" for a revision that does not answer there.
func (s *Server) formatPreviewURL(record *clusterv1.ServiceRecord, revision uint64) string {
	if !deploy.HasPreview(record, revision) {
		return ""
	}
	return s.formatURL(record.Key, revision)
}
