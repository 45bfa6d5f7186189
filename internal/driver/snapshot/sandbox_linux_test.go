package snapshot_test

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
	"cirrus.example/cirrus/internal/driver/snapshot/guard"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/pager"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/snapshot/restore"
	"cirrus.example/cirrus/internal/driver/snapshot/workingset"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

const (
	appPort = 8080
	timeout = time.Minute
	// appDirectoryVariable passes the built apps to a re-executed test binary.
	appDirectoryVariable = "SNAPSHOT_TEST_APPS"
)

var (
	// appDirectory holds testdata and the built Go server. It is /mnt in a sandbox.
	appDirectory       = os.Getenv(appDirectoryVariable)
	scratchDirectories = []string{"/tmp", "/dev/shm"}

	fusePager       *pager.Pager
	memoryFilePager = pager.Start(pager.Config{DisablesFUSE: true})

	seedCount = flag.Int("seeds", 6, "number of seeds in the differential memory test")
)

func TestMain(m *testing.M) {
	if appDirectory == "" {
		err := buildApps()
		defer os.RemoveAll(appDirectory)
		if err != nil {
			panic(err)
		}
	}
	fusePager = pager.Start(pager.Config{IsPrivileged: os.Geteuid() == 0, WatchedPID: os.Getpid()})
	defer fusePager.Close()
	m.Run()
}

func buildApps() (err error) {
	if appDirectory, err = os.MkdirTemp("", "snapshot-apps-"); err != nil {
		return err
	}
	if err := os.CopyFS(appDirectory, os.DirFS("testdata")); err != nil {
		return err
	}
	build := exec.Command("go", "build", "-o", filepath.Join(appDirectory, "server"), "./testdata/goserver")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build the Go server: %w: %s", err, output)
	}
	return os.Chmod(appDirectory, 0o755)
}

// sandbox is the least that the engine needs: a stub in new namespaces.
type sandbox struct {
	tb      testing.TB
	ctx     context.Context
	pid     int
	channel *syscallvm.Channel
	target  *restore.Target
	pager   *pager.Pager
	memory  *pager.Memory
	source  *image.Image // of a restore
	output  *os.File
	sockets []int // unconnected, in the sandbox's network namespace
	stop    func()

	pauseGuard func() func()
}

// startSandbox returns a sandbox to which requestCount requests can be sent.
func startSandbox(tb testing.TB, requestCount int) *sandbox {
	tb.Helper()
	executable, err := syscallvm.OpenExecutable()
	require.NoError(tb, err)
	defer executable.Close()
	channel, child, err := syscallvm.NewChannel()
	require.NoError(tb, err)
	defer child.Close()
	output, err := unix.MemfdCreate("output", unix.MFD_CLOEXEC)
	require.NoError(tb, err)
	ctx, cancel := context.WithTimeout(tb.Context(), timeout)
	s := &sandbox{tb: tb, ctx: ctx, pager: fusePager, channel: channel, output: os.NewFile(uintptr(output), "output")}

	command := exec.CommandContext(ctx, "/proc/self/fd/4")
	command.Stdout, command.Stderr, command.ExtraFiles = s.output, s.output, []*os.File{child, executable}
	command.SysProcAttr = &syscall.SysProcAttr{
		Setsid: true, Pdeathsig: unix.SIGKILL,
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWPID | unix.CLONE_NEWNS | unix.CLONE_NEWNET | unix.CLONE_NEWIPC,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	require.NoError(tb, command.Start())
	s.pid = command.Process.Pid
	require.NoError(tb, restore.Initialize(ctx, channel, s.pid))
	guard, err := guard.Install(ctx, channel, guard.Config{IsRestored: true})
	require.NoError(tb, err)
	s.pauseGuard = guard.Pause
	s.stop = sync.OnceFunc(func() {
		cancel()
		_ = command.Wait()
		if tb.Failed() {
			content, _ := io.ReadAll(io.NewSectionReader(s.output, 0, 1<<16))
			tb.Logf("sandbox ended with %v and output:\n%s", command.ProcessState, content)
		}
		for _, closer := range []io.Closer{guard, channel, s.output} {
			closer.Close()
		}
		if s.memory != nil {
			s.memory.Close()
		}
		for _, socket := range s.sockets {
			unix.Close(socket)
		}
	})
	tb.Cleanup(s.stop)
	s.sockets, err = channel.Run(ctx, buildSetupProgram(requestCount))
	require.NoError(tb, err)
	return s
}

func buildSetupProgram(socketCount int) *syscallvm.Program {
	const noRootPrivileges = 1 // SECBIT_NOROOT
	p := syscallvm.NewProgram()
	p.Call("close inherited descriptors", unix.SYS_CLOSE_RANGE, 4, -1, 0)
	p.Call("mount the apps", unix.SYS_MOUNT, appDirectory, "/mnt", 0, unix.MS_BIND, 0)
	p.Call("chdir", unix.SYS_CHDIR, "/mnt")
	p.Call("mount /proc", unix.SYS_MOUNT, "proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, 0)
	for _, directory := range scratchDirectories {
		p.Call("mount "+directory, unix.SYS_MOUNT, "tmpfs", directory, "tmpfs", 0, 0)
	}
	p.Call("set securebits", unix.SYS_PRCTL, unix.PR_SET_SECUREBITS, noRootPrivileges)
	loopback := make([]byte, 40)
	copy(loopback, "lo")
	loopback[unix.IFNAMSIZ] = unix.IFF_UP
	for range socketCount {
		socket := p.CallResult("socket", unix.SYS_SOCKET, unix.AF_INET, unix.SOCK_STREAM, 0)
		p.Call("bring up loopback", unix.SYS_IOCTL, socket, unix.SIOCSIFFLAGS, loopback)
		p.Return(socket)
		p.Call("close", unix.SYS_CLOSE, socket)
	}
	return p
}

func (s *sandbox) startApp(arguments ...string) {
	s.tb.Helper()
	p := syscallvm.NewProgram()
	child := p.NewLabel()
	pid := p.Fork(child)
	p.Call("close the control descriptor", unix.SYS_CLOSE, syscallvm.Control())
	p.ReapUntil(pid)
	p.Bind(child)
	p.Call("unblock signals", unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, p.Words(0), 0, 8)
	p.Call("execute "+arguments[0], unix.SYS_EXECVE, arguments[0], arguments,
		[]string{
			"PATH=/usr/bin:/bin", "HOME=/tmp", "PYTHONDONTWRITEBYTECODE=1", "npm_config_update_notifier=false",
			// Thread counts should not depend on the machine.
			"GOMAXPROCS=2", "JAVA_TOOL_OPTIONS=-XX:ActiveProcessorCount=2",
		})
	require.NoError(s.tb, s.channel.Start(p))
	_, err := s.channel.Wait(s.ctx)
	require.ErrorIs(s.tb, err, syscallvm.ErrClosed)
}

// prepareRestore parks the sandbox, and returns the function that starts the restore.
func (s *sandbox) prepareRestore(source *image.Image, options restore.Options) func() error {
	s.tb.Helper()
	p := syscallvm.NewProgram()
	socket := p.CallResult("socket", unix.SYS_SOCKET, source.Summary().Listener.Family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
	p.Return(socket)
	p.Call("close", unix.SYS_CLOSE, socket)
	restore.AddPreparation(p)
	listener, err := s.channel.Run(s.ctx, p)
	require.NoError(s.tb, err)
	options.OpenSocket = func(int) (int, error) { return listener[0], nil }
	s.source, s.target = source, restore.NewTarget(s.channel)
	return func() (err error) {
		if s.memory, err = restore.OpenMemory(s.pager, source, options.Mode, func() { _ = unix.Kill(s.pid, unix.SIGKILL) }); err != nil {
			return err
		}
		options.Memory = s.memory
		return s.target.Start(source, options)
	}
}

// sendRequest connects and sends a GET. Only a booting app may refuse.
func (s *sandbox) sendRequest(path string) *os.File {
	s.tb.Helper()
	socket := s.sockets[0]
	s.sockets = s.sockets[1:]
	for {
		err := unix.Connect(socket, &unix.SockaddrInet4{Port: appPort, Addr: [4]byte{127, 0, 0, 1}})
		if err == nil || s.target != nil {
			require.NoError(s.tb, err)
			break
		}
		stat, err := procfs.ReadStat(s.pid)
		require.NoError(s.tb, err)
		require.False(s.tb, stat.HasExited(), "the app exited before it listened")
		_ = unix.Nanosleep(&unix.Timespec{Nsec: 100_000}, nil)
	}
	connection := os.NewFile(uintptr(socket), "connection")
	_, err := fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: app\r\nConnection: close\r\n\r\n", path)
	require.NoError(s.tb, err)
	return connection
}

func (s *sandbox) readBody(connection *os.File) string {
	s.tb.Helper()
	defer connection.Close()
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(s.tb, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(s.tb, err)
	require.Equal(s.tb, http.StatusOK, response.StatusCode, "%s", body)
	return string(body)
}

func (s *sandbox) getBody(path string) string {
	s.tb.Helper()
	return s.readBody(s.sendRequest(path))
}

// bootApp returns a sandbox whose app has answered warm-up requests.
func bootApp(tb testing.TB, arguments ...string) *sandbox {
	tb.Helper()
	const warmupCount = 50
	s := startSandbox(tb, warmupCount+2)
	s.startApp(arguments...)
	for range warmupCount {
		s.getBody("/")
	}
	return s
}

func (s *sandbox) newCheckpointOptions() checkpoint.Options {
	return checkpoint.Options{InitPID: s.pid, Port: appPort, Path: filepath.Join(s.tb.TempDir(), "image"), ScratchDirectories: scratchDirectories, PauseGuard: s.pauseGuard}
}

func (s *sandbox) saveImageWith(options checkpoint.Options) *image.Image {
	s.tb.Helper()
	require.NoError(s.tb, checkpoint.Save(s.ctx, options))
	s.stop()
	saved, err := image.Open(options.Path, options.Key)
	require.NoError(s.tb, err)
	return saved
}

func (s *sandbox) saveImage() *image.Image {
	s.tb.Helper()
	return s.saveImageWith(s.newCheckpointOptions())
}

func restoreImage(tb testing.TB, source *image.Image, mode plan.Mode) *sandbox {
	tb.Helper()
	return restoreWithPager(tb, fusePager, source, mode)
}

func restoreWithPager(tb testing.TB, selected *pager.Pager, source *image.Image, mode plan.Mode) *sandbox {
	tb.Helper()
	s := startSandbox(tb, 3)
	s.pager = selected
	require.NoError(tb, s.prepareRestore(source, restore.Options{Mode: mode})())
	require.NoError(tb, s.target.Wait(s.ctx))
	return s
}

func optimizeImage(tb testing.TB, source *image.Image) *image.Image {
	tb.Helper()
	s := restoreImage(tb, source, plan.Recording)
	s.getBody("/")
	path := filepath.Join(tb.TempDir(), "optimized")
	recorder, err := workingset.NewRecorder(source)
	require.NoError(tb, err)
	require.NoError(tb, recorder.AddInstance(s.pid))
	require.NoError(tb, recorder.WriteImage(path))
	s.stop()
	optimized, err := image.Open(path, source.Key)
	require.NoError(tb, err)
	return optimized
}

// forEachRestore checks an instance of source for each way to restore it.
func forEachRestore(t *testing.T, source *image.Image, check func(*testing.T, *sandbox)) {
	t.Run("eager", func(t *testing.T) { check(t, restoreImage(t, source, plan.Eager)) })
	t.Run("mapped", func(t *testing.T) { check(t, restoreImage(t, source, plan.Mapped)) })
	t.Run("without FUSE", func(t *testing.T) { check(t, restoreWithPager(t, memoryFilePager, source, plan.Mapped)) })
	t.Run("optimized", func(t *testing.T) { check(t, restoreImage(t, optimizeImage(t, source), plan.Mapped)) })
}
