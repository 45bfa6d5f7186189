package controllerlist

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// configuredTimeout is how long a starting node tries only the addresses of --controllers,
// if it has stored none of them. The stored ones may belong to the cluster that it is to leave.
const configuredTimeout = 4 * time.Second

// List has the controllers of one host or router process, and the ID of their cluster. All clients of
// the process share it, so that they never use two clusters. It is safe for concurrent use.
type List struct {
	dataDir   string
	startTime time.Time

	mutex sync.Mutex
	// The configured addresses stay in use, because the advertised ones may not be reachable from here.
	configured, advertised []string
	prefersConfigured      bool
	clusterID              string
}

// Open returns the list of the stored addresses and configured.
func Open(dataDir string, configured []string) *List {
	stored := Load(dataDir, nil)
	isStored := func(address string) bool { return slices.Contains(stored, address) }
	return &List{
		dataDir: dataDir, startTime: time.Now(), configured: configured, advertised: stored,
		prefersConfigured: len(configured) > 0 && !slices.ContainsFunc(configured, isStored),
	}
}

// ListAddresses returns the addresses to use now, sorted and without duplicates.
func (l *List) ListAddresses() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	addresses := slices.Clone(l.configured)
	if !l.prefersConfigured || time.Since(l.startTime) >= configuredTimeout {
		addresses = append(addresses, l.advertised...)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// SetAdvertised replaces the stored addresses. The process uses them even after an error.
func (l *List) SetAdvertised(addresses []string) error {
	l.mutex.Lock()
	l.advertised, l.prefersConfigured = addresses, false
	l.mutex.Unlock()
	return Save(l.dataDir, addresses)
}

// ReplaceAddresses is SetAdvertised for the controllers of another cluster. It also drops the configured addresses.
func (l *List) ReplaceAddresses(addresses []string) error {
	if err := Save(l.dataDir, addresses); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.configured, l.advertised, l.prefersConfigured = nil, addresses, false
	return nil
}

// BindCluster binds the process to clusterID, and reports false if it is bound to another cluster.
// An empty clusterID, as earlier releases send it, matches any.
func (l *List) BindCluster(clusterID string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.clusterID = cmp.Or(l.clusterID, clusterID)
	return clusterID == "" || clusterID == l.clusterID
}

// GetClusterID returns "" until the process is bound to a cluster.
func (l *List) GetClusterID() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.clusterID
}
