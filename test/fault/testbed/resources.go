package testbed

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/test/fault/observe"
)

// pagerFilePattern matches the path of an image in a host's FUSE mount.
var pagerFilePattern = regexp.MustCompile(`^/dev/\d+( \(deleted\))?$`)

func (c *Cluster) usesBroker() bool {
	return slices.ContainsFunc(c.options.Workload.Groups, func(group workload.Group) bool { return group.Broker != "" })
}

func (c *Cluster) startBroker() {
	if !c.usesBroker() {
		return
	}
	var err error
	c.broker, err = observe.StartBroker(c.t.Context(), c.network.formatIP(clientIndex), c.options.Workload.Seed, func(ip net.IP) string {
		name, _ := c.namesByIP.Load(ip.String())
		return fmt.Sprint(name)
	})
	require.NoError(c.t, err)
}

// ListSessions returns the connections that instances have made to the broker.
func (c *Cluster) ListSessions() []observe.Session {
	if c.broker == nil {
		return nil
	}
	return c.broker.ListSessions()
}

func (c *Cluster) listSuspendableServices() (services []string) {
	for _, group := range c.options.Workload.Groups {
		for index := range group.Count {
			if group.Broker != "" || group.GetStartMode(index) == "auto" || c.options.IgnoresStartModes {
				services = append(services, group.FormatService(index))
			}
		}
	}
	return services
}

// deleteSuspendableServices deletes the services whose suspended instances would otherwise remain.
func (c *Cluster) deleteSuspendableServices() {
	for _, service := range c.listSuspendableServices() {
		_, err := c.API.DeleteService(c.t.Context(), &cirrusv1.DeleteServiceRequest{Service: service})
		require.NoError(c.t, err)
	}
}

func (m *Machine) listSuspendedImages() []string {
	paths, _ := filepath.Glob(filepath.Join(m.DataDir, "driver", "layers", "suspended-*")) // The pattern is valid.
	return paths
}

func (m *Machine) listPagerFiles() []string {
	process, _ := procfs.NewProc(m.PID)
	targets, _ := process.FileDescriptorTargets() // startNode reports an exit.
	return slices.DeleteFunc(targets, func(target string) bool { return !pagerFilePattern.MatchString(target) })
}

// listResources describes what only a running or suspended instance may hold, and what killed hosts have left.
func (c *Cluster) listResources() (resources []string) {
	for _, session := range c.ListSessions() {
		if session.EndTime == 0 {
			resources = append(resources, fmt.Sprintf("connection %+v", session))
		}
	}
	for _, host := range c.Hosts {
		if paths := host.listSuspendedImages(); len(paths) > 0 {
			resources = append(resources, fmt.Sprintf("%d images, such as %s", len(paths), paths[0]))
		}
		if paths := host.listPagerFiles(); len(paths) > 0 {
			resources = append(resources, fmt.Sprintf("FUSE files %v of %s", paths, host.Name))
		}
	}
	return append(resources, describeRemainingProcesses(c.orphans)...)
}

func readProcessStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// listDescendants reads no memory of a process, so it does not depend on the pager. Each error means that a process has exited.
func listDescendants(pid int) (descendants []procfs.ProcStat) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, path := range paths {
		children, _ := os.ReadFile(path)
		for field := range strings.FieldsSeq(string(children)) {
			childPID, _ := strconv.Atoi(field)
			if stat, err := readProcessStat(childPID); err == nil {
				descendants = append(append(descendants, stat), listDescendants(childPID)...)
			}
		}
	}
	return descendants
}

// hasLiveThread includes a killed thread that waits for the pager. It excludes the zombies that a
// host which was paused in a checkpoint has not reaped, and an exiting init that waits for them.
func hasLiveThread(pid int) bool {
	const exitingFlag = 4 // PF_EXITING
	threads, _ := procfs.AllThreads(pid)
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && stat.State != "Z" && (stat.State != "S" || stat.Flags&exitingFlag == 0)
	})
}

// describeRemainingProcesses also covers the FUSE mount, which exists only as long as cirrus-pager or an instance.
func describeRemainingProcesses(processes []procfs.ProcStat) (descriptions []string) {
	for _, process := range processes {
		if stat, err := readProcessStat(process.PID); err == nil && stat.Starttime == process.Starttime && hasLiveThread(stat.PID) {
			descriptions = append(descriptions, fmt.Sprintf("process %d (%s) of a failed host, in state %s with %d threads", stat.PID, stat.Comm, stat.State, stat.NumThreads))
		}
	}
	return descriptions
}

// WatchProcesses returns a function that describes those of the host's current descendants that still exist.
func (m *Machine) WatchProcesses() (describeRemaining func() []string) {
	processes := listDescendants(m.PID)
	require.NotEmpty(m.cluster.t, processes, "descendants of %s", m.Name)
	return func() []string { return describeRemainingProcesses(processes) }
}
