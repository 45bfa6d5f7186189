package harness

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/internal/cluster/pki"
)

const (
	// WaitTimeout bounds every wait for a condition. It is far above any
	// expected duration, so that a slow machine does not fail a test.
	WaitTimeout = 2 * time.Minute

	pollInterval    = 20 * time.Millisecond
	logExcerptBytes = 4000
)

// Options describes a cluster. The zero value has 3 controllers, 2 routers and 3 hosts.
type Options struct {
	Controllers, Routers, Hosts int
	// Arguments are added to cirrus dev, such as "--restart=false".
	Arguments []string
	// UserID, if not zero, runs the cluster as that user and group. It needs root.
	UserID uint32
	// Executable, if set, runs the cluster in place of a build of the checkout.
	Executable string
	// IsInShortTier starts the cluster also with -short, which otherwise skips the test.
	IsInShortTier bool
}

// SkipInShortTier skips a slow test with -short.
func SkipInShortTier(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("not in the -short tier")
	}
}

// Cluster is a running cirrus dev. It stops when the test ends.
type Cluster struct {
	// API is a client with the admin token.
	API     *client.Client
	DataDir string

	t       testing.TB
	options Options
	process *os.Process
	exited  chan struct{}
}

// StartCluster runs cirrus dev and returns when it accepts deploys.
func StartCluster(t testing.TB, options Options) *Cluster {
	t.Helper()
	if !options.IsInShortTier {
		SkipInShortTier(t)
	}
	directory, err := os.MkdirTemp("", "cirrus-test-")
	require.NoError(t, err)
	if options.UserID != 0 {
		require.NoError(t, os.Chown(directory, int(options.UserID), int(options.UserID)))
	}
	if options.Executable == "" {
		options.Executable = BuildProgram(t, "cmd/cirrus")
	}
	cluster := &Cluster{DataDir: directory, t: t, options: options}
	t.Cleanup(func() {
		cluster.Stop(syscall.SIGTERM)
		if t.Failed() {
			PrintLogs(t, directory)
		}
		require.NoError(t, os.RemoveAll(directory))
	})
	cluster.Start()
	file := cluster.ReadClusterFile()
	cluster.API, err = client.New(client.Config{URLs: file.ListAPIURLs(), Token: file.Token})
	require.NoError(t, err)
	t.Cleanup(cluster.API.Close)
	return cluster
}

const maxEarlierLineCount = 40

// failureLinePattern matches warnings, errors, unrequested exits of instances, and sessions that ended with requests.
var failureLinePattern = regexp.MustCompile(`(?m)^.*(level=WARN|level=ERROR|is_stopping=false|open_requests=[1-9]).*\n`)

// PrintLogs logs the end of each *.log file in directory, after the first earlier lines that report a failure.
func PrintLogs(t testing.TB, directory string) {
	paths, _ := filepath.Glob(filepath.Join(directory, "*.log"))
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		excerptStart := bytes.LastIndexByte(data[:max(0, len(data)-logExcerptBytes)], '\n') + 1
		earlierLines := failureLinePattern.FindAll(data[:excerptStart], maxEarlierLineCount)
		t.Logf("--- %s ---\n%s%s", filepath.Base(path), bytes.Join(earlierLines, nil), data[excerptStart:])
	}
}

// Start runs cirrus dev on the cluster's data directory. Call it again after Stop to resume.
func (c *Cluster) Start() {
	c.t.Helper()
	command := exec.Command(c.options.Executable, append([]string{
		"dev", "--data-dir", c.DataDir, "--port", "0",
		"--controllers", strconv.Itoa(cmp.Or(c.options.Controllers, 3)),
		"--routers", strconv.Itoa(cmp.Or(c.options.Routers, 2)),
		"--hosts", strconv.Itoa(cmp.Or(c.options.Hosts, 3)),
	}, c.options.Arguments...)...)
	output, err := os.Create(filepath.Join(c.DataDir, "dev.log"))
	require.NoError(c.t, err)
	defer output.Close()
	command.Stdout, command.Stderr, command.Dir = output, output, c.DataDir
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if c.options.UserID != 0 {
		command.SysProcAttr.Credential = &syscall.Credential{Uid: c.options.UserID, Gid: c.options.UserID}
	}
	require.NoError(c.t, os.RemoveAll(clusterfile.GetPath(c.DataDir)))
	require.NoError(c.t, command.Start())
	exited := make(chan struct{})
	c.process, c.exited = command.Process, exited
	go func() {
		_ = command.Wait()
		close(exited)
	}()
	WaitUntil(c.t, "cirrus dev writes cluster.json", func() bool {
		select {
		case <-exited:
			c.t.Fatalf("cirrus dev exited:\n%s", c.ReadOutput())
		default:
		}
		_, err := clusterfile.Read(c.DataDir)
		return err == nil
	})
}

// Stop sends signal to cirrus dev and waits for it to exit.
func (c *Cluster) Stop(signal syscall.Signal) {
	if c.process != nil {
		_ = c.process.Signal(signal)
		<-c.exited
	}
}

// ReadOutput returns what cirrus dev has printed.
func (c *Cluster) ReadOutput() string {
	data, _ := os.ReadFile(filepath.Join(c.DataDir, "dev.log"))
	return string(data)
}

// ReadClusterFile returns the current content of cluster.json.
func (c *Cluster) ReadClusterFile() *clusterfile.Cluster {
	file, err := clusterfile.Read(c.DataDir)
	require.NoError(c.t, err)
	return file
}

// ListNodes returns the nodes of role with their current process IDs.
func (c *Cluster) ListNodes(role pki.Role) []clusterfile.Node {
	return c.ReadClusterFile().ListNodes(role)
}

// GetNode returns the node with a name such as "host-1".
func (c *Cluster) GetNode(name string) clusterfile.Node {
	for _, node := range c.ReadClusterFile().Nodes {
		if node.Name == name {
			return node
		}
	}
	c.t.Fatalf("cluster has no node %q", name)
	return clusterfile.Node{}
}

// SignalNode sends signal to the named node.
func (c *Cluster) SignalNode(name string, signal syscall.Signal) {
	require.NoError(c.t, syscall.Kill(c.GetNode(name).PID, signal))
}

// NewCommand returns a cirrus client command with the environment for this cluster.
func (c *Cluster) NewCommand(arguments ...string) *exec.Cmd {
	file := c.ReadClusterFile()
	command := exec.CommandContext(c.t.Context(), BuildProgram(c.t, "cmd/cirrus"), arguments...)
	command.Env = append(os.Environ(), "CIRRUS_API_URL="+strings.Join(file.ListAPIURLs(), ","), "CIRRUS_TOKEN="+file.Token)
	return command
}

// CaptureOutput runs command and returns its stdout. An error includes its stderr.
func CaptureOutput(command *exec.Cmd) (string, error) {
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, stderr.String())
	}
	return string(stdout), err
}

// TryCommand runs a cirrus client command and returns its stdout.
func (c *Cluster) TryCommand(arguments ...string) (string, error) {
	return CaptureOutput(c.NewCommand(arguments...))
}

// RunCommand is TryCommand for a command that must succeed.
func (c *Cluster) RunCommand(t testing.TB, arguments ...string) string {
	t.Helper()
	stdout, err := c.TryCommand(arguments...)
	require.NoError(t, err, "cirrus %q", arguments)
	return stdout
}

// WaitUntil polls condition on the test's goroutine and fails the test after WaitTimeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(WaitTimeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %s while waiting until %s", WaitTimeout, description)
		}
	}
}
