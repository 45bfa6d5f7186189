package harness

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

const maxLogEntries = 10000

// CloneFlag is for tests that need a memory snapshot on each replica, or a wake without a boot on any host.
const CloneFlag = "--start-mode=clone"

// Deploy runs cirrus deploy and returns the acknowledged revision.
func (c *Cluster) Deploy(t testing.TB, service, directory string, flags, command []string) string {
	t.Helper()
	var result struct{ Service, Revision, URL string }
	output := c.RunCommand(t, slices.Concat([]string{"deploy", service, directory, "--json"}, flags, []string{"--"}, command)...)
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	require.Equal(t, service, result.Service)
	require.NotEmpty(t, result.URL)
	return result.Revision
}

// DeployTestApp deploys bench/testapp with GetMarker(service) as its argument. Unless flags
// set --start-mode, each instance is a clone of one snapshot and stops at its idle timeout.
func (c *Cluster) DeployTestApp(t testing.TB, service string, flags ...string) string {
	t.Helper()
	return c.Deploy(t, service, BuildTestApp(t), append([]string{CloneFlag}, flags...), []string{"./testapp", c.GetMarker(service)})
}

// GetMarker returns a command-line argument that identifies the processes of
// service in this cluster.
func (c *Cluster) GetMarker(service string) string {
	return "instance-of=" + service + "@" + filepath.Base(c.DataDir)
}

// ListInstanceProcesses returns, from the machine's process table, the
// processes of a service that DeployTestApp deployed.
func (c *Cluster) ListInstanceProcesses(service string) []int {
	return FindProcesses("./testapp\x00" + c.GetMarker(service) + "\x00")
}

// FindProcesses returns the processes whose NUL-separated command line starts with prefix.
func FindProcesses(prefix string) []int {
	entries, _ := os.ReadDir("/proc")
	var pids []int
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			if commandLine, _ := os.ReadFile("/proc/" + entry.Name() + "/cmdline"); bytes.HasPrefix(commandLine, []byte(prefix)) {
				pids = append(pids, pid)
			}
		}
	}
	return pids
}

// WaitUntilAsleep waits until neither the platform nor the process table has an instance of service.
func (c *Cluster) WaitUntilAsleep(t testing.TB, service string) {
	t.Helper()
	WaitUntil(t, service+" has no instance", func() bool {
		return len(c.GetStatus(t, service).GetInstances()) == 0 && len(c.ListInstanceProcesses(service)) == 0
	})
}

// GetStatus returns what cirrus status shows.
func (c *Cluster) GetStatus(t testing.TB, service string) *cirrusv1.GetServiceResponse {
	t.Helper()
	status, err := c.API.GetService(t.Context(), &cirrusv1.GetServiceRequest{Service: service})
	require.NoError(t, err)
	return status
}

// CountLeases returns the number of open leases of service.
func (c *Cluster) CountLeases(t testing.TB, service string) int {
	t.Helper()
	return int(c.GetStatus(t, service).GetService().GetLeaseCount())
}

// WaitForLeaseCount waits until service has expectedCount open leases.
func (c *Cluster) WaitForLeaseCount(t testing.TB, service string, expectedCount int) {
	t.Helper()
	WaitUntil(t, service+" has "+strconv.Itoa(expectedCount)+" leases", func() bool { return c.CountLeases(t, service) == expectedCount })
}

// ReadAppLog returns the most recent lines that the instances of service printed.
func (c *Cluster) ReadAppLog(t testing.TB, service string) []string {
	t.Helper()
	response, err := c.API.GetLogs(t.Context(), &cirrusv1.GetLogsRequest{Service: service, Tail: maxLogEntries})
	require.NoError(t, err)
	var lines []string
	for _, entry := range response.GetEntries() {
		lines = append(lines, entry.GetText())
	}
	return lines
}
