package controller_test

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller"
	"cirrus.example/cirrus/internal/controller/controllertest"
	"cirrus.example/cirrus/internal/controller/credentials"
	"cirrus.example/cirrus/test/harness"
)

func TestMain(m *testing.M) {
	slog.SetLogLoggerLevel(slog.LevelError)
	os.Exit(m.Run())
}

// testCluster runs real controllers and simulated hosts in the test's process.
type testCluster struct {
	t       *testing.T
	secrets *credentials.Credentials
	configs []controller.Config
	stops   map[int]func()
	hosts   []*controllertest.Host
	// api has the admin token and every controller's URL.
	api *client.Client
}

type clusterOptions struct {
	controllerCount, hostCount int
	hooks                      controllertest.Hooks
	configure                  func(index int, config *controller.Config)
}

func startCluster(t *testing.T, options clusterOptions) *testCluster {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, credentials.Generate(directory))
	secrets, err := credentials.Load(directory)
	require.NoError(t, err)
	c := &testCluster{t: t, secrets: secrets, stops: map[int]func(){}}
	var addresses, initialCluster []string
	for index := range max(1, options.controllerCount) {
		ip, name := controllertest.NewLoopbackIP(), fmt.Sprint("controller-", index)
		addresses, initialCluster = append(addresses, ip+":7401"), append(initialCluster, name+"="+ip+":7402")
		c.configs = append(c.configs, controller.Config{
			Config:    node.Config{Name: name, DataDir: filepath.Join(directory, name), ClusterListen: ip + ":7401"},
			APIListen: ip + ":7400", StoreListen: ip + ":7402", ShardCount: 32, PublicScheme: "http", GarbageRetention: time.Hour,
		})
	}
	for index := range c.configs {
		c.configs[index].Controllers, c.configs[index].InitialCluster = addresses, initialCluster
		if options.configure != nil {
			options.configure(index, &c.configs[index])
		}
		c.startController(index)
	}
	for index := range c.configs {
		c.waitForController(index)
	}
	c.api = c.newClient(secrets.AdminToken, c.configs...)
	for index := range max(1, options.hostCount) {
		c.hosts = append(c.hosts, controllertest.StartHost(t, c.provisionNode(pki.RoleHost, fmt.Sprint("host-", index)), options.hooks))
	}
	return c
}

func (c *testCluster) provisionNode(role pki.Role, name string) node.Config {
	dataDir := c.t.TempDir()
	identity, err := c.secrets.Authority.Provision(dataDir, pki.Peer{Role: role, Name: name})
	require.NoError(c.t, err)
	return node.Config{Name: name, DataDir: dataDir, Identity: identity, Controllers: c.configs[0].Controllers}
}

func (c *testCluster) startController(index int) {
	config := c.configs[index]
	require.NoError(c.t, c.secrets.Save(config.DataDir))
	var err error
	config.Identity, err = c.secrets.Authority.Provision(config.DataDir, pki.Peer{Role: pki.RoleController, Name: config.Name})
	require.NoError(c.t, err)
	c.stops[index] = runInBackground(c.t, func(ctx context.Context) error { return controller.Run(ctx, config) })
}

// runInBackground returns a function that cancels run and waits for it. The end of the test calls it too.
func runInBackground(t *testing.T, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { assert.NoError(t, run(ctx)) })
	stop = func() { cancel(); group.Wait() }
	t.Cleanup(stop)
	return stop
}

func (c *testCluster) waitForController(index int) {
	api := c.newClient(c.secrets.AdminToken, c.configs[index])
	harness.WaitUntil(c.t, "the controller serves the API", func() bool {
		_, err := api.GetIdentity(c.t.Context(), &cirrusv1.GetIdentityRequest{})
		return err == nil
	})
}

func (c *testCluster) newClient(token string, configs ...controller.Config) *client.Client {
	var urls []string
	for _, config := range configs {
		urls = append(urls, "http://"+config.APIListen)
	}
	api, err := client.New(client.Config{URLs: urls, Token: token})
	require.NoError(c.t, err)
	c.t.Cleanup(api.Close)
	return api
}

func writeApp(t *testing.T, content string) string {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "app"), []byte(content), 0o755))
	// A constant time gives equal content an equal artifact digest.
	require.NoError(t, os.Chtimes(filepath.Join(directory, "app"), time.Time{}, time.Unix(1_700_000_000, 0)))
	return directory
}

func newDeployRequest(service string) *cirrusv1.DeployRequest {
	return &cirrusv1.DeployRequest{Service: service, Command: []string{"./app"}}
}

// deployApp deploys an app whose only file has the given content, and returns the revision.
func (c *testCluster) deployApp(service, content string) string {
	response, err := c.api.DeployDirectory(c.t.Context(), writeApp(c.t, content), newDeployRequest(service), nil)
	require.NoError(c.t, err)
	return response.Revision
}

func (c *testCluster) getService(service string) *cirrusv1.GetServiceResponse {
	var response *cirrusv1.GetServiceResponse
	require.NoError(c.t, c.api.Retry(c.t.Context(), func() (err error) {
		response, err = c.api.GetService(c.t.Context(), &cirrusv1.GetServiceRequest{Service: service})
		return err
	}))
	return response
}

// fetchApp downloads the service's artifact as a host does, and returns the content of its file.
func (c *testCluster) fetchApp(service string) string {
	directory := c.t.TempDir()
	_, err := c.hosts[0].Client.FetchArtifact(c.t.Context(), "default", c.getService(service).Revision.ArtifactDigest, directory, "")
	require.NoError(c.t, err)
	content, err := os.ReadFile(filepath.Join(directory, "app"))
	require.NoError(c.t, err)
	return string(content)
}

func (c *testCluster) listBlobPaths(index int) []string {
	paths, err := filepath.Glob(filepath.Join(c.configs[index].DataDir, "blobs-v1", "*", "[0-9a-f]*"))
	require.NoError(c.t, err)
	return paths
}

// requireNotOnDisk searches every file of a stopped controller.
func (c *testCluster) requireNotOnDisk(index int, text string) {
	require.NoError(c.t, filepath.WalkDir(c.configs[index].DataDir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		require.False(c.t, bytes.Contains(content, []byte(text)), "%s contains the secret", path)
		return err
	}))
}

func requireError(t *testing.T, err error, code connect.Code, message string) {
	t.Helper()
	require.ErrorContains(t, err, message)
	require.Equal(t, code, connect.CodeOf(err), "%v", err)
}

// getError discards the response of a call.
func getError[Response any](_ Response, err error) error {
	return err
}

func (c *testCluster) waitForReplicas(service string, count int) {
	harness.WaitUntil(c.t, "the service has its replicas", func() bool { return len(c.getService(service).Replicas) == count })
}

// getNodeState returns "" for a node that is not listed.
func (c *testCluster) getNodeState(name string) (state string) {
	require.NoError(c.t, c.api.Retry(c.t.Context(), func() error {
		response, err := c.api.ListNodes(c.t.Context(), &cirrusv1.ListNodesRequest{})
		for _, listed := range response.GetNodes() {
			if listed.Name == name {
				state = listed.State
			}
		}
		return err
	}))
	return state
}
