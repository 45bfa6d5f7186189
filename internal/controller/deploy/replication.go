package deploy

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"connectrpc.com/connect"

	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/controller/hostpool"
	"cirrus.example/cirrus/internal/controller/store"
)

// copiesPerSource is the number of hosts that download a snapshot from one host at a time.
const copiesPerSource = 2

// listPreparedHosts returns the active hosts that need a new revision's files before it gets
// traffic: the replicas, with the home first, and then the hosts of the service's spread.
func (d *Deployer) listPreparedHosts(serviceKey string) []*hostv1.Peer {
	shard := d.config.Store.FindShard(serviceKey)
	spread := store.FindSpread(shard, serviceKey)
	names := slices.Concat(spread.GetHolders(), spread.GetReadyHosts())
	slices.Sort(names)
	names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return slices.Contains(shard.Replicas, name) })
	return append(d.listActiveReplicas(serviceKey), d.config.Hosts.SelectActive(names)...)
}

// startArtifactPrefetch lets the other hosts download while the first one builds.
// replicateSnapshot joins those downloads, or repeats one that failed.
func (d *Deployer) startArtifactPrefetch(ctx context.Context, request *hostv1.PrefetchArtifactRequest) {
	hosts := d.listPreparedHosts(request.ServiceKey)
	for _, host := range hosts[min(1, len(hosts)):] {
		go func() {
			_ = d.config.Hosts.Call(ctx, host.Name, func(ctx context.Context, client hostpool.Client) error {
				_, err := client.PrefetchArtifact(ctx, connect.NewRequest(request))
				return err
			})
		}()
	}
}

// replicateSnapshot returns only an error of convertRefusal: any other host that lacks a snapshot fetches or rebuilds it.
func (d *Deployer) replicateSnapshot(ctx context.Context, build *hostv1.BuildSnapshotRequest, builder *hostv1.Peer) (refusal error) {
	var refusalOnce sync.Once
	targets := excludePeer(d.listPreparedHosts(build.ServiceKey), builder.Name)
	distributeCopies(builder, targets, func(source, target *hostv1.Peer) error {
		request := &hostv1.ReplicateSnapshotRequest{
			ServiceKey: build.ServiceKey, Revision: build.Revision, Spec: build.Spec, Sources: slices.Compact([]*hostv1.Peer{source, builder}),
		}
		err := d.config.Hosts.Call(ctx, target.Name, func(ctx context.Context, client hostpool.Client) error {
			_, err := client.ReplicateSnapshot(ctx, connect.NewRequest(request))
			return err
		})
		if err != nil {
			slog.Warn("cannot copy a snapshot to a host", "service", build.ServiceKey, "error", err)
		}
		if converted := convertRefusal(target, err); converted != nil {
			refusalOnce.Do(func() { refusal = converted })
		}
		return err
	})
	return refusal
}

// distributeCopies calls copySnapshot once for each target. A target that has succeeded becomes a
// source, so the time is logarithmic in the targets, and no host that serves requests uploads to all of them.
func distributeCopies(builder *hostv1.Peer, targets []*hostv1.Peer, copySnapshot func(source, target *hostv1.Peer) error) {
	freeSources := make(chan *hostv1.Peer, copiesPerSource*(1+len(targets)))
	addSource := func(source *hostv1.Peer) {
		for range copiesPerSource {
			freeSources <- source
		}
	}
	addSource(builder)
	var group sync.WaitGroup
	for _, target := range targets {
		source := <-freeSources
		group.Go(func() {
			if copySnapshot(source, target) == nil {
				addSource(target)
			}
			freeSources <- source
		})
	}
	group.Wait()
}
