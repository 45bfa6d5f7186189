package publicapi

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/access"
	"cirrus.example/cirrus/internal/controller/catalog"
	"cirrus.example/cirrus/internal/controller/deploy"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/naming"
)

const (
	defaultPageSize = 100
	// maxPageSize is large because each page calls up to every host of the cluster.
	maxPageSize = 50_000
)

// resolveCount returns value, or defaultValue if it is zero.
func resolveCount(parameter string, value, defaultValue, maximum int32) (int, error) {
	if value < 0 || value > maximum {
		return 0, rpcerror.NewInvalidArgument("%s %d is outside the range 1 to %d", parameter, value, maximum)
	}
	return int(cmp.Or(value, defaultValue)), nil
}

// ListServices returns one page of services with their live state.
func (s *Server) ListServices(ctx context.Context, request *cirrusv1.ListServicesRequest) (*cirrusv1.ListServicesResponse, error) {
	project, err := s.AuthorizeListing(ctx, request.Project, request.AllProjects)
	if err != nil {
		return nil, err
	}
	pageSize, err := resolveCount("page_size", request.PageSize, defaultPageSize, maxPageSize)
	if err != nil {
		return nil, err
	}
	substring := strings.ToLower(strings.TrimSpace(request.Query))
	page := s.Catalog.Search(catalog.Query{Project: project, Substring: substring, AfterKey: request.PageToken, PageSize: pageSize})
	response := &cirrusv1.ListServicesResponse{TotalCount: int32(page.TotalCount)}
	if page.HasMore {
		response.NextPageToken = page.Keys[len(page.Keys)-1]
	}
	states := s.collectLiveStates(ctx, page.Keys)
	for _, key := range page.Keys {
		if record := s.Store.Services.Get(key); catalog.IsLive(record) {
			response.Services = append(response.Services, s.describeService(record, states[key]))
		}
	}
	return response, nil
}

// GetService returns a service with its settings, placement and instances.
func (s *Server) GetService(ctx context.Context, request *cirrusv1.GetServiceRequest) (*cirrusv1.GetServiceResponse, error) {
	record, err := s.readService(ctx, request)
	if err != nil {
		return nil, err
	}
	primary := deploy.FindPrimaryRevision(record.Traffic)
	revision, err := s.describeRevision(ctx, record, primary)
	if err != nil {
		return nil, err
	}
	state, shard := s.collectLiveStates(ctx, []string{record.Key})[record.Key], s.Store.FindShard(record.Key)
	var suspension *cirrusv1.Suspension
	if start := s.Deployer.QueryStartDecision(ctx, record, primary, state.unreachableHosts); start != nil {
		revision.StartMode, revision.StartModeReason = start.Mode, start.Reason
		// Only the home suspends instances.
		if found := start.Suspension; found != nil && !slices.Contains(state.unreachableHosts, shard.GetHome()) {
			suspension = &cirrusv1.Suspension{IsSuspended: found.IsSuspended, Reason: found.Reason, Connections: found.Connections, ImageBytes: found.ImageBytes}
		}
	}
	response := &cirrusv1.GetServiceResponse{
		Service:          s.describeService(record, state),
		Revision:         revision,
		Instances:        state.instances,
		RecentWakes:      state.listRecentWakes(string(store.GetServiceIdentity(record))),
		Suspension:       suspension,
		Home:             shard.GetHome(),
		Replicas:         shard.GetReplicas(),
		UnreachableHosts: state.unreachableHosts,
	}
	for _, domain := range s.Domains.ListDomains(naming.SplitKey(record.Key)) {
		response.Domains = append(response.Domains, domain.Name)
	}
	return response, nil
}

// ListRevisions returns the retained revisions.
func (s *Server) ListRevisions(ctx context.Context, request *cirrusv1.ListRevisionsRequest) (*cirrusv1.ListRevisionsResponse, error) {
	record, err := s.readService(ctx, request)
	if err != nil {
		return nil, err
	}
	response := &cirrusv1.ListRevisionsResponse{}
	for _, retained := range slices.Backward(record.Revisions) {
		revision, err := s.describeRevision(ctx, record, retained.Revision)
		if err == nil {
			response.Revisions = append(response.Revisions, revision)
		} else if !errors.Is(err, store.ErrConflict) {
			return nil, err
		}
	}
	return response, nil
}

// ListDomains returns the custom domains of a service or a project.
func (s *Server) ListDomains(ctx context.Context, request *cirrusv1.ListDomainsRequest) (*cirrusv1.ListDomainsResponse, error) {
	project, err := s.AuthorizeProject(ctx, request.Project, access.ScopeRead)
	if err == nil && request.Service != "" {
		_, err = s.readService(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	return &cirrusv1.ListDomainsResponse{Domains: s.Domains.ListDomains(project, request.Service)}, nil
}

// GetUsage returns the usage of a service, a project or the cluster.
func (s *Server) GetUsage(ctx context.Context, request *cirrusv1.GetUsageRequest) (*cirrusv1.GetUsageResponse, error) {
	if request.Service != "" {
		record, err := s.readService(ctx, request)
		if err != nil {
			return nil, err
		}
		return s.Usage.GetServiceUsage(store.GetServiceIdentity(record)), nil
	}
	project, err := s.AuthorizeListing(ctx, request.Project, request.AllProjects)
	if err != nil {
		return nil, err
	}
	return s.Usage.GetProjectUsage(project), nil
}

func (s *Server) describeService(record *clusterv1.ServiceRecord, state *liveState) *cirrusv1.Service {
	primary := deploy.FindPrimaryRevision(record.Traffic)
	service := &cirrusv1.Service{
		Url:           s.formatURL(record.Key, 0),
		Revision:      formatRevision(primary),
		Traffic:       describeTraffic(record.GetTraffic()),
		DeployTime:    getCreateTime(record, primary),
		State:         state.formatState(record.Traffic),
		InstanceCount: int32(len(state.instances)),
	}
	service.Project, service.Name = naming.SplitKey(record.Key)
	for _, instance := range state.instances {
		service.LeaseCount += instance.LeaseCount
	}
	return service
}

func describeTraffic(targets []*clusterv1.TrafficTarget) (traffic []*cirrusv1.TrafficTarget) {
	for _, target := range targets {
		traffic = append(traffic, &cirrusv1.TrafficTarget{Revision: formatRevision(target.Revision), Percent: int32(target.Percent)})
	}
	return traffic
}

func (s *Server) describeRevision(ctx context.Context, record *clusterv1.ServiceRecord, revision uint64) (*cirrusv1.Revision, error) {
	spec, err := s.Deployer.ReadSpec(ctx, record, revision)
	if err != nil {
		return nil, err
	}
	return &cirrusv1.Revision{
		Revision:        formatRevision(revision),
		CreateTime:      getCreateTime(record, revision),
		ArtifactDigest:  spec.ArtifactDigest,
		Image:           spec.Image,
		Command:         spec.Command,
		Settings:        spec.Settings,
		Env:             spec.Env,
		StartMode:       spec.StartMode,
		StartModeReason: spec.StartModeReason,
		SecretNames:     slices.Sorted(maps.Keys(spec.SealedSecrets)),
		TrafficPercent:  int32(deploy.GetTrafficPercent(record.Traffic, revision)),
		PreviewUrl:      s.formatPreviewURL(record, revision),
	}, nil
}

func getCreateTime(record *clusterv1.ServiceRecord, revision uint64) *timestamppb.Timestamp {
	return timestamppb.New(time.UnixMilli(deploy.FindRevision(record, revision).GetCreateTimeUnixMillis()))
}
