// Package clusterfile reads and writes cluster.json, through which a local
// cluster tells clients and tests its addresses, token and processes.
package clusterfile

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/util/atomicfile"
)

// Cluster is the content of cluster.json.
type Cluster struct {
	// APIURL reaches the API while any controller serves it.
	APIURL string `json:"api_url"`
	Token  string `json:"token"`
	Domain string `json:"domain"`
	Nodes  []Node `json:"nodes"`
}

// Node is one process of the cluster.
type Node struct {
	Name string   `json:"name"`
	Role pki.Role `json:"role"`
	PID  int      `json:"pid"`
	// Address is a router's plain-HTTP listener, a controller's API or a host's session listener.
	Address      string `json:"address"`
	TLSAddress   string `json:"tls_address,omitempty"`
	AdminAddress string `json:"admin_address"`
	DataDir      string `json:"data_dir"`
	LogFile      string `json:"log_file"`
}

// GetDefaultDirectory returns the data directory of the default local cluster.
func GetDefaultDirectory() (string, error) {
	home, err := os.UserHomeDir()
	return filepath.Join(home, ".local", "share", "cirrus", "dev"), err
}

// GetPath returns the location of cluster.json in dataDir.
func GetPath(dataDir string) string {
	return filepath.Join(dataDir, "cluster.json")
}

// Read loads cluster.json from dataDir.
func Read(dataDir string) (*Cluster, error) {
	data, err := os.ReadFile(GetPath(dataDir))
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{}
	if err := json.Unmarshal(data, cluster); err != nil {
		return nil, fmt.Errorf("parse %s: %w", GetPath(dataDir), err)
	}
	return cluster, nil
}

// Write atomically replaces cluster.json in dataDir.
func (c *Cluster) Write(dataDir string) error {
	data, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(GetPath(dataDir), append(data, '\n'), 0o600)
}

// ListNodes returns the nodes of role.
func (c *Cluster) ListNodes(role pki.Role) []Node {
	var nodes []Node
	for _, node := range c.Nodes {
		if node.Role == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// ListAPIURLs returns the API URL of every controller.
func (c *Cluster) ListAPIURLs() []string {
	var urls []string
	for _, node := range c.ListNodes(pki.RoleController) {
		urls = append(urls, "http://"+node.Address)
	}
	return urls
}
