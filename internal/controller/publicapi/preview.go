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
	// Before a repeated request, other changes may have pruned the revision or disabled its preview.
	result := &cirrusv1.Revision{Revision: formatRevision(revision)}
	if record := s.Store.Services.Get(key); deploy.FindRevision(record, revision) != nil {
		if result, err = s.describeRevision(ctx, record, revision); err != nil {
			return nil, err
		}
	}
	if !request.Disable {
		result.PreviewUrl = s.formatURL(key, revision)
	}
	return result, nil
}

// formatPreviewURL returns "" for a revision that does not answer there.
func (s *Server) formatPreviewURL(record *clusterv1.ServiceRecord, revision uint64) string {
	if !deploy.HasPreview(record, revision) {
		return ""
	}
	return s.formatURL(record.Key, revision)
}
