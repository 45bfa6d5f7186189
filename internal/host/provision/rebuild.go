package provision

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/model/naming"
)

const (
	// After a rebuild in which the app failed, the next one waits for a delay that doubles between these bounds.
	minRebuildBackoff = 2 * time.Second
	maxRebuildBackoff = 30 * time.Second
	// peerRebuildTimeout applies to a replica that answers pings, but does not finish.
	peerRebuildTimeout = 5 * time.Minute
)

// rebuildOnOneReplica obtains a snapshot that no host has. A build runs the app's
// boot code, such as its migrations, so all hosts ask the replicas in the same
// order, and only the first that is able to build does so.
func (p *Provisioner) rebuildOnOneReplica(request Request) error {
	_, shard := p.config.Catalog.FindService(request.ServiceKey)
	others := slices.DeleteFunc(slices.Clone(shard.GetReplicas()), func(name string) bool { return name == shard.GetHome() })
	builders := append([]string{shard.GetHome()}, others...)
	if ownIndex := slices.Index(builders, p.config.HostName); ownIndex >= 0 {
		builders = builders[:ownIndex]
	}
	for _, builder := range p.selectActivePeers(builders) {
		failure, err := p.requestRebuild(builder, request)
		if err != nil {
			slog.Debug("a replica cannot rebuild a snapshot", "snapshot", request.SnapshotKey, "replica", builder.Name, "error", err)
			continue
		}
		if failure != nil {
			return &driver.BuildError{Cause: errors.New(failure.Message), Output: failure.Output}
		}
		if isStored, err := p.downloadSnapshot(request.SnapshotKey, []*hostv1.Peer{builder}); isStored || err != nil {
			return err
		}
	}
	return p.rebuildLocally(request)
}

func (p *Provisioner) requestRebuild(builder *hostv1.Peer, request Request) (*hostv1.BuildFailure, error) {
	ctx, cancel := context.WithTimeout(p.ctx, peerRebuildTimeout)
	defer cancel()
	return p.config.Peers.RebuildSnapshot(ctx, builder, &hostv1.RebuildSnapshotRequest{
		ServiceKey: request.ServiceKey, Revision: uint64(request.Revision), SnapshotKey: request.SnapshotKey,
		ArtifactDigest: request.ArtifactDigest, CompatibilityClass: p.config.Driver.CompatibilityClass(),
	})
}

// RebuildForPeer serves another host's requestRebuild. It waits for no third
// host, so hosts whose shard records differ cannot deadlock.
func (p *Provisioner) RebuildForPeer(request *hostv1.RebuildSnapshotRequest) (*hostv1.BuildFailure, error) {
	err := p.rebuildLocally(Request{
		ServiceKey: request.ServiceKey, Revision: naming.Revision(request.Revision), SnapshotKey: request.SnapshotKey, ArtifactDigest: request.ArtifactDigest,
	})
	if failure := DescribeBuildFailure(err); failure != nil {
		return failure, nil
	}
	return nil, err
}

// rebuildLocally builds the snapshot once for concurrent callers. During a back-off it returns the last failure.
func (p *Provisioner) rebuildLocally(request Request) error {
	key := request.SnapshotKey
	_, err, _ := p.rebuildFlights.Do(key, func() (any, error) {
		if p.verifySnapshot(key) == nil {
			return nil, nil
		}
		placement := p.formatPlacement(request.ServiceKey)
		if err := p.rebuildFailures.checkBackoff(key, placement); err != nil {
			return nil, err
		}
		defer p.mayHaveGarbage.Store(true)
		err := p.buildSnapshot(request)
		// The wakes that followed a new home have joined a build that the previous one may have made fail.
		if current := p.formatPlacement(request.ServiceKey); current != placement && DescribeBuildFailure(err) != nil {
			placement, err = current, p.buildSnapshot(request)
		}
		p.rebuildFailures.recordResult(key, placement, err)
		return nil, err
	})
	return err
}

// formatPlacement returns a value that changes when the service's home moves, and when one of its replicas drains or stops.
func (p *Provisioner) formatPlacement(serviceKey string) string {
	_, shard := p.config.Catalog.FindService(serviceKey)
	placement := []byte(shard.GetHome())
	for _, name := range shard.GetReplicas() {
		record := p.config.FindNode(name)
		placement = fmt.Appendf(placement, " %s:%t:%t", name, record.GetDraining(), record.GetState() >= clusterv1.NodeState_NODE_STATE_DEAD)
	}
	return string(placement)
}

// rebuildFailures holds, by snapshot key, the apps whose last rebuild failed.
type rebuildFailures struct {
	mutex sync.Mutex
	byKey map[string]rebuildFailure
}

type rebuildFailure struct {
	err       error
	backoff   time.Duration
	retryTime time.Time
	// placement is from formatPlacement at the start of the build. A change ends the back-off,
	// because an instance on another replica may have held a lock that the boot needs.
	placement string
}

func (f *rebuildFailures) checkBackoff(key, placement string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if failure := f.byKey[key]; failure.placement == placement && time.Now().Before(failure.retryTime) {
		return failure.err
	}
	return nil
}

// recordResult ignores an error of the platform, after which the app has not run or has not failed.
func (f *rebuildFailures) recordResult(key, placement string, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err == nil {
		delete(f.byKey, key)
	}
	if DescribeBuildFailure(err) == nil {
		return
	}
	if f.byKey == nil {
		f.byKey = map[string]rebuildFailure{}
	}
	backoff := minRebuildBackoff
	// After a change, the instance on the other replica may still be shutting down.
	if previous := f.byKey[key]; previous.placement == placement {
		backoff = min(max(2*previous.backoff, minRebuildBackoff), maxRebuildBackoff)
	}
	f.byKey[key] = rebuildFailure{err: err, backoff: backoff, retryTime: time.Now().Add(backoff), placement: placement}
}

func (f *rebuildFailures) retainKeys(isReferenced map[string]bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.byKey, func(key string, _ rebuildFailure) bool { return !isReferenced[key] })
}
