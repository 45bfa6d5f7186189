package dev

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
)

const (
	startTimeout      = 2 * time.Minute
	stopTimeout       = time.Hour // covers the stops of suspended instances that wait for each other's memory
	restartDelay      = 500 * time.Millisecond
	readinessInterval = 25 * time.Millisecond
	logExcerptBytes   = 2000
)

// supervisor starts, restarts and stops the node processes and keeps cluster.json current.
type supervisor struct {
	config Config
	layout *Layout
	// logOffsets has the size of each log file before this run.
	logOffsets map[string]int

	mutex   sync.Mutex
	cluster *clusterfile.Cluster
	isReady bool
	// processes has the latest process of each node, by name.
	processes map[string]*os.Process
}

func (s *supervisor) run(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	description := s.layout.Describe()
	if s.layout.APIProxyPort != 0 {
		listener, err := net.Listen("tcp", s.layout.getAPIProxyAddress())
		if err != nil {
			return fmt.Errorf("listen at api_url: %w", err)
		}
		group.Go(func() error { return serveAPIProxy(groupContext, listener, description.ListNodes(pki.RoleController)) })
	}
	// Hosts stop first, because a host that has lost the other nodes kills its apps.
	var hosts sync.WaitGroup
	afterHosts, stopOtherNodes := context.WithCancel(context.WithoutCancel(ctx))
	s.logOffsets, s.processes = map[string]int{}, map[string]*os.Process{}
	for index, node := range description.Nodes {
		if info, err := os.Stat(node.LogFile); err == nil {
			s.logOffsets[node.LogFile] = int(info.Size())
		}
		if node.Role != pki.RoleHost {
			group.Go(func() error { return s.superviseNode(afterHosts, executable, index, node) })
			continue
		}
		hosts.Add(1)
		group.Go(func() error {
			defer hosts.Done()
			return s.superviseNode(groupContext, executable, index, node)
		})
	}
	context.AfterFunc(groupContext, func() {
		s.continueNodes()
		hosts.Wait()
		stopOtherNodes()
	})
	group.Go(func() error {
		if err := waitUntilReady(groupContext, description.Nodes, s.canStartWithout); err != nil {
			return err
		}
		if err := s.updateCluster(func() { s.isReady = true }); err != nil {
			return err
		}
		s.printIsolationGaps(description.ListNodes(pki.RoleHost)[0])
		return s.config.OnReady(groupContext, description)
	})
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// continueNodes ends every pause, because a host needs a lease from the other nodes in order to stop its suspended instances.
func (s *supervisor) continueNodes() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, process := range s.processes {
		_ = process.Signal(syscall.SIGCONT) // fails if the node has exited
	}
}

var isolationGapPattern = regexp.MustCompile(`msg=("cannot enforce (?:[^"\\]|\\.)*")`)

// readCurrentLog returns what a node has logged in this run.
func (s *supervisor) readCurrentLog(logFile string) []byte {
	data, _ := os.ReadFile(logFile)
	return data[min(s.logOffsets[logFile], len(data)):]
}

// canStartWithout reports whether member, which is not ready, was removed or serves all the same.
func (s *supervisor) canStartWithout(member clusterfile.Node, readinessError error) bool {
	isRemoved := bytes.Contains(s.readCurrentLog(member.LogFile), []byte(node.ErrRemoved.Error()))
	if isRemoved {
		fmt.Fprintf(s.config.Output, "warning: %s was removed from the cluster; to add it again, delete %s and restart\n", member.Name, member.DataDir)
	}
	return isRemoved || readinessError.Error() == node.ErrReplacingSnapshots.Error()
}

// printIsolationGaps repeats the warnings that host has logged.
func (s *supervisor) printIsolationGaps(host clusterfile.Node) {
	for _, match := range isolationGapPattern.FindAllSubmatch(s.readCurrentLog(host.LogFile), -1) {
		gap, _ := strconv.Unquote(string(match[1]))
		fmt.Fprintln(s.config.Output, "warning:", gap)
	}
}

// updateCluster runs change under the mutex and publishes the result if the cluster is ready.
func (s *supervisor) updateCluster(change func()) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	if !s.isReady {
		return nil
	}
	return s.cluster.Write(s.config.DataDir)
}

func (s *supervisor) superviseNode(ctx context.Context, executable string, index int, node clusterfile.Node) error {
	for {
		exitError := RunProcess(ctx, executable, append(s.layout.BuildArguments(s.layout.Nodes[index]), s.config.ExtraArguments[node.Role]...), node.LogFile, func(pid int) {
			process, _ := os.FindProcess(pid) // It cannot fail on Unix. Its pidfd keeps a signal from reaching a reused PID.
			if err := s.updateCluster(func() { s.cluster.Nodes[index].PID, s.processes[node.Name] = pid, process }); err != nil {
				fmt.Fprintln(s.config.Output, err)
			}
		})
		s.mutex.Lock()
		wasReady := s.isReady
		s.mutex.Unlock()
		if ctx.Err() != nil {
			return nil
		}
		if !wasReady {
			return fmt.Errorf("%s stopped during start-up (%w):\n%s", node.Name, exitError, readLogExcerpt(node.LogFile))
		}
		fmt.Fprintf(s.config.Output, "%s stopped (%v); its log is %s\n", node.Name, exitError, node.LogFile)
		var restart <-chan time.Time
		if s.config.Restart {
			restart = time.After(restartDelay)
		}
		select {
		case <-restart:
		case <-ctx.Done():
			return nil
		}
	}
}

var errExited = errors.New("exit status 0")

// RunProcess runs a node with its output appended to logFile and returns why it
// stopped, which is never nil. The node gets SIGINT when ctx ends, and SIGKILL
// if the calling process dies.
func RunProcess(ctx context.Context, executable string, arguments []string, logFile string, onStart func(pid int)) error {
	// The kernel sends Pdeathsig when the parent thread exits, so the thread must outlive the child.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	output, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer output.Close()
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Stdout, command.Stderr = output, output
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	command.Cancel = func() error {
		err := command.Process.Signal(os.Interrupt)
		_ = command.Process.Signal(syscall.SIGCONT) // A paused node would otherwise last until stopTimeout.
		return err
	}
	command.WaitDelay = stopTimeout
	if err := command.Start(); err != nil {
		return err
	}
	onStart(command.Process.Pid)
	if err := command.Wait(); err != nil {
		return err
	}
	return errExited
}

// WaitUntilReady polls the readiness endpoint of each node until it reports ready.
func WaitUntilReady(ctx context.Context, nodes []clusterfile.Node) error {
	return waitUntilReady(ctx, nodes, func(clusterfile.Node, error) bool { return false })
}

func waitUntilReady(ctx context.Context, nodes []clusterfile.Node, shouldSkip func(clusterfile.Node, error) bool) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	for _, node := range nodes {
		for err := checkReadiness(ctx, client, node); err != nil && !shouldSkip(node, err); err = checkReadiness(ctx, client, node) {
			select {
			case <-time.After(readinessInterval):
			case <-ctx.Done():
				return fmt.Errorf("%s is not ready after %s: %w\n%s", node.Name, startTimeout, err, readLogExcerpt(node.LogFile))
			}
		}
	}
	return nil
}

func checkReadiness(ctx context.Context, client *http.Client, node clusterfile.Node) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.AdminAddress+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, logExcerptBytes))
		return errors.New(strings.TrimSpace(string(reason)))
	}
	return nil
}

func readLogExcerpt(logFile string) string {
	data, _ := os.ReadFile(logFile)
	return strings.TrimSpace(string(data[max(0, len(data)-logExcerptBytes):]))
}
