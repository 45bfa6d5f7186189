// Package routing maps host names to services and services to hosts. The table
// holds shards, hosts, spreads and custom domains, and nothing for a dormant service.
// Everything in it is a hint: the host that receives a request decides.
package routing

import (
	"crypto/tls"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/model/keypair"
	"cirrus.example/cirrus/internal/model/naming"
)

// maxAuthorityLength fits the longest DNS name with a trailing dot and a port.
const maxAuthorityLength = 253 + len(".:65535")

// Route is what a host name selects. The zero value selects no service.
type Route struct {
	Service string
	// Domain is the host name if it is a custom domain. The gate checks that Service still has it.
	Domain string
	// Preview is the revision that a preview host name selects, or zero.
	Preview naming.Revision
}

// Host is the table's one object for a host name, across its incarnations.
type Host struct {
	Name string
	// Index is dense and stable, so that callers can keep their state in slices.
	Index  int
	record atomic.Pointer[clusterv1.NodeRecord]
}

// GetRecord returns the latest record, or nil if the host is known only by name.
func (h *Host) GetRecord() *clusterv1.NodeRecord { return h.record.Load() }

// IsAdmitting reports whether new requests may go to the host. A suspect host
// may still hold an admission lease; a fenced one does not.
func (h *Host) IsAdmitting() bool {
	state := h.GetRecord().GetState()
	return state == clusterv1.NodeState_NODE_STATE_ACTIVE || state == clusterv1.NodeState_NODE_STATE_SUSPECT
}

// Domain is a custom domain.
type Domain struct {
	name, service string
	// StoreRevision is that of the domain's record.
	StoreRevision int64
	// GetCertificate is nil unless a certificate was supplied. It parses it on first use.
	GetCertificate func() (*tls.Certificate, error)
}

// GetProject returns the project that owns the domain.
func (d *Domain) GetProject() string {
	project, _ := naming.SplitKey(d.service)
	return project
}

// GetRoute returns the route of requests for the domain.
func (d *Domain) GetRoute() Route { return Route{Service: d.service, Domain: d.name} }

func newDomain(record *clusterv1.DomainRecord) *Domain {
	domain := &Domain{name: record.GetName(), service: record.GetServiceKey(), StoreRevision: record.GetStoreRevision()}
	if len(record.GetCertificatePem()) > 0 {
		domain.GetCertificate = sync.OnceValues(func() (*tls.Certificate, error) {
			return keypair.Parse(record.GetCertificatePem(), record.GetPrivateKeyPem())
		})
	}
	return domain
}

type shardHosts struct {
	replicas []*Host
	spreads  map[string][]*Host // by service key; nil if there is none
}

type shardMap struct {
	cluster *clusterv1.ClusterRecord
	layout  naming.ShardLayout
	shards  []atomic.Pointer[shardHosts]
}

func newShardMap(cluster *clusterv1.ClusterRecord, existing []atomic.Pointer[shardHosts]) *shardMap {
	created := &shardMap{cluster: cluster, layout: naming.GetShardLayout(cluster), shards: make([]atomic.Pointer[shardHosts], cluster.GetShardCount())}
	for index := range existing {
		created.shards[index].Store(existing[index].Load())
	}
	return created
}

// Table is the routing table. The zero value is empty. Reads take no lock and
// may run concurrently with one Apply.
type Table struct {
	shardMap    atomic.Pointer[shardMap]
	hosts       atomic.Pointer[[]*Host]
	hostsByName sync.Map // string to *Host
	domains     sync.Map // string to *Domain
}

// Apply merges an update, in time proportional to its size.
func (t *Table) Apply(update *clusterclient.Update) {
	current := t.shardMap.Load()
	if cluster := update.Cluster; cluster.GetShardCount() > 0 && (current == nil || current.cluster.GetClusterId() != cluster.GetClusterId()) {
		current = newShardMap(cluster, nil)
		t.domains.Clear()
	} else if current != nil && cluster.GetShardCount() > current.layout.Count {
		current = newShardMap(cluster, current.shards)
	}
	for _, record := range update.Nodes {
		if record.GetRole() == clusterv1.NodeRole_NODE_ROLE_HOST {
			t.ensureHost(record.GetName()).record.Store(record)
		}
	}
	for _, record := range update.Shards {
		if current != nil && int(record.GetIndex()) < len(current.shards) {
			current.shards[record.GetIndex()].Store(t.convertShard(record))
		}
	}
	for _, record := range update.Domains {
		if record.GetDeleted() {
			t.domains.Delete(record.GetName())
		} else {
			t.domains.Store(record.GetName(), newDomain(record))
		}
	}
	t.shardMap.Store(current)
}

func (t *Table) convertShard(record *clusterv1.ShardRecord) *shardHosts {
	shard := &shardHosts{replicas: t.orderReplicas(record)}
	if len(record.GetSpreads()) > 0 {
		shard.spreads = map[string][]*Host{}
	}
	for _, spread := range record.GetSpreads() {
		for _, name := range spread.GetReadyHosts() {
			shard.spreads[spread.GetServiceKey()] = append(shard.spreads[spread.GetServiceKey()], t.ensureHost(name))
		}
	}
	return shard
}

func (t *Table) orderReplicas(record *clusterv1.ShardRecord) []*Host {
	var replicas []*Host
	for _, name := range append([]string{record.GetHome(), record.GetStandby()}, record.GetReplicas()...) {
		if name != "" && !slices.Contains(replicas, t.ensureHost(name)) {
			replicas = append(replicas, t.GetHost(name))
		}
	}
	return replicas
}

func (t *Table) ensureHost(name string) *Host {
	host := t.GetHost(name)
	if host == nil {
		host = &Host{Name: name, Index: len(t.ListHosts())}
		t.hosts.Store(new(append(t.ListHosts(), host)))
		t.hostsByName.Store(name, host)
	}
	return host
}

// IsLoaded reports whether the table has been filled, from disk or by a controller.
func (t *Table) IsLoaded() bool { return t.shardMap.Load() != nil }

// GetHost returns nil for an unknown name.
func (t *Table) GetHost(name string) *Host {
	value, _ := t.hostsByName.Load(name)
	host, _ := value.(*Host)
	return host
}

// ListHosts returns every host in the order of Host.Index. The caller must not modify it.
func (t *Table) ListHosts() []*Host { return dereference(t.hosts.Load()) }

// ListReplicas returns the hosts of a service's shard: the home, the standby,
// then the other replicas. The caller must not modify it.
func (t *Table) ListReplicas(service string) []*Host {
	replicas, _ := t.ListServiceHosts(service)
	return replicas
}

// ListServiceHosts returns ListReplicas, and the ready hosts of the service's spread if it has one.
func (t *Table) ListServiceHosts(service string) (replicas, spread []*Host) {
	current := t.shardMap.Load()
	if current == nil {
		return nil, nil
	}
	shard := current.shards[current.layout.FindShard(service)].Load()
	if shard == nil {
		return nil, nil
	}
	return shard.replicas, shard.spreads[service]
}

func dereference(hosts *[]*Host) []*Host {
	if hosts == nil {
		return nil
	}
	return *hosts
}

// GetDomain returns nil unless hostName is a custom domain.
func (t *Table) GetDomain(hostName string) *Domain {
	value, _ := t.domains.Load(hostName)
	domain, _ := value.(*Domain)
	return domain
}

// Resolve returns the route of a name from NormalizeHost.
func (t *Table) Resolve(hostName string) Route {
	if current := t.shardMap.Load(); current != nil {
		if service, preview, ok := naming.ParseHost(hostName, current.cluster.GetDomain()); ok {
			return Route{Service: service, Preview: preview}
		}
	}
	if domain := t.GetDomain(hostName); domain != nil {
		return domain.GetRoute()
	}
	return Route{}
}

// NormalizeHost removes the port and trailing dot of a Host field and lowers
// its case. It returns "" for a value that cannot be a DNS name and port.
func NormalizeHost(authority string) string {
	name, port, _ := strings.Cut(authority, ":")
	if len(authority) > maxAuthorityLength || strings.Trim(port, "0123456789") != "" {
		return ""
	}
	return strings.ToLower(strings.TrimSuffix(name, "."))
}
