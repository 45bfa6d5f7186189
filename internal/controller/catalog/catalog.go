// Package catalog maintains secondary indexes over the store's live services.
package catalog

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strings"
	"sync"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/naming"
)

// Catalog is at least as new as store.Store.GetRevision. It is safe for concurrent use.
type Catalog struct {
	mutex    sync.RWMutex
	projects map[string]*nameSet
	// These maps count revisions by the hash of store.FormatArtifactKey and of the snapshot key, since the
	// strings would take most of the memory. A collision only retains an artifact, or names a source without the snapshot.
	artifactReferences map[uint64]int
	snapshots          map[uint64]snapshotUse
}

var hashSeed = maphash.MakeSeed()

func hashKey(key string) uint64 { return maphash.String(hashSeed, key) }

type snapshotUse struct {
	referenceCount int
	serviceKey     string
}

// nameSet keeps its names in a slice, which a search copies far faster than it could iterate a map.
type nameSet struct {
	names   []string
	indexes map[string]int
}

// New returns a catalog that follows s.
func New(s *store.Store) *Catalog {
	c := &Catalog{projects: map[string]*nameSet{}, artifactReferences: map[uint64]int{}, snapshots: map[uint64]snapshotUse{}}
	s.Services.Observe(func(key string, previous, current store.EncodedRecord[*clusterv1.ServiceRecord]) {
		c.observeService(key, previous.Decode(), current.Decode())
	})
	return c
}

// IsLive reports whether record is neither nil nor a tombstone.
func IsLive(record *clusterv1.ServiceRecord) bool {
	return record != nil && !record.Deleted
}

// CheckLive returns a not_found error unless record, which has the given key, is live.
func CheckLive(key string, record *clusterv1.ServiceRecord) error {
	if IsLive(record) {
		return nil
	}
	project, name := naming.SplitKey(key)
	return rpcerror.NewNotFound("service %q not found in project %q", name, project)
}

func (c *Catalog) observeService(key string, previous, current *clusterv1.ServiceRecord) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.countReferencesLocked(key, current, 1)
	c.countReferencesLocked(key, previous, -1)
	project, name := naming.SplitKey(key)
	set := c.projects[project]
	switch {
	case IsLive(current) && !IsLive(previous):
		if set == nil {
			set = &nameSet{indexes: map[string]int{}}
			c.projects[project] = set
		}
		set.indexes[name] = len(set.names)
		set.names = append(set.names, name)
	case IsLive(previous) && !IsLive(current):
		index, lastName := set.indexes[name], set.names[len(set.names)-1]
		set.names[index], set.indexes[lastName] = lastName, index
		set.names = set.names[:len(set.names)-1]
		delete(set.indexes, name)
		if len(set.names) == 0 {
			delete(c.projects, project)
		}
	}
}

func (c *Catalog) countReferencesLocked(key string, record *clusterv1.ServiceRecord, delta int) {
	projectID := naming.ResolveProjectID(key, record.GetProjectId())
	for _, revision := range record.GetRevisions() {
		artifactHash, snapshotHash := hashKey(store.FormatArtifactKey(projectID, revision.ArtifactDigest)), hashKey(revision.SnapshotKey)
		if c.artifactReferences[artifactHash] += delta; c.artifactReferences[artifactHash] == 0 {
			delete(c.artifactReferences, artifactHash)
		}
		use := c.snapshots[snapshotHash]
		if delta > 0 {
			use.serviceKey = key
		}
		if use.referenceCount += delta; use.referenceCount == 0 {
			delete(c.snapshots, snapshotHash)
		} else {
			c.snapshots[snapshotHash] = use
		}
	}
}

// IsArtifactReferenced reports whether a retained revision uses the artifact.
func (c *Catalog) IsArtifactReferenced(artifactKey string) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.artifactReferences[hashKey(artifactKey)] > 0
}

// FindSnapshotUser returns the key of a service whose replicas probably have the snapshot, or "".
func (c *Catalog) FindSnapshotUser(snapshotKey string) string {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.snapshots[hashKey(snapshotKey)].serviceKey
}

// CountServices counts the services of project, or of all projects if it is empty.
func (c *Catalog) CountServices(project string) int {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	count := 0
	for _, set := range c.selectProjectsLocked(project) {
		count += len(set.names)
	}
	return count
}

func (c *Catalog) selectProjectsLocked(project string) map[string]*nameSet {
	if project == "" {
		return c.projects
	}
	if set := c.projects[project]; set != nil {
		return map[string]*nameSet{project: set}
	}
	return nil
}

// Query selects one page of services, ordered by name and then by project.
type Query struct {
	// Project is empty for all projects.
	Project string
	// Substring must occur in the service's name.
	Substring string
	// AfterKey is the last key of the previous page, or empty.
	AfterKey string
	PageSize int
}

// Page is the result of a Query.
type Page struct {
	Keys       []string
	HasMore    bool
	TotalCount int
}

type serviceName struct{ project, name string }

func compareNames(a, b serviceName) int {
	return cmp.Or(strings.Compare(a.name, b.name), strings.Compare(a.project, b.project))
}

// Search scans the names. A sorted index would not help, because the total count
// of a substring needs a scan anyway.
func (c *Catalog) Search(query Query) Page {
	// The scan runs on a copy, so that it does not delay the store's observers.
	names := map[string][]string{}
	c.mutex.RLock()
	for project, set := range c.selectProjectsLocked(query.Project) {
		names[project] = slices.Clone(set.names)
	}
	c.mutex.RUnlock()

	var page Page
	var after serviceName
	after.project, after.name = naming.SplitKey(query.AfterKey)
	var smallest []serviceName
	discardSurplus := func() {
		slices.SortFunc(smallest, compareNames)
		if len(smallest) > query.PageSize {
			smallest, page.HasMore = smallest[:query.PageSize], true
		}
	}
	for project, projectNames := range names {
		for _, name := range projectNames {
			if !strings.Contains(name, query.Substring) {
				continue
			}
			page.TotalCount++
			candidate := serviceName{project, name}
			if compareNames(candidate, after) <= 0 || (page.HasMore && compareNames(candidate, smallest[query.PageSize-1]) > 0) {
				continue
			}
			if smallest = append(smallest, candidate); len(smallest) > 2*query.PageSize {
				discardSurplus()
			}
		}
	}
	discardSurplus()
	for _, entry := range smallest {
		page.Keys = append(page.Keys, naming.JoinKey(entry.project, entry.name))
	}
	return page
}
