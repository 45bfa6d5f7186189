package deploy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/controller/hostpool"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
)

const (
	// hostWaitTimeout is how long a deploy waits for a replica that can build, such as one that is restarting.
	hostWaitTimeout = 15 * time.Second
	// maxBootTimeoutCount is how often boot_timeout can apply in one build: twice to each of a boot, its warm-up, a trial boot and the boot that is suspended.
	maxBootTimeoutCount = 8
	// transferTimeout is the time that a host gets, beyond boot_timeout, to queue, download and copy.
	transferTimeout = 10 * time.Minute
	// pushTimeout is far longer than it takes to fence a silent host.
	pushTimeout    = time.Minute
	hostRetryDelay = 50 * time.Millisecond
)

var errNoReplica = errors.New("none of the service's hosts is active")

type buildResult struct {
	builder *hostv1.Peer
	start   *hostv1.StartDecision
}

// prepareSnapshot builds the snapshot on one replica and copies it to the others and to the service's spread.
func (d *Deployer) prepareSnapshot(ctx context.Context, a *attempt, revision uint64, boot *hostv1.BootSpec) (start *hostv1.StartDecision, err error) {
	isNewSnapshot := d.config.Catalog.FindSnapshotUser(boot.SnapshotKey) == ""
	message := "checking the existing snapshot"
	if isNewSnapshot {
		message = "booting the app and taking its snapshot"
	}
	err = d.runStep(a.progress, StepSnapshot, message, func() error {
		ctx, cancel := context.WithTimeout(ctx, maxBootTimeoutCount*boot.BootTimeout.AsDuration()+transferTimeout)
		defer cancel()
		request := &hostv1.BuildSnapshotRequest{ServiceKey: a.record.Key, Revision: revision, Spec: boot}
		settings := FindRevision(a.record, revision)
		request.SuspendsBoot = settings.GetSuspendMode() != clusterv1.SuspendMode_SUSPEND_MODE_NEVER
		request.ShutdownTimeout = durationpb.New(time.Duration(settings.GetShutdownTimeoutNanos()))
		if isNewSnapshot {
			d.startArtifactPrefetch(ctx, &hostv1.PrefetchArtifactRequest{ServiceKey: a.record.Key, ArtifactDigest: boot.ArtifactDigest})
		}
		result, err := d.waitForBuild(ctx, request, a.progress)
		if err == nil {
			start = result.start
			if !start.GetIsOutdated() {
				err = d.replicateSnapshot(ctx, request, result.builder)
			}
		} else if errors.Is(err, errNoReplica) && !slices.ContainsFunc(d.config.Store.Nodes.List(), isEligibleHost) {
			return rpcerror.NewFailedPrecondition("the cluster has no host in service; an operator must start or join one, or cancel a drain (see cirrus nodes)")
		}
		return err
	})
	return start, err
}

func isEligibleHost(record *clusterv1.NodeRecord) bool {
	return record.Role == clusterv1.NodeRole_NODE_ROLE_HOST && store.IsInService(record)
}

// waitForBuild repeats buildOnAnyReplica for up to hostWaitTimeout while no replica is available.
func (d *Deployer) waitForBuild(ctx context.Context, request *hostv1.BuildSnapshotRequest, progress ProgressFunc) (result *buildResult, err error) {
	for startTime, attemptIndex := time.Now(), 0; ; attemptIndex++ {
		result, err = d.buildOnAnyReplica(ctx, request)
		if connect.CodeOf(err) != connect.CodeUnavailable || time.Since(startTime) > hostWaitTimeout {
			return result, err
		}
		if attemptIndex == 0 && progress != nil {
			progress(StepSnapshot, fmt.Sprintf("waiting up to %s for one of the service's hosts to become available", hostWaitTimeout))
		}
		if !sleepFor(ctx, hostRetryDelay+time.Since(startTime)/4) {
			return nil, err
		}
	}
}

// listActiveReplicas puts the home first.
func (d *Deployer) listActiveReplicas(serviceKey string) []*hostv1.Peer {
	shard := d.config.Store.FindShard(serviceKey)
	others := slices.DeleteFunc(slices.Clone(shard.GetReplicas()), func(name string) bool { return name == shard.Home })
	return d.config.Hosts.SelectActive(append([]string{shard.GetHome()}, others...))
}

func excludePeer(peers []*hostv1.Peer, name string) []*hostv1.Peer {
	return slices.DeleteFunc(peers, func(peer *hostv1.Peer) bool { return peer.Name == name })
}

func (d *Deployer) buildOnAnyReplica(ctx context.Context, request *hostv1.BuildSnapshotRequest) (*buildResult, error) {
	var failures error
	code := connect.CodeUnavailable
	for _, replica := range d.listActiveReplicas(request.ServiceKey) {
		// The boot runs the caller's code with the service's secrets, and precedes the commit.
		if err := d.config.Store.CheckCommitGuard(ctx); err != nil {
			return nil, err
		}
		if user := d.config.Catalog.FindSnapshotUser(request.Spec.SnapshotKey); user != "" {
			request.Sources = excludePeer(d.listActiveReplicas(user), replica.Name)
		}
		var response *connect.Response[hostv1.BuildSnapshotResponse]
		err := d.config.Hosts.Call(ctx, replica.Name, func(ctx context.Context, client hostpool.Client) (err error) {
			response, err = client.BuildSnapshot(ctx, connect.NewRequest(request))
			return err
		})
		if err == nil {
			return &buildResult{replica, response.Msg.Start}, convertBuildFailure(response.Msg.Failure)
		}
		if refusal := convertRefusal(replica, err); refusal != nil {
			return nil, refusal
		}
		if failures = errors.Join(failures, err); connect.CodeOf(err) == connect.CodeResourceExhausted {
			code = connect.CodeResourceExhausted
		}
	}
	if failures == nil {
		failures = errNoReplica
	}
	return nil, rpcerror.New(code, "no host could build the snapshot: %w", failures)
}

// convertRefusal returns nil unless err means that host can never run the revision, whose requests would fail there.
func convertRefusal(host *hostv1.Peer, err error) error {
	refusal, isRPCError := errors.AsType[*connect.Error](err)
	if !isRPCError || refusal.Code() != connect.CodeUnimplemented {
		return nil
	}
	return rpcerror.NewFailedPrecondition("%s: %s; an operator must upgrade or drain it", host.Name, refusal.Message())
}

func convertBuildFailure(failure *hostv1.BuildFailure) error {
	if failure == nil {
		return nil
	}
	output := strings.TrimRight(failure.Output, "\n")
	if output == "" {
		return rpcerror.NewFailedPrecondition("%s (the app wrote no output)", failure.Message)
	}
	return rpcerror.NewFailedPrecondition("%s\nOutput of the app:\n%s", failure.Message, output)
}

// PushRecord returns nil once every host of the service has applied its record or is
// fenced. The mirror must have reached the commit. A host that joins the shard
// or the spread later does so at a later store revision, so its feed has the record.
func (d *Deployer) PushRecord(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, pushTimeout)
	defer cancel()
	var group errgroup.Group
	for _, host := range store.ListServiceHosts(d.config.Store.FindShard(key), key) {
		group.Go(func() error { return d.pushToHost(ctx, host, key) })
	}
	if err := group.Wait(); err != nil {
		return rpcerror.NewUnavailable("the change is committed, but a host has not confirmed it: %w", err)
	}
	return nil
}

// pushToHost reads the record again for each attempt, because a host refuses one that is older than its own.
func (d *Deployer) pushToHost(ctx context.Context, host, key string) error {
	s := d.config.Store
	for {
		record := s.Services.Get(key)
		encoded, err := proto.Marshal(record)
		if err != nil {
			return err
		}
		request := &hostv1.ApplyRecordRequest{Record: encoded, ClusterId: s.Cluster.Get(store.SingletonKey).ClusterId}
		err = d.config.Hosts.Call(ctx, host, func(ctx context.Context, client hostpool.Client) error {
			_, err := client.ApplyRecord(ctx, connect.NewRequest(request))
			return err
		})
		if err == nil || errors.Is(err, hostpool.ErrFenced) {
			return nil
		}
		isSuperseded := s.Services.GetEncoded(key).GetStoreRevision() != record.GetStoreRevision()
		if ctx.Err() != nil || (!isSuperseded && !sleepFor(ctx, hostRetryDelay)) {
			return err
		}
	}
}
