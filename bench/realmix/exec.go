package realmix

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/bench/target"
)

const connectRetryInterval = 200 * time.Microsecond

// plainEnvironment has the sizes that a host sets for the default limits. It also avoids what CRIU cannot
// dump: MPTCP, io_uring, an outbound connection, and a file in /tmp that JVMs with equal PIDs would share.
var plainEnvironment = []string{
	"PATH=" + os.Getenv("PATH"), "LANG=C.UTF-8", "GOMAXPROCS=2", "GODEBUG=multipathtcp=0",
	"NODE_OPTIONS=--max-old-space-size=384", "UV_USE_IO_URING=0", "NPM_CONFIG_UPDATE_NOTIFIER=false", "NPM_CONFIG_LOGS_MAX=0", "NEXT_TELEMETRY_DISABLED=1",
	"JAVA_TOOL_OPTIONS=-XX:ActiveProcessorCount=2 -XX:MaxRAM=512m -XX:MaxRAMPercentage=70 -XX:-UsePerfData",
}

// plainApp is a service's app outside Cirrus.
type plainApp struct {
	directory, port string
	process         *exec.Cmd // the app or its parent; nil while it is dormant
}

// ExecSystem boots an app at each wake, without a proxy, and in no namespace but one for its PIDs.
type ExecSystem struct {
	cpus target.CPURange
	apps map[*Service]*plainApp
}

// NewExecSystem gives each service a subdirectory of directory, and a port that is reserved until this process exits.
func (m *Mix) NewExecSystem(ctx context.Context, services []*Service, directory string, cpus target.CPURange) (*ExecSystem, error) {
	system := &ExecSystem{cpus: cpus, apps: map[*Service]*plainApp{}}
	for _, service := range services {
		port, err := reservePort()
		if err != nil {
			return nil, err
		}
		app := &plainApp{directory: filepath.Join(directory, service.Name), port: port}
		if err := service.CreateDirectory(ctx, filepath.Join(m.AppsDirectory, service.App.Name), app.directory); err != nil {
			return nil, err
		}
		system.apps[service] = app
	}
	return system, nil
}

// reservePort binds a socket that never listens. An app can still bind the port with SO_REUSEADDR.
func reservePort() (string, error) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	if err := errors.Join(unix.Bind(socket, &unix.SockaddrInet4{}), unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)); err != nil {
		return "", err
	}
	address, err := unix.Getsockname(socket)
	if err != nil {
		return "", err
	}
	return strconv.Itoa(address.(*unix.SockaddrInet4).Port), nil
}

// GetName implements System.
func (*ExecSystem) GetName() string { return "exec" }

func (e *ExecSystem) preparePass(services []*Service, _ bool) error {
	return syncFilesystem(e.apps[services[0]].directory)
}

func (e *ExecSystem) prepareWake(service *Service, isCached bool) error {
	if isCached {
		return nil
	}
	return evictTree(e.apps[service].directory)
}

func (e *ExecSystem) timeWake(service *Service, route string, random *rand.Rand, start time.Time) (float64, error) {
	app := e.apps[service]
	command := exec.Command(service.App.Command[0], service.App.Command[1:]...)
	command.Dir = app.directory
	command.Env = append([]string{"PORT=" + app.port, "SECRET=" + service.GetSecret(), "HOME=" + app.directory}, plainEnvironment...)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Cloneflags: syscall.CLONE_NEWPID}
	if err := e.startProcess(service, command); err != nil {
		return 0, err
	}
	return e.timeRequest(service, route, random, start)
}

func (e *ExecSystem) startProcess(service *Service, command *exec.Cmd) error {
	err := e.cpus.Run(command.Start)
	if err == nil {
		e.apps[service].process = command
	}
	return err
}

func (e *ExecSystem) timeAwakeRequest(service *Service, route string, random *rand.Rand) (float64, error) {
	return e.timeRequest(service, route, random, time.Now())
}

// timeRequest sends a plain HTTP/1.1 request as soon as the app's port accepts a connection.
func (e *ExecSystem) timeRequest(service *Service, route string, random *rand.Rand, start time.Time) (float64, error) {
	transport := &http.Transport{DisableCompression: true, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		for {
			connection, err := (&net.Dialer{}).DialContext(ctx, network, address)
			if !errors.Is(err, unix.ECONNREFUSED) || time.Since(start) > clientTimeout {
				return connection, err
			}
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(connectRetryInterval))), nil) // time.Sleep rounds up to 1 ms
		}
	}}
	defer transport.CloseIdleConnections()
	millis, _, err := timeResponse(&http.Client{Timeout: clientTimeout, Transport: transport},
		"http://127.0.0.1:"+e.apps[service].port, service, route, strconv.FormatUint(random.Uint64(), 10), start)
	return millis, err
}

// stopApp kills the first process of the PID namespace, and thereby the others.
func (e *ExecSystem) stopApp(service *Service) {
	if app := e.apps[service]; app.process != nil {
		killProcess(app.process)
		app.process = nil
	}
}

func (*ExecSystem) waitUntilDormant() {}

func killProcess(command *exec.Cmd) {
	_ = command.Process.Kill()
	_ = command.Wait()
}
