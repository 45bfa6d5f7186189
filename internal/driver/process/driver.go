//go:build linux

package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/crashwatch"
	"cirrus.example/cirrus/internal/driver/residency"
	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/sandbox/cgroup"
	"cirrus.example/cirrus/internal/driver/sandbox/egress"
	"cirrus.example/cirrus/internal/driver/sandbox/rootfs"
	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/model/imagefs"
	"cirrus.example/cirrus/internal/util/quota"
)

const (
	// sandboxVersion is part of the compatibility class. Increase it when a
	// change to the sandbox, the restore program, the attachment or the meaning of a start mode invalidates snapshots.
	sandboxVersion = 8
	// retainedFileDivisor bounds the share of the host's descriptors that retainedFiles holds.
	retainedFileDivisor = 16
	// reservePercent of a host's dormant services wake in the largest expected burst, on average.
	reservePercent = 7
	// descriptorsPerReserved keeps the reserve, at five descriptors a sandbox,
	// within 60% of the host's limit.
	descriptorsPerReserved = 10
	resolverPath           = "/etc/resolv.conf"
	surplusTimeout         = 20 * time.Second
)

var defaultLimits = driver.Limits{MemoryBytes: 512 << 20, CPUMillicores: 2000, MaxTasks: 512}

// Config configures a Driver.
type Config struct {
	// StateDirectory is private to the driver. Nothing in it has to survive a restart.
	StateDirectory string
	// AllowPartialIsolation lets the driver start although it has isolation gaps.
	AllowPartialIsolation bool
	EgressPolicy          egress.Policy
	// Descriptors and SocketMemory are as in egress.Config, and checkpoints use Descriptors too. Nil means no limit.
	Descriptors, SocketMemory *quota.Pool
	// ResolverPath names the DNS servers of instances. The default is /etc/resolv.conf.
	ResolverPath string
	// ArtifactReader and ImageReader are as in sandbox.Config.
	ArtifactReader driver.ArtifactReader
	ImageReader    imagefs.Reader
	Logger         *slog.Logger
}

// Driver runs instances as sandboxed processes.
type Driver struct {
	poolConfig sandbox.Config
	gaps       []driver.IsolationGap
	capacity   *capacityMonitor
	layers     *layerStore
	system     systemScanner
	retained   retainedFiles

	descriptors    *quota.Pool         // Config.Descriptors
	processMonitor *crashwatch.Monitor // nil if the kernel reports no process events

	residency           *residency.Cache
	stopResidency       context.CancelFunc
	isSamplingResidency atomic.Bool
	// suspendedTrialSlots bounds the concurrent sleep trials of suspended instances.
	suspendedTrialSlots   *semaphore.Weighted
	suspendedTrialTimeout time.Duration
	checkpointTimeout     time.Duration // see killIfUnstoppable
	overdueWorkTimeout    time.Duration
	maxPauseDuration      time.Duration // see checkPause

	// poolMutex serializes the writers of the fields below; a wake only loads them.
	poolMutex        sync.Mutex
	pool             atomic.Pointer[sandbox.Pool]
	survivalDeadline atomic.Int64 // CLOCK_BOOTTIME nanoseconds; zero if there is none
	reserveCount     int
	isClosed         bool
}

var _ driver.Driver = (*Driver)(nil)

// New starts a driver. It returns only when no instance of an earlier driver
// with the same StateDirectory is running.
func New(config Config) (*Driver, error) {
	reservePath := filepath.Join(config.StateDirectory, "reserve")
	defer allocateDiskReserve(reservePath)
	d, err := createDriver(config)
	// Another writer can take the freed blocks, so only a start that has failed deletes the reserve.
	if (errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT)) && os.Remove(reservePath) == nil {
		return createDriver(config)
	}
	return d, err
}

func createDriver(config Config) (*Driver, error) {
	ctx, stopResidency := context.WithCancel(context.Background())
	d := &Driver{capacity: newCapacityMonitor(), stopResidency: stopResidency, suspendedTrialTimeout: defaultSuspendedTrialTimeout}
	d.suspendedTrialSlots = semaphore.NewWeighted(int64(max(2, runtime.NumCPU()/4)))
	d.checkpointTimeout, d.maxPauseDuration = defaultCheckpointTimeout, defaultMaxPauseDuration
	d.overdueWorkTimeout = defaultOverdueWorkTimeout
	if err := d.initialize(config); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	d.residency = residency.New(min(d.ReadMemory().TotalBytes/residentMemoryDivisor, maxResidentBytes), func() residency.BaseLoader {
		return d.pool.Load().NewBaseLoader()
	})
	go d.residency.Run(ctx, d.capacity.hasRoomForCaches)
	return d, nil
}

func (d *Driver) initialize(config Config) error {
	if err := d.prepareStateDirectory(config); err != nil {
		return err
	}
	if !d.poolConfig.IsPrivileged {
		d.addGap("a separate user ID for each instance, and the users of an image", "the host does not run as root", "run it as root")
	}
	var err error
	if d.processMonitor, err = crashwatch.StartMonitor(); err != nil {
		d.poolConfig.Logger.Warn("the host can miss the crash of a short-lived worker, because it is not in the machine's initial namespaces", "error", err)
	}
	if d.poolConfig.Cgroups, err = cgroup.NewTree(); err != nil {
		d.addGap("memory, CPU and process limits", err.Error(), "run the host as root, or in a systemd unit with Delegate=yes")
	}
	pool, err := sandbox.NewPool(d.poolConfig)
	if errors.Is(err, egress.ErrUnsupported) {
		d.addGap("filtered outbound traffic, so instances have none", egress.ErrUnsupported.Error(), "run modprobe nft_tproxy")
		d.poolConfig.Proxy = nil
		pool, err = sandbox.NewPool(d.poolConfig)
	}
	if err != nil {
		return err
	}
	d.pool.Store(pool)
	if err := checkpoint.CheckSupport(); err != nil {
		return err
	}
	if len(d.gaps) == 0 || config.AllowPartialIsolation {
		return nil
	}
	var message strings.Builder
	for _, gap := range d.gaps {
		message.WriteString("\n  " + gap.String())
	}
	return fmt.Errorf("this host cannot isolate tenants (--allow-partial-isolation starts it anyway):%s", &message)
}

// prepareStateDirectory fills in d.poolConfig and creates the files that it names.
func (d *Driver) prepareStateDirectory(config Config) error {
	directory, err := filepath.Abs(config.StateDirectory)
	if err != nil {
		return err
	}
	d.poolConfig = sandbox.Config{
		RootDirectory:  filepath.Join(directory, "root"),
		IdentityPath:   filepath.Join(directory, "supervisor"),
		IsPrivileged:   sandbox.IsPrivileged(),
		DefaultLimits:  cgroup.Limits(defaultLimits),
		SurplusTimeout: surplusTimeout,
		ArtifactReader: config.ArtifactReader,
		ImageReader:    config.ImageReader,
		CanGrowReserve: d.capacity.hasRoomForReserve,
		Logger:         cmp.Or(config.Logger, slog.Default()),
	}
	var limit unix.Rlimit
	err = errors.Join(os.MkdirAll(directory, 0o700), unix.Getrlimit(unix.RLIMIT_NOFILE, &limit), sandbox.WaitForPredecessor(d.poolConfig.IdentityPath))
	if err != nil {
		return err
	}
	d.poolConfig.DescriptorLimit = int(limit.Cur)
	if d.layers, err = newLayerStore(directory); err != nil {
		return err
	}
	d.retained = retainedFiles{directory: filepath.Join(d.layers.diskDirectory, "replaced"), files: map[systemFileVersion]*retainedFile{}}
	d.retained.maxCount = d.poolConfig.DescriptorLimit / retainedFileDivisor
	d.descriptors = cmp.Or(config.Descriptors, quota.NewPool(quota.Unlimited))
	d.poolConfig.Proxy, err = egress.NewProxy(egress.Config{
		Policy:              config.EgressPolicy,
		SocketMemory:        cmp.Or(config.SocketMemory, quota.NewPool(quota.Unlimited)),
		Descriptors:         d.descriptors,
		SandboxResolverPath: filepath.Join(d.poolConfig.RootDirectory, rootfs.ResolverPath),
		ResolverPath:        cmp.Or(config.ResolverPath, resolverPath),
		MaxConnections:      d.poolConfig.DescriptorLimit / 16,
	})
	if err != nil {
		return err
	}
	files := map[string][]byte{rootfs.ResolverPath: d.poolConfig.Proxy.FormatResolverFile(), javaAgentPath: javaAgent}
	files[sandbox.ReplacedFilesDirectory+"/.empty"] = nil
	addNodeFiles(files)
	if err := sandbox.BuildRoot(&d.poolConfig, files); err != nil {
		return err
	}
	resolved, err := filepath.EvalSymlinks(directory)
	for _, path := range d.poolConfig.BindPaths {
		if strings.HasPrefix(resolved, path+"/") {
			d.addGap("a hidden data directory", resolved+" is under "+path+", which instances can see", "move it, for example to /var/lib/cirrus")
		}
	}
	return err
}

func (d *Driver) addGap(guarantee, cause, remedy string) {
	d.gaps = append(d.gaps, driver.IsolationGap{Guarantee: guarantee, Cause: cause, Remedy: remedy})
}

// CompatibilityClass implements driver.Driver.
func (d *Driver) CompatibilityClass() string { return GetCompatibilityClass() }

// CanRunImages implements driver.Driver.
func (d *Driver) CanRunImages() bool { return d.pool.Load().CanRunImages() }

// GetCompatibilityClass returns the class of every Driver of this build on this machine.
func GetCompatibilityClass() string {
	class := fmt.Sprintf("%s-s%d", image.LocalClass(), sandboxVersion)
	if !sandbox.IsPrivileged() { // An image has other users there.
		class += "-unprivileged"
	}
	return class
}

// ListIsolationGaps implements driver.Driver.
func (d *Driver) ListIsolationGaps() []driver.IsolationGap { return slices.Clone(d.gaps) }

// SetCluster tells the egress policy the addresses of the cluster's nodes.
func (d *Driver) SetCluster(cluster *egress.Cluster) {
	if d.poolConfig.Proxy != nil {
		d.poolConfig.Proxy.SetCluster(cluster)
	}
}

// ReadMemory implements driver.Driver.
func (d *Driver) ReadMemory() driver.Memory { return d.capacity.readMemory() }

// SetDormantServiceCount implements driver.Driver.
func (d *Driver) SetDormantServiceCount(count int) {
	const minimumReserve, deviationCount = 2, 3
	// One host's share of a burst has a Poisson distribution, so half of the bursts exceed the mean.
	meanBurstSize := count * reservePercent / 100
	burstSize := meanBurstSize + int(deviationCount*math.Sqrt(float64(meanBurstSize)))
	d.poolMutex.Lock()
	defer d.poolMutex.Unlock()
	d.reserveCount = min(count, minimumReserve+burstSize, d.poolConfig.DescriptorLimit/descriptorsPerReserved)
	d.pool.Load().SetReserve(d.reserveCount)
}

// Close implements driver.Driver.
func (d *Driver) Close() (err error) {
	d.poolMutex.Lock()
	defer d.poolMutex.Unlock()
	d.isClosed = true
	d.stopResidency()
	if pool := d.pool.Load(); pool != nil {
		pool.Close()
	}
	d.processMonitor.Close()
	if d.poolConfig.Cgroups != nil {
		err = d.poolConfig.Cgroups.Close()
	}
	if d.layers != nil {
		err = errors.Join(err, d.layers.removeAll())
	}
	return err
}

func applyDefaultLimits(limits driver.Limits) cgroup.Limits {
	return cgroup.Limits{
		MemoryBytes:   cmp.Or(limits.MemoryBytes, defaultLimits.MemoryBytes),
		CPUMillicores: cmp.Or(limits.CPUMillicores, defaultLimits.CPUMillicores),
		MaxTasks:      cmp.Or(limits.MaxTasks, defaultLimits.MaxTasks),
	}
}
