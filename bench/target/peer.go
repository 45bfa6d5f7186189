package target

import (
	"bytes"
	"context"
	"embed"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"text/template"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/internal/cli/dev"
	"cirrus.example/cirrus/internal/cluster/pki"
)

// maxBackendCount bounds the app processes behind a peer. Peers cannot put
// services to sleep, so beyond it services share processes.
const maxBackendCount = 600

const startConcurrency = 32

//go:embed *.tmpl
var configTemplates embed.FS

// Peer describes two chained hops of one proxy in front of running test apps.
type Peer struct {
	// Name is nginx, haproxy or reverseproxy. The suffix -tls selects mTLS between the hops.
	Name        string
	WorkerCount int
	Directory   string
	TestApp     string
	Workload    *workload.Workload
	// UsesClientTLS makes the first hop a TLS server.
	UsesClientTLS bool
}

// hop is the input of a configuration template.
type hop struct {
	Listen               string
	AcceptsTLS, DialsTLS bool
	VerifiesClient       bool
	WorkerCount          int
	Directory            string
	Backends             []string
	// Routes maps host names to indexes in Backends. Other names go to the first backend.
	Routes map[string]int
}

// GetPoolLimit returns how many idle connections a worker keeps to each backend.
func (h *hop) GetPoolLimit() int {
	if h.DialsTLS {
		return 8192
	}
	return 1024
}

// Start runs the apps and both hops.
func (p Peer) Start(ctx context.Context) (_ *Target, err error) {
	target := &Target{}
	defer func() {
		if err != nil {
			target.Stop()
		}
	}()
	program, usesTLS := strings.CutSuffix(p.Name, "-tls")
	configTemplate, err := template.ParseFS(configTemplates, program+".tmpl")
	if err != nil {
		return nil, fmt.Errorf("target %q must be cirrus, or nginx, haproxy or reverseproxy with an optional suffix -tls", p.Name)
	}
	authority, err := pki.NewAuthority()
	if err != nil {
		return nil, err
	}
	if _, err := authority.Provision(p.Directory, pki.Peer{Role: pki.RoleHost, Name: "peer"}); err != nil {
		return nil, err
	}
	second := &hop{AcceptsTLS: usesTLS, VerifiesClient: usesTLS, WorkerCount: p.WorkerCount, Directory: p.Directory, Routes: map[string]int{}}
	if err := p.startBackends(ctx, target, second); err != nil {
		return nil, err
	}
	if err := target.startHop(ctx, program, configTemplate, second); err != nil {
		return nil, err
	}
	first := &hop{AcceptsTLS: p.UsesClientTLS, DialsTLS: usesTLS, WorkerCount: p.WorkerCount, Directory: p.Directory, Backends: []string{second.Listen}}
	if err := target.startHop(ctx, program, configTemplate, first); err != nil {
		return nil, err
	}
	scheme := "http"
	if p.UsesClientTLS {
		scheme, target.TLSRouters = "https", []string{first.Listen}
	} else {
		target.Routers = []string{first.Listen}
	}
	if usesTLS {
		err = fillPool(ctx, scheme+"://"+first.Listen, p.Workload.Groups[0].FormatService(0)+"."+Domain, computePoolSize(p.Workload.Traffic))
	}
	return target, err
}

func (p Peer) startBackends(ctx context.Context, target *Target, lastHop *hop) error {
	var commands []*exec.Cmd
	var routeMap bytes.Buffer // HAProxy reads its routes from a file of their own.
	for _, group := range p.Workload.Groups {
		for index := range group.Count {
			backendIndex := len(lastHop.Routes) % maxBackendCount
			lastHop.Routes[group.FormatService(index)+"."+Domain] = backendIndex
			fmt.Fprintf(&routeMap, "%s.%s backend%d\n", group.FormatService(index), Domain, backendIndex)
			if backendIndex < len(lastHop.Backends) {
				continue
			}
			port, address, err := getBackendAddress(backendIndex)
			if err != nil {
				return err
			}
			command := exec.Command(p.TestApp)
			command.Env = []string{"PORT=" + port, "HEAP_MB=" + strconv.Itoa(group.HeapMegabytes)}
			// The app gets as many threads as it has in a Cirrus instance.
			command.Env = append(command.Env, "GOMAXPROCS=2")
			commands = append(commands, command)
			lastHop.Backends = append(lastHop.Backends, address)
		}
	}
	// A fork during the search for a port would keep that port's listener open.
	var starts errgroup.Group
	starts.SetLimit(startConcurrency)
	for index, command := range commands {
		starts.Go(func() error { return target.startServer(ctx, command, lastHop.Backends[index]) })
	}
	return errors.Join(starts.Wait(), os.WriteFile(filepath.Join(p.Directory, "routes.map"), routeMap.Bytes(), 0o600))
}

// backendAddresses serve every peer in turn, since each reserved port holds a descriptor until the process ends.
var backendAddresses []string

func getBackendAddress(index int) (port, address string, err error) {
	if index == len(backendAddresses) {
		if _, address, err = findFreeAddress(); err != nil {
			return "", "", err
		}
		backendAddresses = append(backendAddresses, address)
	}
	_, port, err = net.SplitHostPort(backendAddresses[index])
	return port, backendAddresses[index], err
}

func findFreeAddress() (port, address string, err error) {
	number, err := dev.FindFreePort()
	return strconv.Itoa(number), "127.0.0.1:" + strconv.Itoa(number), err
}

func (t *Target) startHop(ctx context.Context, program string, configTemplate *template.Template, config *hop) (err error) {
	var port string
	if port, config.Listen, err = findFreeAddress(); err != nil {
		return err
	}
	var text bytes.Buffer
	if err := configTemplate.Execute(&text, config); err != nil {
		return err
	}
	path := filepath.Join(config.Directory, port+".conf")
	if err := os.WriteFile(path, text.Bytes(), 0o600); err != nil {
		return err
	}
	command := map[string]*exec.Cmd{
		"nginx":        exec.Command("nginx", "-e", "stderr", "-c", path),
		"haproxy":      exec.Command("haproxy", "-f", path),
		"reverseproxy": exec.Command("/proc/self/exe", ReverseProxyCommand, path),
	}[program]
	if err := t.startServer(ctx, command, config.Listen); err != nil {
		return err
	}
	t.proxyPIDs = append(t.proxyPIDs, command.Process.Pid)
	if program == "nginx" { // The other peers use threads.
		return t.addWorkers(ctx, command.Process.Pid, config.WorkerCount)
	}
	return ctx.Err()
}

// addWorkers waits for workerCount children of masterPID, which forks them after it listens.
func (t *Target) addWorkers(ctx context.Context, masterPID, workerCount int) error {
	var workers []string
	for len(workers) != workerCount && ctx.Err() == nil {
		children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", masterPID))
		if err != nil {
			return err
		}
		workers = strings.Fields(string(children))
	}
	for _, worker := range workers {
		pid, _ := strconv.Atoi(worker)
		t.proxyPIDs = append(t.proxyPIDs, pid)
	}
	return ctx.Err()
}
