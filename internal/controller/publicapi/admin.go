package publicapi

import (
	"context"

	"connectrpc.com/connect"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/controller/backup"
	"cirrus.example/cirrus/internal/controller/domains"
)

// SetProject creates a project or changes its quota and allowed domains.
func (s *Server) SetProject(ctx context.Context, request *cirrusv1.SetProjectRequest) (*cirrusv1.Project, error) {
	if err := domains.NormalizeNames(request.AllowedDomains.GetNames()); err != nil {
		return nil, err
	}
	if err := s.PutProject(ctx, request.Name, request.Quota, request.AllowedDomains); err != nil {
		return nil, err
	}
	return s.describeProject(request.Name), nil
}

// ListProjects returns every project.
func (s *Server) ListProjects(context.Context, *cirrusv1.ListProjectsRequest) (*cirrusv1.ListProjectsResponse, error) {
	response := &cirrusv1.ListProjectsResponse{}
	for _, name := range s.ListProjectNames() {
		response.Projects = append(response.Projects, s.describeProject(name))
	}
	return response, nil
}

func (s *Server) describeProject(name string) *cirrusv1.Project {
	record := s.Store.Projects.Get(name)
	return &cirrusv1.Project{
		Name:           name,
		Quota:          record.GetQuota(),
		AllowedDomains: &cirrusv1.DomainList{Names: record.GetAllowedDomains()},
		ServiceCount:   int32(s.Catalog.CountServices(name)),
		StorageBytes:   s.Repository.GetStorageSize(s.Store.GetProjectID(name)),
	}
}

// CreateBackup streams an archive that `cirrus restore` reads.
func (s *Server) CreateBackup(ctx context.Context, _ *cirrusv1.CreateBackupRequest, stream *connect.ServerStream[cirrusv1.BackupChunk]) error {
	warn := func(artifactKey, message string) error {
		return stream.Send(&cirrusv1.BackupChunk{Warning: message, LostArtifact: artifactKey})
	}
	return backup.Write(ctx, chunkWriter{stream, func() error { return s.Reauthenticate(ctx) }}, s.Store, s.Repository, s.Credentials.Files, warn)
}

type chunkWriter struct {
	stream     *connect.ServerStream[cirrusv1.BackupChunk]
	checkToken func() error
}

func (w chunkWriter) Write(data []byte) (int, error) {
	if err := w.checkToken(); err != nil {
		return 0, err
	}
	return len(data), w.stream.Send(&cirrusv1.BackupChunk{Data: data})
}
