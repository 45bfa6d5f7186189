// Package clusterapi serves the RPCs that hosts and routers call on a controller.
package clusterapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/api/cluster/v1/clusterv1connect"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/artifacts"
	"cirrus.example/cirrus/internal/controller/credentials"
	"cirrus.example/cirrus/internal/controller/deploy"
	"cirrus.example/cirrus/internal/controller/domains"
	"cirrus.example/cirrus/internal/controller/feed"
	"cirrus.example/cirrus/internal/controller/nodes"
	"cirrus.example/cirrus/internal/controller/relocation"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/usage"
)

// maxRequestBytes is several times the size of the largest store transaction.
const maxRequestBytes = 32 << 20

// allowedRoles has every procedure. One that is missing is not served.
var allowedRoles = map[string][]pki.Role{
	clusterv1connect.ClusterServiceWatchFeedProcedure:         {pki.RoleHost, pki.RoleRouter},
	clusterv1connect.ClusterServiceGetStoreRevisionProcedure:  {pki.RoleHost, pki.RoleRouter},
	clusterv1connect.ClusterServiceReportFormerNodesProcedure: {pki.RoleHost, pki.RoleRouter},
	clusterv1connect.ClusterServiceRenewCertificateProcedure:  {pki.RoleHost, pki.RoleRouter},
	clusterv1connect.ClusterServiceUpdateHoldersProcedure:     {pki.RoleHost},
	clusterv1connect.ClusterServiceGetBootSpecProcedure:       {pki.RoleHost},
	clusterv1connect.ClusterServiceGetDataKeyProcedure:        {pki.RoleHost},
	clusterv1connect.ClusterServiceGetBlobProcedure:           {pki.RoleHost},
	clusterv1connect.ClusterServiceReportUsageProcedure:       {pki.RoleHost},
	clusterv1connect.ClusterServiceGetAcmeValueProcedure:      {pki.RoleRouter},
	clusterv1connect.ClusterServicePutAcmeValueProcedure:      {pki.RoleRouter},
	clusterv1connect.ClusterServiceDeleteAcmeValueProcedure:   {pki.RoleRouter},
	clusterv1connect.ClusterServiceListAcmeKeysProcedure:      {pki.RoleRouter},
	clusterv1connect.ClusterServiceSetAcmeLockProcedure:       {pki.RoleRouter},
}

// Server implements clusterv1connect.ClusterServiceHandler.
type Server struct {
	*domains.AcmeStorage
	Store       *store.Store
	Credentials *credentials.Credentials
	Announcer   *relocation.Announcer
	Hub         *feed.Hub
	Deployer    *deploy.Deployer
	Repository  *artifacts.Repository
	Usage       *usage.Ledger

	downloads downloadLimiter
}

// Register adds the procedures to the mux of the cluster listener.
func (s *Server) Register(mux *http.ServeMux) {
	_, handler := clusterv1connect.NewClusterServiceHandler(s, connect.WithReadMaxBytes(maxRequestBytes))
	for procedure, roles := range allowedRoles {
		limited := handler
		if procedure == clusterv1connect.ClusterServiceGetBlobProcedure {
			limited = superviseDownloads(handler)
		}
		mux.Handle(procedure, node.RequireRole(nodes.RejectRemovedCallers(s.Store, limited), roles...))
	}
}

// WatchFeed streams the caller's feed.
func (s *Server) WatchFeed(ctx context.Context, request *connect.Request[clusterv1.WatchFeedRequest], stream *connect.ServerStream[clusterv1.FeedUpdate]) error {
	return s.Hub.Serve(ctx, node.GetCaller(ctx), request.Msg, stream.Send)
}

// GetStoreRevision is a linearizable read.
func (s *Server) GetStoreRevision(ctx context.Context, _ *connect.Request[clusterv1.GetStoreRevisionRequest]) (*connect.Response[clusterv1.GetStoreRevisionResponse], error) {
	revision, err := s.Store.Sync(ctx)
	s.Hub.ReportProgress(node.GetCaller(ctx))
	return connect.NewResponse(&clusterv1.GetStoreRevisionResponse{StoreRevision: revision, ClusterId: s.Store.Cluster.Get(store.SingletonKey).GetClusterId()}), err
}

// ReportFormerNodes stores the nodes that the caller knew before a restore.
func (s *Server) ReportFormerNodes(ctx context.Context, request *connect.Request[clusterv1.ReportFormerNodesRequest]) (*connect.Response[clusterv1.ReportFormerNodesResponse], error) {
	return connect.NewResponse(&clusterv1.ReportFormerNodesResponse{}), s.Announcer.AddNodes(ctx, request.Msg)
}

// RenewCertificate signs a new key for the caller.
func (s *Server) RenewCertificate(ctx context.Context, request *connect.Request[clusterv1.RenewCertificateRequest]) (*connect.Response[clusterv1.RenewCertificateResponse], error) {
	certificatePEM, err := s.Credentials.SignNodeKey(node.GetCaller(ctx), request.Msg.PublicKey)
	return connect.NewResponse(&clusterv1.RenewCertificateResponse{CertificatePem: certificatePEM}), err
}

// UpdateHolders changes the holders of a shard on behalf of its home.
func (s *Server) UpdateHolders(ctx context.Context, message *connect.Request[clusterv1.UpdateHoldersRequest]) (*connect.Response[clusterv1.UpdateHoldersResponse], error) {
	caller := node.GetCaller(ctx).Name
	for _, change := range message.Msg.Changes {
		// The caller's feed may come from a controller whose mirror is ahead of this one.
		if err := s.Store.WaitForRevision(ctx, max(change.ExpectedStoreRevision, change.Incarnation)); err != nil {
			return nil, err
		}
	}
	_, err := s.Store.Update(ctx, func(txn *store.Transaction) error {
		home, hasChange := s.Store.Nodes.Get(caller), false
		s.Store.Nodes.Expect(txn, caller, home.GetStoreRevision())
		for _, change := range message.Msg.Changes {
			key := store.FormatShardKey(change.Shard)
			shard := s.Store.Shards.Get(key)
			if shard.GetHome() == caller && shard.StoreRevision == change.ExpectedStoreRevision && home.GetIncarnation() == change.Incarnation {
				hasChange = true
				s.Store.Shards.Expect(txn, key, shard.StoreRevision)
				s.Store.Shards.Put(txn, key, applyHolderChange(shard, change))
			}
		}
		if !hasChange {
			return rpcerror.NewFailedPrecondition("host %q is not the home of any of %d shards at their expected store revisions", caller, len(message.Msg.Changes))
		}
		return nil
	})
	return connect.NewResponse(&clusterv1.UpdateHoldersResponse{}), err
}

func applyHolderChange(previous *clusterv1.ShardRecord, change *clusterv1.HolderChange) *clusterv1.ShardRecord {
	shard := proto.CloneOf(previous)
	shard.Holders = slices.DeleteFunc(shard.Holders, func(host string) bool { return slices.Contains(change.Remove, host) })
	for _, host := range change.Add {
		if !slices.Contains(store.ListShardHosts(shard), host) {
			shard.Holders = append(shard.Holders, host)
		}
	}
	store.SetSpreads(shard, change.Spreads)
	store.SetFormerHosts(shard, previous, time.Now())
	return shard
}

// GetBootSpec returns the spec of a retained revision.
func (s *Server) GetBootSpec(ctx context.Context, request *connect.Request[clusterv1.GetBootSpecRequest]) (*connect.Response[hostv1.BootSpec], error) {
	key, revision := request.Msg.ServiceKey, request.Msg.Revision
	// Specs are immutable, so only the answer "not found" needs the quorum.
	if deploy.FindRevision(s.Store.Services.Get(key), revision) == nil {
		if _, err := s.Store.Sync(ctx); err != nil {
			return nil, err
		}
	}
	spec, err := s.Deployer.ReadBootSpec(ctx, s.Store.Services.Get(key), revision)
	return connect.NewResponse(spec), err
}

// GetDataKey returns the key that opens secrets and seals snapshots.
func (s *Server) GetDataKey(context.Context, *connect.Request[clusterv1.GetDataKeyRequest]) (*connect.Response[clusterv1.GetDataKeyResponse], error) {
	return connect.NewResponse(&clusterv1.GetDataKeyResponse{Material: s.Credentials.DataKeyMaterial}), nil
}

// GetBlob returns one blob of an artifact.
func (s *Server) GetBlob(ctx context.Context, request *connect.Request[clusterv1.GetBlobRequest]) (*connect.Response[clusterv1.GetBlobResponse], error) {
	project, digest := request.Msg.Project, request.Msg.Digest
	if err := s.downloads.acquireSlot(ctx, node.GetCaller(ctx).Name, s.Repository.HasLocalBlob(s.Store.GetProjectID(project), digest)); err != nil {
		return nil, err
	}
	data, err := s.readBlob(ctx, project, digest)
	return connect.NewResponse(&clusterv1.GetBlobResponse{Data: data}), err
}

func (s *Server) readBlob(ctx context.Context, project, digest string) ([]byte, error) {
	projectID := s.Store.GetProjectID(project)
	data, _, err := s.Repository.GetBlob(ctx, projectID, digest)
	if connect.CodeOf(err) == connect.CodeNotFound {
		// The mirror may lack the creation of the project.
		if _, err := s.Store.Sync(ctx); err != nil {
			return nil, err
		}
		if s.Store.GetProjectID(project) != projectID {
			return s.readBlob(ctx, project, digest)
		}
	}
	return data, err
}

// ReportUsage counts the caller's report.
func (s *Server) ReportUsage(ctx context.Context, request *connect.Request[clusterv1.ReportUsageRequest]) (*connect.Response[clusterv1.ReportUsageResponse], error) {
	return connect.NewResponse(&clusterv1.ReportUsageResponse{}), s.Usage.AddReport(ctx, node.GetCaller(ctx).Name, request.Msg)
}
