// Package provision puts the files that a restore needs on this host and
// removes those that nothing needs. An artifact comes from a controller. A
// snapshot comes from the local store, else from another host, else from a boot.
package provision

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/cluster/seal"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/catalog"
	"cirrus.example/cirrus/internal/host/dircache"
	"cirrus.example/cirrus/internal/host/fairqueue"
	"cirrus.example/cirrus/internal/host/logs"
	"cirrus.example/cirrus/internal/host/snapshots"
	"cirrus.example/cirrus/internal/host/storage/images"
	"cirrus.example/cirrus/internal/model/naming"
)

// minBuildSlotCount keeps a few apps that never listen from delaying all deploys on a small machine.
const minBuildSlotCount = 8

// Controllers is the part of clusterclient.Client that provisioning uses.
type Controllers interface {
	FetchArtifact(ctx context.Context, project, digest, directory, baseDirectory string) (writtenPaths []string, err error)
	GetBootSpec(ctx context.Context, serviceKey string, revision uint64) (*hostv1.BootSpec, error)
}

// Peers is the part of peers.Network that provisioning uses.
type Peers interface {
	DownloadSnapshot(ctx context.Context, peer *hostv1.Peer, request *hostv1.FetchSnapshotRequest, consume func(io.Reader) error) error
	RebuildSnapshot(ctx context.Context, peer *hostv1.Peer, request *hostv1.RebuildSnapshotRequest) (*hostv1.BuildFailure, error)
}

// Config holds the dependencies of a Provisioner.
type Config struct {
	HostName    string
	Driver      driver.Driver
	DataKey     *seal.Key
	Snapshots   *snapshots.Store
	Artifacts   *dircache.Cache
	Logs        *logs.Store
	Catalog     *catalog.Catalog
	Controllers Controllers
	Peers       Peers
	// FindNode returns the record of a node, or nil.
	FindNode func(name string) *clusterv1.NodeRecord
	// BeginBoot, if set, is suspension.Manager.BeginBoot.
	BeginBoot func(serviceKey string) (endBoot func(), err error)
	// GarbageDelay is how long files that no record refers to are kept after a
	// deploy asked for them. It covers the time until that deploy commits.
	GarbageDelay time.Duration
	Checker      ArtifactChecker       // optional
	Images       *images.Store         // optional
	Disk         *DiskConfig           // optional
	Metrics      prometheus.Registerer // optional
	// DeleteTelemetry, if set, is told of deleted services.
	DeleteTelemetry func([]naming.ServiceIdentity)
}

// Provisioner is safe for concurrent use.
type Provisioner struct {
	config Config
	// ctx bounds downloads and builds, which outlive the callers that wait for them.
	ctx             context.Context
	snapshotFlights singleflight.Group
	rebuildFlights  singleflight.Group
	rebuildFailures rebuildFailures
	// failedPrefetches has, by service key, the snapshot key of a revision whose app failed to boot since the last successful prefetch.
	failedPrefetches sync.Map
	rejectedKeys     sync.Map
	buildSlots       *fairqueue.Queue
	disk             diskLedger
	prefetchQueue    prefetchQueue
	catalogChanged   chan struct{}
	mayHaveGarbage   atomic.Bool
	lacksDiskSpace   atomic.Bool
	downloadCounter  prometheus.Counter
	buildCounter     prometheus.Counter
}

// Request names the files of one revision.
type Request struct {
	ServiceKey     string
	Revision       naming.Revision
	SnapshotKey    string
	ArtifactDigest string
	// Spec and Sources are set for a deploy, whose revision has no record yet.
	Spec    *hostv1.BootSpec
	Sources []*hostv1.Peer
	// ShutdownTimeout applies to the instances of a build, unless the revision has a record.
	ShutdownTimeout time.Duration
	// OfferInstance is driver.BuildSpec.OfferInstance. The artifact stays until the call of releaseFiles.
	OfferInstance func(process driver.Suspender, spec driver.RestoreSpec, redactor logs.Redactor, releaseFiles func())
	// OnWakeMeasured is as in driver.BuildSpec. It can be called after a canceled Acquire has returned.
	OnWakeMeasured func(time.Duration)
	// OnWarning is likewise, but gets text without secrets.
	OnWarning func(message string)
}

// Files holds a verified snapshot and its artifact until Release.
type Files struct {
	Snapshot *snapshots.Handle
	Artifact Artifact
	// HasBooted means that the caller waited for a build of the snapshot.
	HasBooted bool
}

// Release lets the files be collected.
func (f Files) Release() {
	f.Snapshot.Release()
	f.Artifact.Release()
}

// New returns a provisioner whose background work ends with ctx.
func New(ctx context.Context, config Config) *Provisioner {
	obtained := promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "cirrus_host_snapshots_obtained_total",
		Help: "Snapshots that this host lacked, by how it obtained them.",
	}, []string{"method"})
	if config.Checker == nil {
		config.Checker = noChecker{}
	}
	return &Provisioner{
		config:          config,
		ctx:             ctx,
		catalogChanged:  make(chan struct{}, 1),
		buildSlots:      fairqueue.New(max(minBuildSlotCount, runtime.NumCPU())),
		downloadCounter: obtained.WithLabelValues("download"),
		buildCounter:    obtained.WithLabelValues("build"),
	}
}

// Acquire returns the files of a revision. When they are present and verified
// it makes a few calls for each layer and contacts no other node. A failure of the app is a
// *driver.BuildError.
func (p *Provisioner) Acquire(ctx context.Context, request Request) (files Files, err error) {
	if files.Artifact, err = p.acquireVerifiedArtifact(ctx, request, request.Spec != nil); err != nil {
		return Files{}, err
	}
	files.Snapshot, err = p.config.Snapshots.Acquire(ctx, request.SnapshotKey)
	// The first flight that this call joins may have stored the very file that was just found corrupt.
	for flightCount := 0; flightCount < 2 && errors.Is(err, snapshots.ErrNotFound); flightCount++ {
		if files.HasBooted, err = p.waitForSnapshot(ctx, request); err == nil {
			files.Snapshot, err = p.config.Snapshots.Acquire(ctx, request.SnapshotKey)
		}
	}
	if err != nil {
		files.Artifact.Release()
		return Files{}, err
	}
	return files, nil
}

func (p *Provisioner) waitForSnapshot(ctx context.Context, request Request) (hasBooted bool, err error) {
	flight := p.snapshotFlights.DoChan(request.SnapshotKey, func() (any, error) {
		defer p.mayHaveGarbage.Store(true)
		var hasBooted bool
		err := p.storeWithinQuota(request, func() (err error) {
			hasBooted, err = p.obtainSnapshot(request)
			return err
		})
		return hasBooted, p.explainDiskFull(err)
	})
	select {
	case result := <-flight:
		return result.Val.(bool), result.Err
	case <-ctx.Done():
		return false, context.Cause(ctx)
	}
}

// RejectSnapshot deletes a snapshot for which the driver has returned ErrCorruptSnapshot. If the
// file is damaged, the next Acquire copies it from another host. If it is intact, for example
// because a system library has been upgraded, those copies would fail too, so Acquire boots the app.
func (p *Provisioner) RejectSnapshot(snapshot *snapshots.Handle, cause error) error {
	if errors.Is(cause, driver.ErrDamagedSnapshot) {
		return snapshot.RemoveCorrupt(cause)
	}
	p.rejectedKeys.Store(snapshot.Key, true)
	return snapshot.RemoveCorrupt(cause)
}

func (p *Provisioner) obtainSnapshot(request Request) (hasBooted bool, err error) {
	if p.verifySnapshot(request.SnapshotKey) == nil {
		return false, nil // Another flight ended between the caller's check and this one's start.
	}
	_, isRejected := p.rejectedKeys.LoadAndDelete(request.SnapshotKey)
	if !isRejected {
		if isStored, err := p.downloadSnapshot(request.SnapshotKey, p.listSources(request)); isStored || err != nil {
			return false, err
		}
	}
	switch {
	case request.Spec != nil:
		return true, p.buildSnapshot(request)
	case isRejected:
		return true, p.rebuildLocally(request)
	default:
		return true, p.rebuildOnOneReplica(request)
	}
}

// downloadSnapshot tries each source until one supplies a file that verifies.
// It returns an error only if a build could not succeed either.
func (p *Provisioner) downloadSnapshot(key string, sources []*hostv1.Peer) (isStored bool, err error) {
	fetchRequest := &hostv1.FetchSnapshotRequest{SnapshotKey: key, CompatibilityClass: p.config.Driver.CompatibilityClass()}
	for _, source := range sources {
		if source.Name == p.config.HostName {
			continue
		}
		err := p.config.Peers.DownloadSnapshot(p.ctx, source, fetchRequest, func(input io.Reader) error {
			return p.config.Snapshots.Import(key, input)
		})
		if err == nil {
			err = p.verifySnapshot(key)
		}
		if err == nil {
			p.downloadCounter.Inc()
			return true, nil
		}
		if IsDiskFull(err) {
			return false, err
		}
		slog.Debug("cannot download a snapshot", "snapshot", key, "source", source.Name, "error", err)
	}
	return false, nil
}

func (p *Provisioner) verifySnapshot(key string) error {
	handle, err := p.config.Snapshots.Acquire(p.ctx, key)
	if err == nil {
		handle.Release()
	}
	return err
}

func (p *Provisioner) listSources(request Request) []*hostv1.Peer {
	if request.Spec != nil {
		return request.Sources
	}
	_, shard := p.config.Catalog.FindService(request.ServiceKey)
	// The hosts of a new spread download together, while its home is overloaded.
	replicas := slices.DeleteFunc(slices.Clone(shard.GetReplicas()), func(name string) bool { return name == shard.GetHome() })
	rand.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	return p.selectActivePeers(slices.Concat(replicas, []string{shard.GetHome()}, shard.GetHolders()))
}

func (p *Provisioner) selectActivePeers(names []string) (peers []*hostv1.Peer) {
	for _, name := range names {
		if record := p.config.FindNode(name); record.GetState() == clusterv1.NodeState_NODE_STATE_ACTIVE {
			peers = append(peers, &hostv1.Peer{Name: name, ClusterAddress: record.ClusterAddress})
		}
	}
	return peers
}

func (p *Provisioner) explainDiskFull(err error) error {
	if IsDiskFull(err) {
		return fmt.Errorf("the disk of host %s is full: %w", p.config.HostName, err)
	}
	return err
}

// IsDiskFull reports whether err was caused by a lack of disk space.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
