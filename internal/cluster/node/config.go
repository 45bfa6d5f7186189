// Package node holds what every role shares: its configuration, the mutually
// authenticated RPC server and client, and the admin listener.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"cirrus.example/cirrus/internal/cluster/pki"
)

const (
	// lockTimeout covers a killed predecessor that has not finished exiting.
	lockTimeout       = 10 * time.Second
	lockRetryInterval = 20 * time.Millisecond
)

// Config is the part of a node's configuration that does not depend on its role.
type Config struct {
	Name    string
	DataDir string
	// Machine and Zone are failure domains. Nodes with equal Machine fail together.
	Machine string
	Zone    string
	// ClusterListen is the address of the RPC server that other nodes call.
	ClusterListen string
	// AdminListen is the address for metrics, health and pprof. Empty disables it.
	AdminListen string
	// HealthListen is an address for health alone, which a load balancer may reach. Empty disables it.
	HealthListen string
	// AdvertiseHost is the host name or IP address at which other nodes reach
	// this one. Empty means the IP address of each listener.
	AdvertiseHost string
	// Controllers holds the ClusterListen addresses of the controllers.
	Controllers []string
	// Identity is set by Open.
	Identity *pki.Identity
}

// Open locks the data directory against a second process, loads Identity and
// checks that it belongs to this node. An empty Name is taken from the
// certificate. The caller calls unlock when the node has stopped.
func (c *Config) Open(role pki.Role) (unlock func() error, err error) {
	if c.Identity, err = pki.Load(c.DataDir); err != nil {
		return nil, fmt.Errorf("data directory %s is not part of a cluster (run cirrus init or cirrus join): %w", c.DataDir, err)
	}
	c.Name = cmp.Or(c.Name, c.Identity.Name)
	if c.Identity.Role != role || c.Identity.Name != c.Name {
		return nil, fmt.Errorf("data directory %s belongs to %s %q, not to %s %q", c.DataDir, c.Identity.Role, c.Identity.Name, role, c.Name)
	}
	return LockDirectory(c.DataDir)
}

// LockDirectory takes an exclusive lock on dataDir that ends with the process.
func LockDirectory(dataDir string) (unlock func() error, err error) {
	lock := flock.New(filepath.Join(dataDir, "lock"))
	ctx, cancel := context.WithTimeout(context.Background(), lockTimeout)
	defer cancel()
	_, err = lock.TryLockContext(ctx, lockRetryInterval)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("data directory %s is in use by another process", dataDir)
	}
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s: %w", dataDir, err)
	}
	return lock.Unlock, nil
}

// Advertise returns the address at which other nodes reach a listener bound to address.
func (c *Config) Advertise(address net.Addr) string {
	host, port, _ := net.SplitHostPort(address.String())
	return net.JoinHostPort(cmp.Or(c.AdvertiseHost, host), port)
}
