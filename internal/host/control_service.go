package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/logs"
	"cirrus.example/cirrus/internal/host/provision"
	"cirrus.example/cirrus/internal/host/snapshots"
	"cirrus.example/cirrus/internal/model/logtail"
	"cirrus.example/cirrus/internal/model/naming"
)

const defaultLeaseLimit = 1000

// controlService implements hostv1connect.HostServiceHandler. Its methods are documented in host.proto.
type controlService struct {
	*host
	// hasTriedServices means that this process has repeated the rebuilds that failed before its start.
	hasTriedServices atomic.Bool
}

func (s *controlService) BuildSnapshot(ctx context.Context, request *connect.Request[hostv1.BuildSnapshotRequest]) (*connect.Response[hostv1.BuildSnapshotResponse], error) {
	response, err := s.prepareSnapshot(ctx, request.Msg)
	if failure := provision.DescribeBuildFailure(err); failure != nil {
		response, err = &hostv1.BuildSnapshotResponse{Failure: failure}, nil
	}
	if errors.Is(err, syscall.ENAMETOOLONG) { // A retry, or another host, would fail in the same way.
		message := "a path or a symbolic link's target in the artifact is too long for the host's file system"
		response, err = &hostv1.BuildSnapshotResponse{Failure: &hostv1.BuildFailure{Message: message}}, nil
	}
	return connect.NewResponse(response), err
}

func (s *controlService) ReplicateSnapshot(ctx context.Context, request *connect.Request[hostv1.ReplicateSnapshotRequest]) (*connect.Response[hostv1.ReplicateSnapshotResponse], error) {
	_, err := s.prepareSnapshot(ctx, request.Msg)
	return connect.NewResponse(&hostv1.ReplicateSnapshotResponse{}), provision.OmitAppOutput(err)
}

func (s *controlService) PrefetchArtifact(ctx context.Context, request *connect.Request[hostv1.PrefetchArtifactRequest]) (*connect.Response[hostv1.PrefetchArtifactResponse], error) {
	return connect.NewResponse(&hostv1.PrefetchArtifactResponse{}), s.provisioner.PrefetchArtifact(ctx, request.Msg.ServiceKey, request.Msg.ArtifactDigest)
}

func (s *controlService) DescribeSnapshot(ctx context.Context, request *connect.Request[hostv1.DescribeSnapshotRequest]) (*connect.Response[hostv1.StartDecision], error) {
	handle, err := s.snapshots.Acquire(ctx, request.Msg.SnapshotKey)
	if errors.Is(err, snapshots.ErrNotFound) {
		err = connect.NewError(connect.CodeNotFound, err)
	}
	if err != nil {
		return nil, err
	}
	defer handle.Release()
	start := provision.DescribeStart(handle)
	start.Suspension = s.suspensions.DescribeService(request.Msg.ServiceKey, naming.Revision(request.Msg.Revision), handle.Snapshot.GetStartDecision())
	return connect.NewResponse(start), nil
}

type snapshotRequest interface {
	GetServiceKey() string
	GetRevision() uint64
	GetSpec() *hostv1.BootSpec
	GetSources() []*hostv1.Peer
}

func (s *controlService) prepareSnapshot(ctx context.Context, request snapshotRequest) (*hostv1.BuildSnapshotResponse, error) {
	spec := request.GetSpec()
	if spec == nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("spec is required"))
	}
	var wakeDuration atomic.Pointer[durationpb.Duration]
	var warning atomic.Pointer[string]
	filesRequest := provision.Request{
		ServiceKey:     request.GetServiceKey(),
		Revision:       naming.Revision(request.GetRevision()),
		SnapshotKey:    spec.SnapshotKey,
		ArtifactDigest: spec.ArtifactDigest,
		Spec:           spec,
		Sources:        request.GetSources(),
		OnWakeMeasured: func(measured time.Duration) { wakeDuration.Store(durationpb.New(measured)) },
		OnWarning:      func(message string) { warning.Store(&message) },
	}
	if build, isBuild := request.(*hostv1.BuildSnapshotRequest); isBuild {
		filesRequest.OfferInstance = s.suspensions.NewBuildCallback(build)
		filesRequest.ShutdownTimeout = build.ShutdownTimeout.AsDuration()
	}
	files, err := s.provisioner.Acquire(ctx, filesRequest)
	if err == nil && files.Artifact.Root != nil && !s.driver.CanRunImages() { // It has copied another host's snapshot.
		files.Release()
		err = driver.ErrImagesUnsupported
	}
	switch {
	case provision.IsDiskFull(err):
		return nil, connect.NewError(connect.CodeResourceExhausted, err)
	case errors.Is(err, driver.ErrImagesUnsupported):
		return nil, connect.NewError(connect.CodeUnimplemented, driver.ErrImagesUnsupported)
	case err != nil:
		return nil, err
	}
	defer files.Release()
	// No record refers to the files until the deploy commits.
	files.Snapshot.Touch()
	start := provision.DescribeStart(files.Snapshot)
	start.WakeDuration = wakeDuration.Load()
	if message := warning.Load(); message != nil {
		start.Warnings = []string{*message}
	}
	_, isBuild := request.(*hostv1.BuildSnapshotRequest)
	start.IsOutdated = isBuild && spec.ChecksSystemFiles && !files.HasBooted && s.driver.IsOutdated(files.Snapshot.Snapshot)
	return &hostv1.BuildSnapshotResponse{
		CompatibilityClass: s.driver.CompatibilityClass(),
		SizeBytes:          uint64(files.Snapshot.Size()),
		Start:              start,
	}, files.Artifact.Touch()
}

func (s *controlService) ApplyRecord(ctx context.Context, request *connect.Request[hostv1.ApplyRecordRequest]) (*connect.Response[hostv1.ApplyRecordResponse], error) {
	record := &clusterv1.ServiceRecord{}
	if err := proto.Unmarshal(request.Msg.Record, record); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("decode record: %w", err))
	}
	if err := s.follower.ApplyService(ctx, request.Msg.ClusterId, record); err != nil {
		return nil, err
	}
	return connect.NewResponse(&hostv1.ApplyRecordResponse{}), s.shell.WaitForRollout(ctx, record.Key)
}

func (s *controlService) ListLeases(_ context.Context, request *connect.Request[hostv1.ListLeasesRequest]) (*connect.Response[hostv1.ListLeasesResponse], error) {
	serviceKey := request.Msg.ServiceKey
	response := s.shell.ListLeases(serviceKey, cmp.Or(int(request.Msg.Limit), defaultLeaseLimit))
	if len(response.Leases) > 0 {
		heads := s.forwarder.ListHeads(serviceKey)
		// A lease without a head has ended meanwhile, or has leaked. Only the gate can tell which.
		openIDs := s.shell.CollectLeaseIDs(serviceKey)
		response.Leases = slices.DeleteFunc(response.Leases, func(lease *hostv1.Lease) (hasEnded bool) {
			head, hasHead := heads[lease.Id]
			if lease.Head, hasEnded = head.String(), !hasHead && !openIDs[lease.Id]; hasEnded {
				response.TotalCount--
			}
			return hasEnded
		})
	}
	return connect.NewResponse(response), nil
}

func (s *controlService) ListInstances(_ context.Context, request *connect.Request[hostv1.ListInstancesRequest]) (*connect.Response[hostv1.ListInstancesResponse], error) {
	return connect.NewResponse(s.shell.ListInstances(request.Msg.ServiceKeys)), nil
}

func (s *controlService) ReadLogs(ctx context.Context, request *connect.Request[hostv1.ReadLogsRequest], stream *connect.ServerStream[hostv1.ReadLogsResponse]) error {
	return sendLog(ctx, s.logs.Read, request, stream)
}

func (s *controlService) ReadRequestLog(ctx context.Context, request *connect.Request[hostv1.ReadLogsRequest], stream *connect.ServerStream[hostv1.ReadLogsResponse]) error {
	return sendLog(ctx, s.telemetry.ReadRequestLog, request, stream)
}

func sendLog(ctx context.Context, readLog func(naming.ServiceIdentity) ([]logs.Entry, *logs.Follower, error),
	request *connect.Request[hostv1.ReadLogsRequest], stream *connect.ServerStream[hostv1.ReadLogsResponse],
) error {
	entries, follower, err := readLog(naming.FormatIdentity(request.Msg.ServiceKey, request.Msg.ServiceId))
	if err != nil {
		return err
	}
	defer follower.Close()
	response := &hostv1.ReadLogsResponse{}
	if len(entries) > 0 && entries[0].FollowsDiscarded && entries[0].Time.After(request.Msg.Since.AsTime()) {
		response.DiscardedBefore = timestamppb.New(entries[0].Time)
	}
	if since := request.Msg.Since; since != nil {
		entries = slices.DeleteFunc(entries, func(entry logs.Entry) bool { return !entry.Time.After(since.AsTime()) })
	}
	if count := int(request.Msg.TailLineCount); count > 0 {
		entries = logtail.Select(entries, count, logs.Entry.IsNotice)
	}
	for ; ; response = new(hostv1.ReadLogsResponse) {
		for _, entry := range entries {
			response.Entries = append(response.Entries, &hostv1.LogEntry{
				Time: timestamppb.New(entry.Time), Revision: uint64(entry.Revision), InstanceId: entry.Source, Text: entry.Text,
			})
		}
		if err := stream.Send(response); err != nil || !request.Msg.Follow {
			return err
		}
		if entries, err = follower.WaitForEntries(ctx); err != nil {
			return err
		}
	}
}

func (s *controlService) CountRouterSessions(
	ctx context.Context, request *connect.Request[hostv1.CountRouterSessionsRequest],
) (*connect.Response[hostv1.CountRouterSessionsResponse], error) {
	count, err := s.forwarder.CountSessions(ctx, request.Msg.RouterName)
	return connect.NewResponse(&hostv1.CountRouterSessionsResponse{SessionCount: uint32(count)}), err
}

func (s *controlService) ListFailedRebuilds(context.Context, *connect.Request[hostv1.ListFailedRebuildsRequest]) (*connect.Response[hostv1.ListFailedRebuildsResponse], error) {
	if s.hasLoadedRecords.Load() && !s.provisioner.HasPendingFirstAttempts() {
		s.hasTriedServices.Store(true)
	}
	if !s.hasTriedServices.Load() {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the host is still preparing its snapshots"))
	}
	failedKeys, uncopiedKeys := s.provisioner.ListMissingServices()
	return connect.NewResponse(&hostv1.ListFailedRebuildsResponse{ServiceKeys: failedKeys, UncopiedServiceKeys: uncopiedKeys}), nil
}
