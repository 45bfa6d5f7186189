package realmix

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// criuKernelCachePath saves CRIU its probes of the kernel at each start. CRIU writes it only to a tmpfs.
	criuKernelCachePath = "/run/criu.kdat"
	// quiescenceDelay lets an app finish compiling and close its connections before a dump.
	quiescenceDelay = time.Second
)

// criuArguments turn off the work that a restore on the same machine does not need.
var criuArguments = []string{"--no-default-config", "--manage-cgroups=ignore", "--network-lock=skip", "--file-validation=filesize", "-v1"}

// CRIUConfig is a combination of CRIU's options that affect the time of a restore.
type CRIUConfig struct {
	name                                             string
	isLazy, isCompressed, usesDirectIO, usesPrefetch bool
}

// ParseCRIUConfig parses options that are joined by "+".
func ParseCRIUConfig(text string) (CRIUConfig, error) {
	config := CRIUConfig{name: "criu " + text}
	for option := range strings.SplitSeq(text, "+") {
		switch option {
		case "eager":
		case "lazy":
			config.isLazy = true
		case "lz4":
			config.isCompressed = true
		case "direct":
			config.usesDirectIO = true
		case "prefetch":
			config.usesPrefetch = true
		default:
			return config, fmt.Errorf("CRIU option %q in %q must be eager, lazy, lz4, direct or prefetch", option, text)
		}
	}
	return config, nil
}

// CRIUSystem restores the apps of an ExecSystem from images that were dumped after a warm-up of every route.
type CRIUSystem struct {
	*ExecSystem
	config     CRIUConfig
	executable string
	daemons    map[*Service]*exec.Cmd // criu lazy-pages
}

// NewCRIUSystem dumps each service, unless an earlier call has made the image that config needs.
func (e *ExecSystem) NewCRIUSystem(ctx context.Context, executable string, config CRIUConfig) (*CRIUSystem, error) {
	system := &CRIUSystem{ExecSystem: e, config: config, executable: executable, daemons: map[*Service]*exec.Cmd{}}
	dumps, ctx := errgroup.WithContext(ctx)
	dumps.SetLimit(deployConcurrency)
	for service := range e.apps {
		if _, err := os.Stat(system.getImageDirectory(service)); err != nil && ctx.Err() == nil {
			dumps.Go(func() error { return system.dumpService(service) })
		}
	}
	if err := dumps.Wait(); err != nil {
		return nil, err
	}
	if _, err := os.Stat(criuKernelCachePath); err != nil {
		return nil, fmt.Errorf("/run must be a tmpfs, or CRIU probes the kernel at each restore: %w", err)
	}
	return system, nil
}

// GetName implements System.
func (c *CRIUSystem) GetName() string { return c.config.name }

func (c *CRIUSystem) getImageDirectory(service *Service) string {
	if c.config.isCompressed {
		return c.apps[service].directory + ".criu-lz4"
	}
	return c.apps[service].directory + ".criu"
}

func (c *CRIUSystem) newCommand(service *Service, arguments ...string) *exec.Cmd {
	command := exec.Command(c.executable, slices.Concat(arguments, criuArguments, []string{"--images-dir", c.getImageDirectory(service)})...)
	command.Stderr = os.Stderr
	return command
}

func (c *CRIUSystem) dumpService(service *Service) error {
	random, routes := rand.New(rand.NewPCG(0, 0)), service.App.Routes
	defer c.ExecSystem.stopApp(service)
	_, err := c.ExecSystem.timeWake(service, routes[0], random, time.Now())
	for index := 0; index < len(routes)*warmupRequestCount && err == nil; index++ {
		_, err = c.timeAwakeRequest(service, routes[index%len(routes)], random)
	}
	if err != nil {
		return fmt.Errorf("warm up %s: %w", service.Name, err)
	}
	time.Sleep(quiescenceDelay)
	command := c.newCommand(service, "dump", "--tree", strconv.Itoa(c.apps[service].process.Process.Pid))
	if c.config.isCompressed {
		command.Args = append(command.Args, "--compress")
	}
	if err := errors.Join(os.Mkdir(c.getImageDirectory(service), 0o700), command.Run()); err != nil {
		return fmt.Errorf("dump %s: %w", service.Name, err)
	}
	return nil
}

func (c *CRIUSystem) prepareWake(service *Service, isCached bool) error {
	prepareImage := evictTree
	if isCached {
		prepareImage = prefetchFiles
	}
	err := errors.Join(c.ExecSystem.prepareWake(service, isCached), prepareImage(c.getImageDirectory(service)))
	if err == nil && c.config.isLazy {
		return c.startDaemon(service)
	}
	return err
}

// prefetchFiles reads all files of directory into the page cache, concurrently and without a copy.
func prefetchFiles(directory string) error {
	null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer null.Close()
	paths, _ := filepath.Glob(filepath.Join(directory, "*.img")) // fails only for a malformed pattern
	var reads errgroup.Group
	for _, path := range paths {
		reads.Go(func() error {
			file, err := os.Open(path)
			if err != nil {
				return err
			}
			defer file.Close()
			_, err = unix.Sendfile(int(null.Fd()), int(file.Fd()), nil, 1<<30)
			return err
		})
	}
	return reads.Wait()
}

// startDaemon starts the page fault handler of a lazy restore, and waits until it is ready.
func (c *CRIUSystem) startDaemon(service *Service) error {
	command := c.newCommand(service, "lazy-pages", "--status-fd=1")
	status, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := c.cpus.Run(command.Start); err != nil {
		return err
	}
	c.daemons[service] = command
	_, err = io.ReadFull(status, make([]byte, 1))
	return err
}

func (c *CRIUSystem) getPIDPath(service *Service) string {
	return filepath.Join(c.getImageDirectory(service), "pid")
}

func (c *CRIUSystem) timeWake(service *Service, route string, random *rand.Rand, start time.Time) (float64, error) {
	command := c.newCommand(service, "restore", "--pidfile", c.getPIDPath(service))
	if c.config.isLazy {
		command.Args = append(command.Args, "--lazy-pages")
	}
	if c.config.isCompressed {
		command.Args = append(command.Args, "--decompress-threads=0")
	}
	if c.config.usesDirectIO {
		command.Args = append(command.Args, "--image-io-mode=direct")
	}
	var prefetch errgroup.Group
	if c.config.usesPrefetch {
		prefetch.Go(func() error { return prefetchFiles(c.getImageDirectory(service)) })
	}
	if err := c.startProcess(service, command); err != nil {
		return 0, errors.Join(err, prefetch.Wait())
	}
	millis, err := c.timeRequest(service, route, random, start)
	return millis, errors.Join(err, prefetch.Wait())
}

// stopApp kills the restored tree. Its parent, criu restore, exits once it has reaped it.
func (c *CRIUSystem) stopApp(service *Service) {
	text, _ := os.ReadFile(c.getPIDPath(service)) // absent after a failed restore
	_ = os.Remove(c.getPIDPath(service))
	parent := c.apps[service].process
	if pid, err := strconv.Atoi(string(text)); err == nil && isChildOf(pid, parent) {
		_ = unix.Kill(pid, unix.SIGKILL)
		_ = parent.Wait()
	}
	c.ExecSystem.stopApp(service)
	if daemon := c.daemons[service]; daemon != nil {
		killProcess(daemon)
		delete(c.daemons, service)
	}
}

// isChildOf guards against the reuse of pid after a crash of the app.
func isChildOf(pid int, parent *exec.Cmd) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	status, err := process.Stat()
	return err == nil && status.PPID == parent.Process.Pid
}
