package testbed

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/load"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/cli/dev"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/fault/observe"
	"cirrus.example/cirrus/test/fault/promise"
	"cirrus.example/cirrus/test/harness"
)

const sampleInterval = 5 * time.Second

var keepsFiles = flag.Bool("keep", false, "keep the directory of a failed test, with its logs, history and observations")

// Options describes a cluster. It has 3 controllers, and by default 3 routers and 3 hosts.
type Options struct {
	RouterCount, HostCount int
	Workload               *workload.Workload
	// BuildExecutable, if set, returns a replacement for the cirrus of the checkout.
	BuildExecutable func() string
	// ClonesByDefault declares that BuildExecutable returns a release whose default start mode clones the test app.
	ClonesByDefault bool
	// IgnoresStartModes declares that this release stores no start mode, so its revisions have the default after an upgrade.
	IgnoresStartModes bool
	// LosesUnsyncedWrites gives each machine its own filesystem, from which PowerOff drops unsynced writes.
	LosesUnsyncedWrites bool
	// HostCPUs, if set, confines hosts and their instances.
	HostCPUs *unix.CPUSet
	// ZoneCount, unless zero, puts node N of each role in zone N modulo ZoneCount.
	ZoneCount int
	// IsLong marks a scenario of 90 s or more. It starts before the others, so that the suite does not end with it running alone.
	IsLong bool
}

// Cluster is a running cluster. Call its methods from the test's goroutine.
type Cluster struct {
	API                                   *client.Client
	Machines, Controllers, Routers, Hosts []*Machine
	// Changes tells the checker of the caps and traffic splits that the test has set.
	Changes []promise.Change

	t            *testing.T
	options      Options
	executable   string
	directory    string
	layout       *dev.Layout
	network      *network
	observations *observe.Log
	broker       *observe.Broker // nil if no group uses it
	namesByIP    sync.Map
	// cloningEndTimes is promise.Evidence.CloningEndTimes.
	cloningEndTimes map[string]time.Time
	// orphans holds the descendants that hosts had when they were killed.
	orphans       []procfs.ProcStat
	deployer      *load.Deployer
	lastLoadStart time.Time
	stopLoad      func() []*history.Record
	records       []*history.Record
	// The End of a repaired fault is written by a goroutine of recoveries.
	faults         []*promise.Fault
	recoveries     sync.WaitGroup
	lastRepairTime atomic.Pointer[time.Time]
}

// Start runs a cluster, deploys the workload's services and starts its traffic, which lasts until Finish.
func Start(t *testing.T, options Options) *Cluster {
	SkipWithoutRoot(t)
	acquireClusterSlot(t, options.IsLong)
	c := &Cluster{t: t, options: options, executable: harness.BuildProgram(t, "cmd/cirrus")}
	if options.BuildExecutable != nil {
		c.executable = options.BuildExecutable()
	}
	c.createDirectory()
	c.createMachines()
	if options.ClonesByDefault {
		c.cloningEndTimes = map[string]time.Time{}
		for _, host := range c.Hosts {
			c.cloningEndTimes[host.Name] = time.Time{}
		}
	}
	c.startObservers()
	c.startBroker()
	t.Cleanup(func() {
		c.recoveries.Wait()
		for _, machine := range c.Machines {
			machine.killNode()
			machine.destroyNetwork()
		}
	})
	for _, machine := range c.Machines {
		machine.connectNetwork()
	}
	for _, machine := range c.Machines {
		machine.startNode()
	}
	description := c.layout.Describe()
	require.NoError(t, dev.WaitUntilReady(t.Context(), description.Nodes))
	var err error
	c.API, err = client.New(client.Config{URLs: description.ListAPIURLs(), Token: description.Token})
	require.NoError(t, err)
	t.Cleanup(c.API.Close)
	if options.BuildExecutable == nil {
		harness.CheckNodeLeaksAtEnd(t, c.API, description)
	}
	c.startProxy()
	c.deployServices()
	c.stopLoad = c.StartTraffic(c.Routers, options.Workload.Traffic...)
	return c
}

func (c *Cluster) createDirectory() {
	directory, err := os.MkdirTemp("", "cirrus-fault-")
	require.NoError(c.t, err)
	c.directory, err = filepath.EvalSymlinks(directory)
	require.NoError(c.t, err)
	c.t.Cleanup(func() {
		if c.t.Failed() && *keepsFiles {
			c.t.Logf("kept %s", directory)
			return
		} else if c.t.Failed() {
			harness.PrintLogs(c.t, directory)
		}
		require.NoError(c.t, os.RemoveAll(directory))
	})
}

func (c *Cluster) createMachines() {
	nodeCounts := map[pki.Role]int{pki.RoleController: 3, pki.RoleRouter: cmp.Or(c.options.RouterCount, 3), pki.RoleHost: cmp.Or(c.options.HostCount, 3)}
	var err error
	c.network, err = newNetwork(nodeCounts[pki.RoleController] + nodeCounts[pki.RoleRouter] + nodeCounts[pki.RoleHost])
	require.NoError(c.t, err)
	c.layout, err = dev.LoadLayout(c.directory)
	require.NoError(c.t, err)
	for _, role := range []pki.Role{pki.RoleController, pki.RoleRouter, pki.RoleHost} {
		for index := range nodeCounts[role] {
			name, networkIndex := fmt.Sprintf("%s-%d", role, index), clientIndex+1+len(c.Machines)
			spec := dev.NodeSpec{Name: name, Role: role, Machine: name, IP: c.network.formatIP(networkIndex).String(), Port: 7000, SecondaryPort: 7001, ClusterPort: 7002, AdminPort: 7003}
			if c.options.ZoneCount > 0 {
				spec.Zone = fmt.Sprint("zone-", index%c.options.ZoneCount)
			}
			c.layout.Nodes = append(c.layout.Nodes, spec)
			c.Machines = append(c.Machines, &Machine{cluster: c, spec: spec, networkIndex: networkIndex})
		}
	}
	require.NoError(c.t, c.layout.Save())
	for index, node := range c.layout.Describe().Nodes {
		machine := c.Machines[index]
		machine.Node = node
		machine.runTool("cp", "-a", machine.DataDir, machine.getCredentialsPath())
		// A host suspends nothing on an almost full filesystem, which the shared one may be.
		if c.options.LosesUnsyncedWrites || machine.Role == pki.RoleHost && len(c.listSuspendableServices()) > 0 {
			machine.createFilesystem()
		}
	}
	c.Controllers, c.Routers, c.Hosts = selectRole(c.Machines, pki.RoleController), selectRole(c.Machines, pki.RoleRouter), selectRole(c.Machines, pki.RoleHost)
}

func selectRole(machines []*Machine, role pki.Role) []*Machine {
	return slices.DeleteFunc(slices.Clone(machines), func(machine *Machine) bool { return machine.Role != role })
}

// Exclude returns machines without those in excluded.
func Exclude(machines []*Machine, excluded ...*Machine) []*Machine {
	return slices.DeleteFunc(slices.Clone(machines), func(machine *Machine) bool { return slices.Contains(excluded, machine) })
}

func (c *Cluster) getObservationPath() string {
	return filepath.Join(c.directory, "observations.jsonl")
}

// getMarker returns the environment entry that all instances of this cluster, and no others, have.
func (c *Cluster) getMarker() string {
	return "EVENT_SOCKET=" + filepath.Join(eventDirectory, filepath.Base(c.directory))
}

func (c *Cluster) startObservers() {
	var err error
	c.observations, err = observe.OpenLog(c.getObservationPath())
	require.NoError(c.t, err)
	var observers sync.WaitGroup
	c.t.Cleanup(func() {
		observers.Wait()
		require.NoError(c.t, c.observations.Close())
	})
	for _, host := range c.Hosts {
		require.NoError(c.t, os.Mkdir(host.getSocketDirectory(), 0o755))
		listener, err := observe.ListenForAppEvents(filepath.Join(host.getSocketDirectory(), filepath.Base(c.directory)))
		require.NoError(c.t, err)
		observers.Go(func() { c.observations.RecordAppEvents(c.t.Context(), listener, host.Name) })
	}
	observers.Go(func() { c.observations.RecordSamples(c.t.Context(), "all machines", c.getMarker(), sampleInterval) })
}

// SampleInstances returns the cluster's instances from the process table.
func (c *Cluster) SampleInstances() []observe.Process {
	return c.observations.RecordSample("all machines", c.getMarker())
}

// FindHome returns the machine of the home of service.
func (c *Cluster) FindHome(service string) *Machine {
	status, err := c.API.GetService(c.t.Context(), &cirrusv1.GetServiceRequest{Service: service})
	require.NoError(c.t, err)
	return c.getHost(status.GetHome())
}

// ListReplicas returns the machines of the replicas of service, its home first.
func (c *Cluster) ListReplicas(service string) (machines []*Machine) {
	status, err := c.API.GetService(c.t.Context(), &cirrusv1.GetServiceRequest{Service: service})
	require.NoError(c.t, err)
	for _, name := range append([]string{status.GetHome()}, status.GetReplicas()...) {
		if !slices.Contains(machines, c.getHost(name)) {
			machines = append(machines, c.getHost(name))
		}
	}
	return machines
}

// FindLeaseHost returns the machine that has the oldest lease of service. A busy home may have passed it on.
func (c *Cluster) FindLeaseHost(service string) *Machine {
	response, err := c.API.ListLeases(c.t.Context(), &cirrusv1.ListLeasesRequest{Service: service})
	require.NoError(c.t, err)
	require.NotEmpty(c.t, response.GetLeases())
	return c.getHost(response.GetLeases()[0].GetHost())
}

func (c *Cluster) getHost(name string) *Machine {
	return c.Hosts[slices.IndexFunc(c.Hosts, func(host *Machine) bool { return host.Name == name })]
}
