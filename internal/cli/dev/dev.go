// Package dev runs a whole cluster on loopback, with each node as a child process.
package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/util/atomicfile"
)

// Sizes and router port of a new cluster.
const (
	DefaultControllerCount = 1
	DefaultRouterCount     = 1
	DefaultHostCount       = 1
	DefaultPort            = 8080

	maxNodesPerRole = 2000
	maxPort         = 65535
)

// Config describes a local cluster. A zero count or nil Port keeps what the
// cluster in DataDir has, and means the default for a new cluster.
type Config struct {
	DataDir         string
	ControllerCount int
	RouterCount     int
	HostCount       int
	// Port is the first router's port. Zero picks free ports.
	Port *int
	// Restart makes Run start a node again when it exits.
	Restart bool
	// ExtraArguments are appended to the command line of each node of a role.
	ExtraArguments map[pki.Role][]string
	// Output receives warnings and a line for each node exit.
	Output io.Writer
	// OnReady is called once, when the cluster accepts deploys. An error stops the cluster.
	OnReady func(context.Context, *clusterfile.Cluster) error
}

func (c Config) validate() error {
	if !slices.Contains([]int{0, 1, 3, 5}, c.ControllerCount) {
		return fmt.Errorf("--controllers %d must be 1, 3 or 5", c.ControllerCount)
	}
	if min(c.RouterCount, c.HostCount) < 0 || max(c.RouterCount, c.HostCount) > maxNodesPerRole {
		return fmt.Errorf("--routers %d and --hosts %d must be between 1 and %d", c.RouterCount, c.HostCount, maxNodesPerRole)
	}
	if c.Port != nil && (*c.Port < 0 || *c.Port > maxPort) {
		return fmt.Errorf("--port %d must be between 0 and %d", *c.Port, maxPort)
	}
	return nil
}

// Run creates or resumes the cluster and returns when ctx has ended and every node has exited.
func Run(ctx context.Context, config Config) (err error) {
	if err := config.validate(); err != nil {
		return err
	}
	if config.DataDir, err = filepath.Abs(config.DataDir); err != nil {
		return err
	}
	if err := atomicfile.MkdirAll(config.DataDir, 0o700); err != nil {
		return fmt.Errorf("--data-dir: %w", err)
	}
	unlock, err := node.LockDirectory(config.DataDir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, removeClusterFile(config.DataDir), unlock()) }()
	if err := removeClusterFile(config.DataDir); err != nil {
		return err
	}
	layout, err := prepareLayout(config)
	if err != nil {
		return err
	}
	return (&supervisor{config: config, layout: layout, cluster: layout.Describe()}).run(ctx)
}

// removeClusterFile keeps the presence of cluster.json equivalent to a cluster that is ready.
func removeClusterFile(dataDir string) error {
	if err := os.Remove(clusterfile.GetPath(dataDir)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func prepareLayout(config Config) (*Layout, error) {
	layout, err := LoadLayout(config.DataDir)
	if err != nil {
		return nil, err
	}
	if config.Port == nil && len(layout.Nodes) == 0 {
		config.Port = new(DefaultPort)
	}
	for _, spec := range layout.Nodes {
		for _, port := range spec.listPorts() {
			reservePort(*port)
		}
	}
	reservePort(layout.APIProxyPort)
	if err := errors.Join(
		layout.addLoopbackNodes(pki.RoleController, config.ControllerCount, DefaultControllerCount),
		layout.addLoopbackNodes(pki.RoleRouter, config.RouterCount, DefaultRouterCount),
		layout.addLoopbackNodes(pki.RoleHost, config.HostCount, DefaultHostCount),
	); err != nil {
		return nil, err
	}
	if layout.APIProxyPort == 0 && len(layout.listNodes(pki.RoleController)) > 1 {
		if layout.APIProxyPort, err = FindFreePort(); err != nil {
			return nil, err
		}
	}
	if config.Port != nil && *config.Port != 0 {
		layout.setRouterPorts(*config.Port)
	}
	return layout, layout.Save()
}
