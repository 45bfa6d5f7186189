package publicapi

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/api/cirrus/v1/cirrusv1connect"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/access"
	"cirrus.example/cirrus/internal/controller/deploy"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/naming"
)

// Deploy creates a revision.
func (s *Server) Deploy(ctx context.Context, request *cirrusv1.DeployRequest) (*cirrusv1.DeployResponse, error) {
	return s.deployRevision(ctx, request, nil)
}

// DeployWithProgress creates a revision and reports each step.
func (s *Server) DeployWithProgress(ctx context.Context, request *cirrusv1.DeployRequest, stream *connect.ServerStream[cirrusv1.DeployEvent]) error {
	var result *cirrusv1.DeployResponse
	err := s.runChange(ctx, cirrusv1connect.CirrusServiceDeployWithProgressProcedure, func() (err error) {
		result, err = s.deployRevision(ctx, request, func(step, message string) {
			_ = stream.Send(&cirrusv1.DeployEvent{Step: step, Message: message}) // A broken stream ends ctx.
		})
		return err
	})
	if err != nil {
		return err
	}
	return stream.Send(&cirrusv1.DeployEvent{Step: "done", Result: result})
}

func (s *Server) deployRevision(ctx context.Context, request *cirrusv1.DeployRequest, progress deploy.ProgressFunc) (*cirrusv1.DeployResponse, error) {
	key, err := s.authorizeService(ctx, request, access.ScopeDeploy)
	if err != nil {
		return nil, err
	}
	revision, err := s.Deployer.Deploy(ctx, key, request, progress)
	if err != nil {
		return nil, err
	}
	return s.describeResult(ctx, key, revision), nil
}

func (s *Server) describeResult(ctx context.Context, key string, revision uint64) *cirrusv1.DeployResponse {
	_, name := naming.SplitKey(key)
	spec, _ := s.Store.Specs.Read(ctx, store.FormatSpecKey(key, revision)) // The change is acknowledged even without its start mode.
	result := &cirrusv1.DeployResponse{
		Service: name, Revision: formatRevision(revision), Url: s.formatURL(key, 0), PreviewUrl: s.formatURL(key, revision),
		StartMode: spec.GetStartMode(), StartModeReason: spec.GetStartModeReason(), Warnings: spec.GetBuildWarnings(),
	}
	if spec.GetWakeNanos() > 0 {
		result.WakeDuration = durationpb.New(time.Duration(spec.WakeNanos))
	}
	return result
}

// Rollback gives all traffic to an earlier revision.
func (s *Server) Rollback(ctx context.Context, request *cirrusv1.RollbackRequest) (*cirrusv1.DeployResponse, error) {
	key, err := s.authorizeService(ctx, request, access.ScopeDeploy)
	if err != nil {
		return nil, err
	}
	revision, err := s.Deployer.Rollback(ctx, key, request)
	if err != nil {
		return nil, err
	}
	response := s.describeResult(ctx, key, revision)
	response.OutdatedSecrets, err = s.Deployer.ListOutdatedSecrets(ctx, key, revision)
	return response, err
}

// SetTraffic splits new connections between revisions.
func (s *Server) SetTraffic(ctx context.Context, request *cirrusv1.SetTrafficRequest) (*cirrusv1.SetTrafficResponse, error) {
	key, err := s.authorizeService(ctx, request, access.ScopeDeploy)
	if err != nil {
		return nil, err
	}
	traffic, err := s.Deployer.SetTraffic(ctx, key, request)
	return &cirrusv1.SetTrafficResponse{Traffic: describeTraffic(traffic)}, err
}

// DeleteService deletes a service with its revisions and domains.
func (s *Server) DeleteService(ctx context.Context, request *cirrusv1.DeleteServiceRequest) (*cirrusv1.DeleteServiceResponse, error) {
	key, err := s.authorizeService(ctx, request, access.ScopeDeploy)
	if err != nil {
		return nil, err
	}
	return &cirrusv1.DeleteServiceResponse{}, s.Deployer.Delete(ctx, key, request, func(txn *store.Transaction, record *clusterv1.ServiceRecord) {
		s.Domains.DeleteServiceDomains(txn, key)
		s.Usage.RetainService(txn, store.GetServiceIdentity(record))
	})
}

// SetDomain adds or changes a custom domain.
func (s *Server) SetDomain(ctx context.Context, request *cirrusv1.SetDomainRequest) (*cirrusv1.Domain, error) {
	key, err := s.authorizeService(ctx, request, access.ScopeDeploy)
	if err != nil {
		return nil, err
	}
	return s.Domains.SetDomain(ctx, key, request, access.GetPrincipal(ctx).Scope == access.ScopeAdmin)
}

// DeleteDomain deletes a custom domain.
func (s *Server) DeleteDomain(ctx context.Context, request *cirrusv1.DeleteDomainRequest) (*cirrusv1.DeleteDomainResponse, error) {
	project, err := s.AuthorizeProject(ctx, request.Project, access.ScopeDeploy)
	if err != nil {
		return nil, err
	}
	return &cirrusv1.DeleteDomainResponse{}, s.Domains.DeleteDomain(ctx, project, request.Name)
}
