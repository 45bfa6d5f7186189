// Package publicapi serves the API that developers and operators call.
package publicapi

import (
	"context"
	"net/http"
	"strconv"

	"connectrpc.com/connect"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/api/cirrus/v1/cirrusv1connect"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/access"
	"cirrus.example/cirrus/internal/controller/artifacts"
	"cirrus.example/cirrus/internal/controller/catalog"
	"cirrus.example/cirrus/internal/controller/credentials"
	"cirrus.example/cirrus/internal/controller/deploy"
	"cirrus.example/cirrus/internal/controller/domains"
	"cirrus.example/cirrus/internal/controller/hostpool"
	"cirrus.example/cirrus/internal/controller/nodes"
	"cirrus.example/cirrus/internal/controller/quorum"
	"cirrus.example/cirrus/internal/controller/relocation"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/usage"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/util/quota"
)

const (
	maxRequestSize     = 2 << 20
	maxUploadSize      = 16 << 20
	minCompressionSize = 4 << 10
)

// Server implements the handlers of the services in package cirrusv1.
type Server struct {
	*access.Manager
	Announcer   *relocation.Announcer
	Barrier     *quorum.Barrier
	Store       *store.Store
	Catalog     *catalog.Catalog
	Credentials *credentials.Credentials
	Deployer    *deploy.Deployer
	Domains     *domains.Registry
	Hosts       *hostpool.Pool
	Members     *nodes.Service
	Quorum      *quorum.Member
	Repository  *artifacts.Repository
	Usage       *usage.Ledger
	// PublicScheme and PublicPort appear in the URLs of services. Zero is the scheme's default port.
	PublicScheme string
	PublicPort   int

	// openScrapes counts by project.
	openScrapes quota.Counter
}

// Register adds the API to mux.
func (s *Server) Register(mux *http.ServeMux) {
	options := connect.WithHandlerOptions(connect.WithReadMaxBytes(maxRequestSize), connect.WithCompressMinBytes(minCompressionSize),
		connect.WithCodec(jsonCodec{"json"}), connect.WithCodec(jsonCodec{"json; charset=utf-8"}), connect.WithInterceptors(connect.UnaryInterceptorFunc(s.interceptChanges), s.NewInterceptor()))
	path, handler := cirrusv1connect.NewCirrusServiceHandler(s, options)
	mux.Handle(path, s.wrapHandler(handler, access.UserScopes...))
	_, handler = cirrusv1connect.NewCirrusServiceHandler(s, options, connect.WithReadMaxBytes(maxUploadSize))
	mux.Handle(cirrusv1connect.CirrusServiceUploadBlobProcedure, s.wrapHandler(limitUploads(handler, maxProjectUploadCount, uploadStallTimeout), access.ScopeAdmin, access.ScopeDeploy))
	archives := s.wrapHandler(limitUploads(http.HandlerFunc(s.uploadArchive), maxProjectArchiveCount, uploadStallTimeout), access.ScopeAdmin, access.ScopeDeploy)
	mux.Handle("POST /v1/artifacts", archives)
	mux.Handle("POST "+imagesPath, archives)
	path, handler = cirrusv1connect.NewMetricsServiceHandler(s, options)
	mux.Handle(path, s.wrapHandler(handler, access.UserScopes...))
	mux.Handle("GET /v1/metrics", s.wrapHandler(http.HandlerFunc(s.serveScrape), access.UserScopes...))
	path, handler = cirrusv1connect.NewAdminServiceHandler(s, options)
	mux.Handle(path, s.wrapHandler(handler, access.ScopeAdmin))
	path, handler = cirrusv1connect.NewEventServiceHandler(s, options)
	mux.Handle(path, s.wrapHandler(handler, access.ScopeAdmin))
	path, handler = cirrusv1connect.NewJoinServiceHandler(s, options)
	mux.Handle(path, s.wrapHandler(handler, access.JoinScopes...))
}

// GetIdentity describes the caller's token and the cluster.
func (s *Server) GetIdentity(ctx context.Context, _ *cirrusv1.GetIdentityRequest) (*cirrusv1.GetIdentityResponse, error) {
	principal := access.GetPrincipal(ctx)
	return &cirrusv1.GetIdentityResponse{Project: principal.Project, Scope: string(principal.Scope), Domain: s.getCluster().Domain}, nil
}

func (s *Server) getCluster() *clusterv1.ClusterRecord {
	return s.Store.Cluster.Get(store.SingletonKey)
}

// serviceRequest is a request that names a service.
type serviceRequest interface {
	GetProject() string
	GetService() string
}

// authorizeService returns the service's key. The name must be validated, because
// "a.b" in the default project would be the key of service a in project b.
func (s *Server) authorizeService(ctx context.Context, request serviceRequest, needed access.Scope) (string, error) {
	project, err := s.AuthorizeProject(ctx, request.GetProject(), needed)
	if err != nil {
		return "", err
	}
	return naming.JoinKey(project, request.GetService()), rpcerror.CheckArguments(naming.ValidateName("service", request.GetService()))
}

// readService returns the record of a live service that the caller may read.
func (s *Server) readService(ctx context.Context, request serviceRequest) (*clusterv1.ServiceRecord, error) {
	key, err := s.authorizeService(ctx, request, access.ScopeRead)
	if err != nil {
		return nil, err
	}
	record := s.Store.Services.Get(key)
	return record, catalog.CheckLive(key, record)
}

// formatURL returns the service's URL, or a preview URL for a non-zero revision.
func (s *Server) formatURL(key string, revision uint64) string {
	url := s.PublicScheme + "://" + naming.FormatHost(key, naming.Revision(revision), s.getCluster().Domain)
	if s.PublicPort == 0 || s.PublicPort == map[string]int{"http": 80, "https": 443}[s.PublicScheme] {
		return url
	}
	return url + ":" + strconv.Itoa(s.PublicPort)
}

func formatRevision(revision uint64) string {
	return naming.Revision(revision).String()
}
