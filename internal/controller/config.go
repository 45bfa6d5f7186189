package controller

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/controller/bucket"
	"cirrus.example/cirrus/internal/controller/quorum"
	"cirrus.example/cirrus/internal/controller/store"
)

// Defaults of Config.
const (
	DefaultDomain            = "localhost"
	DefaultShardCount        = 1024
	DefaultGarbageRetention  = time.Hour
	DefaultReservedDiskBytes = 512 << 20
)

// Config configures a controller.
type Config struct {
	node.Config
	APIListen   string
	StoreListen string
	// APIPlaintext serves the API without TLS. A listener on loopback implies it unless APICertificateFile is set.
	APIPlaintext bool
	// APICertificateFile and APIKeyFile replace the certificate that the cluster's authority signs.
	APICertificateFile, APIKeyFile string
	// InitialCluster has NAME=STORE_ADDRESS for each controller of a cluster whose
	// credentials were provisioned without `cirrus init`.
	InitialCluster []string
	// Domain and the initial ShardCount are fixed when the cluster is created. Zero values accept the stored ones.
	Domain     string
	ShardCount uint32
	// PublicScheme and PublicPort appear in the URLs of services.
	PublicScheme string
	PublicPort   int
	// Bucket, if its URL is set, stores new artifacts.
	Bucket bucket.Options
	// GarbageRetention is how long an artifact is kept after its last revision is gone.
	GarbageRetention time.Duration
	// ReservedDiskBytes is the free space that artifacts leave for the store.
	ReservedDiskBytes uint64
	// MaxStoreBytes, unless zero, replaces quorum.DefaultMaxStoreBytes.
	MaxStoreBytes uint64
}

func (c *Config) validate() error {
	switch {
	case c.PublicScheme != "http" && c.PublicScheme != "https":
		return fmt.Errorf(`--public-scheme %q is neither "http" nor "https"`, c.PublicScheme)
	case c.PublicPort < 0 || c.PublicPort > 65535:
		return fmt.Errorf("--public-port %d is outside the range 0 to 65535", c.PublicPort)
	case c.GarbageRetention <= 0:
		return fmt.Errorf("--garbage-retention %v is not positive", c.GarbageRetention)
	case len(c.InitialCluster) > 1 && len(c.Controllers) == 0:
		return errors.New("--initial-cluster lists other controllers, so --controllers must give their cluster addresses")
	}
	return store.ValidateCluster(cmp.Or(c.Domain, DefaultDomain), cmp.Or(c.ShardCount, DefaultShardCount))
}

func (c *Config) buildQuorumConfig(clusterAddress string) (quorum.Config, error) {
	listenAddress, err := net.ResolveTCPAddr("tcp", c.StoreListen)
	if err != nil || listenAddress.Port == 0 {
		return quorum.Config{}, fmt.Errorf("--store-listen %q is not of the form [HOST]:PORT with a fixed port", c.StoreListen)
	}
	if listenAddress.IP == nil {
		listenAddress.IP = net.IPv4zero // etcd needs an IP address. Go listens on IPv6 too.
	}
	config := quorum.Config{Config: c.Config, StoreListen: listenAddress.String(), StoreAddress: c.Advertise(listenAddress), ClusterAddress: clusterAddress}
	for _, entry := range c.InitialCluster {
		name, address, _ := strings.Cut(entry, "=")
		if _, _, err := net.SplitHostPort(address); err != nil || slices.Contains(config.InitialNames, name) {
			return config, fmt.Errorf("--initial-cluster entry %q is not of the form NAME=HOST:PORT with a unique name", entry)
		}
		config.InitialNames = append(config.InitialNames, name)
		if name == c.Name {
			config.StoreAddress = address
		}
	}
	if len(config.InitialNames) > 0 && !slices.Contains(config.InitialNames, c.Name) {
		return config, fmt.Errorf("--initial-cluster does not list this controller, %q", c.Name)
	}
	return config, nil
}
