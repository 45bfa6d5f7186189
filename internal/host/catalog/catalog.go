// Package catalog is a host's table of what it needs to restore each revision
// of its shards' services. It is in memory only: a host that restarts loads it
// from a controller, so an old disk can never supply an old record.
package catalog

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"
	"unique"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/model/naming"
)

// Settings is what a restore needs to know about a revision.
type Settings struct {
	ServiceID          uint64
	SnapshotKey        string
	ArtifactDigest     string
	MemoryBytes        int64
	CPUMillicores      int
	Protocol           clusterv1.AppProtocol
	ConnectsPerRequest bool
	AfterRestorePath   string
	ShutdownTimeout    time.Duration // zero selects the default
	SuspendMode        clusterv1.SuspendMode
	BootTimeout        time.Duration // zero selects that of the build
}

// Revision is one retained revision of a service, in a compact form.
type Revision struct {
	Number naming.Revision

	serviceID                   uint64
	createTimeUnixMillis        int64
	snapshotKey, artifactDigest [sha256.Size]byte
	shared                      unique.Handle[sharedFields]
}

// sharedFields is the part of a revision that is equal in many services.
type sharedFields struct {
	settings   Settings // without the hashes and ServiceID
	hasTraffic bool
}

// GetSettings returns the revision's settings.
func (r *Revision) GetSettings() Settings {
	settings := r.shared.Value().settings
	settings.ServiceID = r.serviceID
	settings.SnapshotKey, settings.ArtifactDigest = hex.EncodeToString(r.snapshotKey[:]), hex.EncodeToString(r.artifactDigest[:])
	return settings
}

// HasTraffic reports whether the revision is one of the service's traffic targets.
func (r *Revision) HasTraffic() bool { return r.shared.Value().hasTraffic }

type shard struct {
	record   *clusterv1.ShardRecord
	services map[string][]Revision // the slices are immutable
}

// Catalog is safe for concurrent use.
type Catalog struct {
	hostName string

	mutex   sync.RWMutex
	layout  naming.ShardLayout
	shards  map[uint32]*shard
	deleted []naming.ServiceIdentity // since the last TakeDeleted
}

// New returns the empty catalog of the named host.
func New(hostName string) *Catalog {
	return &Catalog{hostName: hostName, shards: map[uint32]*shard{}}
}

// Apply merges an update. It returns the services whose files this host must
// now have: the changed ones in its replicated shards, and all of a shard of
// which it has become a replica.
func (c *Catalog) Apply(update *clusterclient.Update) (replicatedKeys []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if update.Cluster != nil {
		c.setLayoutLocked(naming.GetShardLayout(update.Cluster))
	}
	for _, record := range update.Shards {
		entry := c.shards[record.Index]
		if entry == nil {
			entry = &shard{services: map[string][]Revision{}}
			c.shards[record.Index] = entry
		}
		if !c.IsReplica(entry.record) && c.IsReplica(record) {
			replicatedKeys = slices.AppendSeq(replicatedKeys, maps.Keys(entry.services))
		}
		entry.record = record
	}
	for _, record := range update.Services {
		entry := c.findShardLocked(record.Key)
		if previous := entry.services[record.Key]; len(previous) > 0 && (record.Deleted || record.ServiceId != previous[0].serviceID) {
			c.deleted = append(c.deleted, naming.FormatIdentity(record.Key, previous[0].serviceID))
		}
		switch {
		case entry.record == nil:
		case record.Deleted:
			delete(entry.services, record.Key)
		default:
			entry.services[record.Key] = convertRevisions(record)
			if c.IsReplica(entry.record) {
				replicatedKeys = append(replicatedKeys, record.Key)
			}
		}
	}
	for _, index := range update.DroppedShards {
		delete(c.shards, index)
	}
	return replicatedKeys
}

// TakeDeleted returns, once, each service that an update has deleted or replaced.
func (c *Catalog) TakeDeleted() []naming.ServiceIdentity {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	deleted := c.deleted
	c.deleted = nil
	return deleted
}

// setLayoutLocked moves the services of split shards. A new shard has the record of its ancestor until its own is set.
func (c *Catalog) setLayoutLocked(layout naming.ShardLayout) {
	c.layout = layout
	for _, source := range slices.Collect(maps.Values(c.shards)) {
		for key, revisions := range source.services {
			index := layout.FindShard(key)
			if c.shards[index] == nil {
				c.shards[index] = &shard{record: source.record, services: map[string][]Revision{}}
			}
			if target := c.shards[index]; target != source {
				target.services[key] = revisions
				delete(source.services, key)
			}
		}
	}
}

func convertRevisions(record *clusterv1.ServiceRecord) []Revision {
	revisions := make([]Revision, 0, len(record.Revisions))
	for _, revision := range record.Revisions {
		snapshotKey, keyError := artifact.ParseDigest(revision.SnapshotKey)
		artifactDigest, digestError := artifact.ParseDigest(revision.ArtifactDigest)
		if err := errors.Join(keyError, digestError); err != nil {
			slog.Error("ignoring a revision with an invalid snapshot_key or artifact_digest", "service", record.Key, "revision", revision.Revision, "error", err)
			continue
		}
		revisions = append(revisions, Revision{
			Number: naming.Revision(revision.Revision), serviceID: record.ServiceId, snapshotKey: snapshotKey, artifactDigest: artifactDigest,
			createTimeUnixMillis: revision.CreateTimeUnixMillis,
			shared: unique.Make(sharedFields{
				settings: Settings{
					MemoryBytes: revision.MemoryBytes, CPUMillicores: int(revision.CpuMillicores), Protocol: revision.Protocol,
					AfterRestorePath: revision.AfterRestorePath, ShutdownTimeout: time.Duration(revision.ShutdownTimeoutNanos),
					SuspendMode: revision.SuspendMode, BootTimeout: time.Duration(revision.BootTimeoutNanos),
					ConnectsPerRequest: revision.ConnectsPerRequest,
				},
				hasTraffic: slices.ContainsFunc(record.Traffic, func(target *clusterv1.TrafficTarget) bool {
					return target.Revision == revision.Revision
				}),
			}),
		})
	}
	return revisions
}

// IsReplica reports whether record, which may be nil, lists this host as a replica.
func (c *Catalog) IsReplica(record *clusterv1.ShardRecord) bool {
	return slices.Contains(record.GetReplicas(), c.hostName)
}

// IsHome reports whether record, which may be nil, names this host as the home.
func (c *Catalog) IsHome(record *clusterv1.ShardRecord) bool {
	return record.GetHome() == c.hostName
}

// findShardLocked returns the zero shard if the service is out of scope.
func (c *Catalog) findShardLocked(serviceKey string) shard {
	if c.layout.Count > 0 {
		if entry := c.shards[c.layout.FindShard(serviceKey)]; entry != nil {
			return *entry
		}
	}
	return shard{}
}

// FindService returns the revisions of a service and its shard. Either can be nil.
func (c *Catalog) FindService(serviceKey string) ([]Revision, *clusterv1.ShardRecord) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	entry := c.findShardLocked(serviceKey)
	return entry.services[serviceKey], entry.record
}

// FindRevision returns the settings of one revision.
func (c *Catalog) FindRevision(serviceKey string, number naming.Revision) (settings Settings, isFound bool) {
	revisions, _ := c.FindService(serviceKey)
	for _, revision := range revisions {
		if revision.Number == number {
			return revision.GetSettings(), true
		}
	}
	return Settings{}, false
}

// FindIdentity returns the identity of the service with serviceKey, if a retained revision proves that it existed at eventTime.
func (c *Catalog) FindIdentity(serviceKey string, eventTime time.Time) (identity naming.ServiceIdentity, isFound bool) {
	revisions, _ := c.FindService(serviceKey)
	if len(revisions) == 0 || eventTime.UnixMilli() < revisions[0].createTimeUnixMillis {
		return "", false
	}
	return naming.FormatIdentity(serviceKey, revisions[0].serviceID), true
}

// CountHomeServices returns the number of services whose home is this host.
func (c *Catalog) CountHomeServices() (count int) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, entry := range c.shards {
		if c.IsHome(entry.record) {
			count += len(entry.services)
		}
	}
	return count
}

// ListJoiningShards returns, by shard index, the services of each shard that
// waits for this host to confirm that it has their files.
func (c *Catalog) ListJoiningShards() map[uint32][]string {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	joining := map[uint32][]string{}
	for index, entry := range c.shards {
		if slices.Contains(entry.record.Joining, c.hostName) {
			joining[index] = slices.Collect(maps.Keys(entry.services))
		}
	}
	return joining
}

// VisitRevisions calls visit, which must not use the catalog, for every
// revision. It locks one shard at a time, so that it delays no restore for long.
func (c *Catalog) VisitRevisions(visit func(serviceKey string, settings Settings)) {
	c.mutex.RLock()
	entries := slices.Collect(maps.Values(c.shards))
	c.mutex.RUnlock()
	for _, entry := range entries {
		c.mutex.RLock()
		for serviceKey, revisions := range entry.services {
			for _, revision := range revisions {
				visit(serviceKey, revision.GetSettings())
			}
		}
		c.mutex.RUnlock()
	}
}
