package testbed

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/load"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/internal/model/imagefs/imagefstest"
	"cirrus.example/cirrus/internal/model/imagesource/imagesourcetest"
	"cirrus.example/cirrus/test/fault/observe"
	"cirrus.example/cirrus/test/fault/promise"
	"cirrus.example/cirrus/test/harness"
)

const (
	// maxProbedCap is the largest cap that the final probe fills.
	maxProbedCap     = 8
	probeDelayMillis = 500
)

func (c *Cluster) deployServices() {
	for _, group := range c.options.Workload.Groups {
		// A group with a variable of its own is not observed.
		group.Settings["env"] = cmp.Or(group.Settings["env"], c.getMarker())
	}
	digest, err := c.API.UploadDirectory(c.t.Context(), "", harness.BuildTestApp(c.t), nil)
	require.NoError(c.t, err)
	c.deployer = &load.Deployer{API: c.API, ArtifactDigest: digest}
	if slices.ContainsFunc(c.options.Workload.Groups, func(group workload.Group) bool { return group.UsesOCIImage }) {
		c.deployer.BaseImage = c.publishBase()
	}
	if c.broker != nil {
		c.deployer.BrokerAddress = c.broker.Address
	}
	require.NoError(c.t, c.deployer.DeployAll(c.t.Context(), c.options.Workload.Groups))
}

// publishBase returns the path of an image with the test app.
func (c *Cluster) publishBase() string {
	executable, err := os.ReadFile(harness.BuildProgram(c.t, "bench/testapp"))
	require.NoError(c.t, err)
	layer := imagefstest.EncodeLayer(c.t, imagefstest.Member{Name: "testapp", Content: string(executable)})
	path := imagesourcetest.WriteArchive(c.t, imagesourcetest.NewImage(c.t, v1.Config{User: "65532"}, layer))
	_, err = c.API.AddBase(c.t.Context(), "testapp", path, nil)
	require.NoError(c.t, err)
	return path
}

func (c *Cluster) startGenerator(ctx context.Context, duration time.Duration, routers []*Machine, traffic []workload.Traffic) (wait func() []*history.Record) {
	schedule := *c.options.Workload
	schedule.Traffic, schedule.Duration.Duration = traffic, duration
	generator := &load.Generator{Workload: &schedule, Routers: listRouterAddresses(routers), Domain: c.layout.Describe().Domain, Deployer: c.deployer}
	for _, router := range routers {
		generator.TLSAddresses = append(generator.TLSAddresses, router.TLSAddress)
		generator.ProxyAddresses = append(generator.ProxyAddresses, router.getProxyAddress())
	}
	time.Sleep(time.Until(c.lastLoadStart.Add(time.Millisecond))) // Operation IDs contain the start's millisecond.
	start, result := time.Now(), make(chan []*history.Record, 1)
	c.lastLoadStart = start
	go func() { result <- generator.Run(ctx, start) }()
	return sync.OnceValue(func() []*history.Record {
		records := <-result
		c.records = append(c.records, records...)
		return records
	})
}

// StartTraffic sends traffic through routers until stop, which must precede Finish.
func (c *Cluster) StartTraffic(routers []*Machine, traffic ...workload.Traffic) (stop func() []*history.Record) {
	ctx, cancel := context.WithCancel(c.t.Context())
	wait := c.startGenerator(ctx, 24*time.Hour, routers, traffic)
	return func() []*history.Record {
		cancel()
		return wait()
	}
}

// RunBurst runs requests or deploys that all arrive at offset zero, and returns when they have ended.
func (c *Cluster) RunBurst(traffic ...workload.Traffic) []*history.Record {
	return c.startGenerator(c.t.Context(), time.Millisecond, c.Routers, traffic)()
}

// NewBurst returns traffic that sends operationsPerService operations to each service of group at once.
func NewBurst(name string, kind workload.Kind, group workload.Group, operationsPerService int) workload.Traffic {
	return workload.Traffic{
		Name: name, Kind: kind, Group: group.Name,
		Arrival:    workload.Arrival{Type: "burst", Count: group.Count * operationsPerService},
		Popularity: workload.Popularity{Type: "sequential"},
	}
}

// probeServices requests every service, up to its whole cap if that is small. It
// repeats until all requests succeed, or no fault can explain a failure any more.
func (c *Cluster) probeServices() {
	var probes []workload.Traffic
	for _, group := range c.options.Workload.Groups {
		requestCount, err := strconv.Atoi(group.Settings["max-concurrency"])
		if err != nil || requestCount > maxProbedCap {
			requestCount = len(c.Routers)
		}
		probe := NewBurst("final-probe", workload.KindRequest, group, requestCount)
		probe.AppDelayMillis = workload.Distribution{Median: probeDelayMillis, Max: probeDelayMillis}
		probes = append(probes, probe)
	}
	for deadline, isLast := time.Now().Add(promise.RecoveryTime), false; !isLast; {
		isLast = time.Now().After(deadline)
		if !slices.ContainsFunc(c.RunBurst(probes...), (*history.Record).HasFailed) {
			return
		}
	}
}

// countLeases returns the services that have leases, and how many.
func (c *Cluster) countLeases() map[string]int {
	counts := map[string]int{}
	for _, group := range c.options.Workload.Groups {
		for index := range group.Count {
			response, err := c.API.ListLeases(c.t.Context(), &cirrusv1.ListLeasesRequest{Service: group.FormatService(index)})
			require.NoError(c.t, err)
			if response.GetTotalCount() > 0 {
				counts[group.FormatService(index)] = int(response.GetTotalCount())
			}
		}
	}
	return counts
}

// pollUntil returns when condition holds or deadline has passed, which the checker then reports.
func pollUntil(deadline time.Time, condition func() bool) {
	for time.Now().Before(deadline) && !condition() {
		time.Sleep(time.Second)
	}
}

// Finish ends the load, probes every service, waits until no instance or lease is left
// or one is overdue, and checks the whole run. Every fault must have been repaired.
func (c *Cluster) Finish() *promise.Report {
	c.WaitForRecovery()
	c.stopLoad()
	c.probeServices()
	var maxIdleTimeout time.Duration
	for _, group := range c.options.Workload.Groups {
		idleTimeout, err := time.ParseDuration(group.Settings["idle-timeout"])
		require.NoError(c.t, err)
		maxIdleTimeout = max(maxIdleTimeout, idleTimeout)
	}
	deadline := time.Now().Add(maxIdleTimeout + promise.ReleaseTimeout)
	// The first wait precedes deleteSuspendableServices, which would hide the processes and leases of those services.
	pollUntil(deadline, func() bool { return len(c.SampleInstances())+len(c.countLeases()) == 0 })
	c.SampleInstances()
	evidence := promise.Evidence{Groups: c.options.Workload.Groups, Records: c.records, Changes: c.Changes, RemainingLeases: c.countLeases()}
	// A remaining lease is a violation, so no run that passes gets this time. The stops below can show further ones.
	if len(evidence.RemainingLeases) > 0 {
		deadline = time.Now().Add(promise.ReleaseTimeout)
	}
	c.deleteSuspendableServices()
	pollUntil(deadline, func() bool { return len(c.SampleInstances())+len(c.listResources()) == 0 })
	c.SampleInstances()

	evidence.CloningEndTimes = c.cloningEndTimes
	evidence.Sessions, evidence.RemainingResources = c.ListSessions(), c.listResources()
	for _, fault := range c.faults {
		require.False(c.t, fault.End.IsZero(), "%s has not been repaired", fault.Description)
		evidence.Faults = append(evidence.Faults, *fault)
	}
	var err error
	evidence.Observations, err = observe.ReadLog(c.getObservationPath())
	require.NoError(c.t, err)
	require.NoError(c.t, history.WriteFile(filepath.Join(c.directory, "history.zst"), c.records))
	report, err := promise.Check(evidence)
	require.NoError(c.t, err)
	c.t.Logf("\n%s", report)
	return report
}

// RequirePromises calls Finish, requires that no promise was violated, and returns the history.
func (c *Cluster) RequirePromises() []*history.Record {
	c.t.Helper()
	report := c.Finish()
	require.Empty(c.t, report.ViolationCounts)
	for _, name := range []string{promise.CountDeliveries, promise.CountRequestsAfterDeploy, promise.CountServicesAtCap, promise.CountProcesses} {
		require.Positive(c.t, report.Counts[name], name)
	}
	if c.broker != nil {
		require.Positive(c.t, report.Counts[promise.CountResumes], promise.CountResumes)
		require.Positive(c.t, report.Counts[promise.CountOtherResumes], promise.CountOtherResumes)
		require.Positive(c.t, report.Counts[promise.CountJobs], promise.CountJobs)
	}
	for _, traffic := range c.options.Workload.Traffic {
		if traffic.Protocol != workload.ProtocolHTTP1 || traffic.Endpoint != workload.EndpointPlain {
			isCompleted := func(r *history.Record) bool {
				return r.Protocol == traffic.Protocol && r.Endpoint == traffic.Endpoint && r.Outcome == history.Complete
			}
			require.True(c.t, slices.ContainsFunc(c.records, isCompleted), "no operation with protocol %q and endpoint %q completed", traffic.Protocol, traffic.Endpoint)
		}
	}
	return c.records
}
