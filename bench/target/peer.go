package target

import (
	"bytes"
	"context"
	"embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"text/template"

	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/internal/dev"
	"cirrus.example/cirrus/internal/pki"
)

// maxBackendCount bounds the app processes behind a peer. Peers cannot put
// services to sleep, so beyond it services share processes.
const maxBackendCount = 600

//go:embed *.tmpl
var configTemplates embed.FS

// Peer describes two chained hops of one proxy in front of running test apps.
type Peer struct {
	// Name is nginx, haproxy or reverseproxy. The suffix -tls selects mTLS between the hops.
	Name        string
	WorkerCount int
	Directory   string
	TestApp     string
	Groups      []workload.Group
}

// hop is the input of a configuration template.
type hop struct {
	Listen               string
	AcceptsTLS, DialsTLS bool
	WorkerCount          int
	Directory            string
	Backends             []string
	// Routes maps host names to indexes in Backends. Other names go to the first backend.
	Routes map[string]int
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
	second := &hop{AcceptsTLS: usesTLS, WorkerCount: p.WorkerCount, Directory: p.Directory, Routes: map[string]int{}}
	if err := p.startBackends(ctx, target, second); err != nil {
		return nil, err
	}
	if err := target.startHop(ctx, program, configTemplate, second); err != nil {
		return nil, err
	}
	first := &hop{DialsTLS: usesTLS, WorkerCount: p.WorkerCount, Directory: p.Directory, Backends: []string{second.Listen}}
	err = target.startHop(ctx, program, configTemplate, first)
	target.Routers = []string{first.Listen}
	return target, err
}

func (p Peer) startBackends(ctx context.Context, target *Target, lastHop *hop) error {
	var routeMap bytes.Buffer // HAProxy reads its routes from a file of their own.
	for _, group := range p.Groups {
		for index := range group.Count {
			backendIndex := len(lastHop.Routes) % maxBackendCount
			lastHop.Routes[group.FormatService(index)+"."+Domain] = backendIndex
			fmt.Fprintf(&routeMap, "%s.%s backend%d\n", group.FormatService(index), Domain, backendIndex)
			if backendIndex < len(lastHop.Backends) {
				continue
			}
			port, address, err := findFreeAddress()
			if err != nil {
				return err
			}
			command := exec.Command(p.TestApp)
			command.Env = []string{"PORT=" + port, "HEAP_MB=" + strconv.Itoa(group.HeapMegabytes)}
			// The app gets as many threads as it has in a Cirrus instance.
			command.Env = append(command.Env, "GOMAXPROCS=2")
			if err := target.startServer(ctx, command, address); err != nil {
				return err
			}
			lastHop.Backends = append(lastHop.Backends, address)
		}
	}
	return os.WriteFile(filepath.Join(p.Directory, "routes.map"), routeMap.Bytes(), 0o600)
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
