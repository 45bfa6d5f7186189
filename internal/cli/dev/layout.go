package dev

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/util/atomicfile"
)

const (
	layoutVersion = 1
	domain        = "localhost"
	shardsPerHost = 10
	minShardCount = 64
)

// Layout is the stored plan of a cluster: its nodes and their addresses.
type Layout struct {
	Version    int        `json:"version"`
	Token      string     `json:"token"`
	ShardCount int        `json:"shard_count"`
	Nodes      []NodeSpec `json:"nodes"`
	// APIProxyPort is the loopback port of the apiProxy, or zero if there is none.
	APIProxyPort int `json:"api_proxy_port,omitempty"`

	directory string
}

// NodeSpec is one node of a Layout.
type NodeSpec struct {
	Name    string   `json:"name"`
	Role    pki.Role `json:"role"`
	Machine string   `json:"machine"`
	Zone    string   `json:"zone,omitempty"`
	IP      string   `json:"ip"`
	// Port is a router's plain-HTTP port, a controller's API port or a host's session port.
	Port int `json:"port"`
	// SecondaryPort is a router's TLS port or a controller's store port.
	SecondaryPort int `json:"secondary_port"`
	ClusterPort   int `json:"cluster_port"`
	AdminPort     int `json:"admin_port"`
}

func (n NodeSpec) formatAddress(port int) string {
	return net.JoinHostPort(n.IP, strconv.Itoa(port))
}

// LoadLayout reads the layout in directory, or returns one without nodes if there is none.
func LoadLayout(directory string) (*Layout, error) {
	layout := &Layout{directory: directory}
	data, err := os.ReadFile(layout.getPath())
	if errors.Is(err, fs.ErrNotExist) {
		layout.Version, layout.Token = layoutVersion, rand.Text()
		return layout, nil
	}
	if err == nil {
		err = json.Unmarshal(data, layout)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", layout.getPath(), err)
	}
	if layout.Version != layoutVersion {
		return nil, fmt.Errorf("%s has format version %d; this build reads version %d", layout.getPath(), layout.Version, layoutVersion)
	}
	return layout, nil
}

func (l *Layout) getPath() string { return filepath.Join(l.directory, "layout.json") }

// Save stores the layout and gives credentials to every node that has none,
// which includes a node whose data directory was deleted.
func (l *Layout) Save() error {
	if l.ShardCount == 0 {
		l.ShardCount = max(minShardCount, shardsPerHost*len(l.listNodes(pki.RoleHost)))
	}
	authority, err := pki.LoadAuthority(l.directory)
	if errors.Is(err, fs.ErrNotExist) {
		if authority, err = pki.NewAuthority(); err == nil {
			err = authority.Save(l.directory)
		}
	}
	if err != nil {
		return err
	}
	data, err := json.MarshalIndent(l, "", "  ")
	if err != nil {
		return err
	}
	if err := atomicfile.Write(l.getPath(), data, 0o600); err != nil {
		return err
	}
	for _, spec := range l.Nodes {
		if err := l.provisionNode(authority, spec); err != nil {
			return fmt.Errorf("provision %s: %w", spec.Name, err)
		}
	}
	return nil
}

// provisionNode writes the key pair last, since its presence marks the node as provisioned.
func (l *Layout) provisionNode(authority *pki.Authority, spec NodeSpec) error {
	dataDir := l.getDataDir(spec)
	if _, err := os.Stat(pki.KeyPairPath(dataDir)); err == nil {
		return nil
	}
	if spec.Role == pki.RoleController {
		if err := authority.Save(dataDir); err != nil {
			return err
		}
		if err := atomicfile.Write(filepath.Join(dataDir, "admin-token"), []byte(l.Token+"\n"), 0o600); err != nil {
			return err
		}
	}
	_, err := authority.Provision(dataDir, pki.Peer{Role: spec.Role, Name: spec.Name})
	return err
}

func (l *Layout) getDataDir(spec NodeSpec) string { return filepath.Join(l.directory, spec.Name) }

func (l *Layout) listNodes(role pki.Role) []NodeSpec {
	var specs []NodeSpec
	for _, spec := range l.Nodes {
		if spec.Role == role {
			specs = append(specs, spec)
		}
	}
	return specs
}

// Describe returns the cluster as clients see it, with nodes in the order of l.Nodes and without process IDs.
func (l *Layout) Describe() *clusterfile.Cluster {
	cluster := &clusterfile.Cluster{Token: l.Token, Domain: domain}
	for _, spec := range l.Nodes {
		node := clusterfile.Node{
			Name:         spec.Name,
			Role:         spec.Role,
			Address:      spec.formatAddress(spec.Port),
			AdminAddress: spec.formatAddress(spec.AdminPort),
			DataDir:      l.getDataDir(spec),
			LogFile:      filepath.Join(l.directory, spec.Name+".log"),
		}
		if spec.Role == pki.RoleRouter {
			node.TLSAddress = spec.formatAddress(spec.SecondaryPort)
		}
		cluster.Nodes = append(cluster.Nodes, node)
	}
	cluster.APIURL = cluster.ListAPIURLs()[0]
	if l.APIProxyPort != 0 {
		cluster.APIURL = "http://" + l.getAPIProxyAddress()
	}
	return cluster
}

func (l *Layout) getAPIProxyAddress() string {
	return net.JoinHostPort(loopbackIP, strconv.Itoa(l.APIProxyPort))
}

// BuildArguments returns the arguments of the cirrus command that runs spec.
func (l *Layout) BuildArguments(spec NodeSpec) []string {
	var controllers, members []string
	for _, controller := range l.listNodes(pki.RoleController) {
		controllers = append(controllers, controller.formatAddress(controller.ClusterPort))
		members = append(members, controller.Name+"="+controller.formatAddress(controller.SecondaryPort))
	}
	arguments := []string{
		string(spec.Role),
		"--name", spec.Name,
		"--data-dir", l.getDataDir(spec),
		"--machine", spec.Machine,
		"--zone=" + spec.Zone,
		"--advertise-host", spec.IP,
		"--cluster-listen", spec.formatAddress(spec.ClusterPort),
		"--admin-listen", spec.formatAddress(spec.AdminPort),
		"--controllers", strings.Join(controllers, ","),
	}
	switch spec.Role {
	case pki.RoleController:
		return append(arguments,
			"--api-listen", spec.formatAddress(spec.Port),
			"--api-plaintext",
			"--store-listen", spec.formatAddress(spec.SecondaryPort),
			"--initial-cluster", strings.Join(members, ","),
			"--domain", domain,
			"--shards", strconv.Itoa(l.ShardCount),
			"--public-port", strconv.Itoa(l.listNodes(pki.RoleRouter)[0].Port))
	case pki.RoleRouter:
		return append(arguments, "--listen", spec.formatAddress(spec.Port), "--tls-listen", spec.formatAddress(spec.SecondaryPort))
	default:
		return append(arguments, "--session-listen", spec.formatAddress(spec.Port), "--allow-partial-isolation", "--allow-host-access", "--allow-network=0.0.0.0/0")
	}
}
