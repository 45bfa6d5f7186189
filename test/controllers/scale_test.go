package controllers_test

import (
	"flag"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/controllertest"
	"cirrus.example/cirrus/internal/controller/quorum"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/test/harness"
)

var (
	hostCount    = flag.Int("hosts", 200, "number of simulated hosts in BenchmarkControlPlane")
	serviceCount = flag.Int("services", 20_000, "number of services in BenchmarkControlPlane")
	deployRate   = flag.Int("deploy-rate", 1000, "deploys per second in the open-loop phase of BenchmarkControlPlane")
)

const (
	openLoopSeconds = 15
	fillConcurrency = 256
	replicaCount    = 3
	// maxDeployedCount bounds the services that are created through the API. The others are written to the store.
	maxDeployedCount = 20_000
)

// scaleRun has three controller processes and simulated hosts, on which every snapshot exists.
type scaleRun struct {
	*testing.B
	site    *installation
	hosts   []*controllertest.Host
	clients []*client.Client
	digest  string
}

// Run it with -benchtime 1x.
func BenchmarkControlPlane(b *testing.B) {
	slog.SetLogLoggerLevel(slog.LevelError)
	r := &scaleRun{B: b, site: installCluster(b, strconv.Itoa(10**hostCount)), hosts: make([]*controllertest.Host, *hostCount)}
	deployedCount := min(*serviceCount, maxDeployedCount)
	r.preloadServices(*serviceCount - deployedCount)
	r.site.joinNode(pki.RoleController, "controller-1")
	r.site.joinNode(pki.RoleController, "controller-2")
	for _, url := range r.site.listAPIURLs() {
		r.clients = append(r.clients, r.site.newClient(url))
	}
	r.runParallel(*hostCount, -1, func(index int) error {
		r.hosts[index] = controllertest.StartHost(b, r.site.provisionHost(fmt.Sprint("host-", index)), controllertest.Hooks{OnShard: r.releaseHolders})
		return r.hosts[index].WaitUntilReady(b.Context())
	})
	r.waitForPlacement()
	b.ReportMetric(r.readControllerCPU().Seconds(), "first-start-controller-cpu-s")
	var err error
	r.digest, err = r.clients[0].UploadDirectory(b.Context(), "", b.TempDir(), nil)
	require.NoError(b, err)

	startTime, startCPU := time.Now(), r.readControllerCPU()
	r.runParallel(deployedCount, fillConcurrency, func(index int) error {
		_, err := r.deployService(*serviceCount - 1 - index)
		return err
	})
	b.ReportMetric(float64(deployedCount)/time.Since(startTime).Seconds(), "saturated-deploys/s")
	b.ReportMetric((r.readControllerCPU()-startCPU).Seconds()*1000/float64(deployedCount), "controller-cpu-ms/deploy")
	r.measureOpenLoop()
	r.measureSearch()
	r.measureListing()
	r.measureRestart()
}

// preloadServices writes count services to the store of the only controller.
func (r *scaleRun) preloadServices(count int) {
	controller := r.site.controllers[0]
	controller.stopProcess(syscall.SIGTERM)
	server, err := quorum.StartStandalone(r.Context(), controller.dataDir, controller.name)
	require.NoError(r, err)
	records, err := store.Open(r.Context(), server.Client, server.IsLeader)
	require.NoError(r, err)
	storetest.WriteBatches(r, records, count, storetest.PutService)
	records.Close()
	server.Close()
	controller.startProcess()
	controller.waitUntilReady()
}

// releaseHolders does what a real home does once its former replicas report no leases.
func (r *scaleRun) releaseHolders(host *controllertest.Host, shard *clusterv1.ShardRecord) {
	if shard.Home == host.Config.Name && len(shard.Holders) > 0 {
		incarnation := host.Follower.GetNode(shard.Home).GetIncarnation()
		change := &clusterv1.HolderChange{Shard: shard.Index, ExpectedStoreRevision: shard.StoreRevision, Incarnation: incarnation, Remove: shard.Holders}
		go func() {
			_ = host.Client.UpdateHolders(r.Context(), &clusterv1.UpdateHoldersRequest{Changes: []*clusterv1.HolderChange{change}})
		}()
	}
}

func (r *scaleRun) runParallel(count, limit int, run func(index int) error) {
	var group errgroup.Group
	group.SetLimit(limit)
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	require.NoError(r, group.Wait())
}

// readControllerCPU sums the user and system time of all controllers.
func (r *scaleRun) readControllerCPU() (total time.Duration) {
	for _, controller := range r.site.controllers {
		for _, field := range strings.Fields(readFile(r, fmt.Sprintf("/proc/%d/stat", controller.process.Pid)))[13:15] {
			ticks, _ := strconv.Atoi(field)
			total += time.Duration(ticks) * 10 * time.Millisecond
		}
	}
	return total
}

// waitForPlacement returns when the store has had no write for two seconds.
func (r *scaleRun) waitForPlacement() {
	for revision := int64(0); revision != r.hosts[0].Follower.GetRevision(); {
		revision = r.hosts[0].Follower.GetRevision()
		time.Sleep(2 * time.Second)
		harness.WaitUntil(r, "a controller answers", func() bool { return r.hosts[0].Follower.Sync(r.Context()) == nil })
	}
}

// deployService returns the time of the progress event that precedes the commit.
func (r *scaleRun) deployService(index int) (commitTime time.Time, err error) {
	var lastEventTime time.Time
	request := &cirrusv1.DeployRequest{Service: fmt.Sprint("service-", index%*serviceCount), ArtifactDigest: r.digest, Command: []string{"./app"}}
	_, err = r.clients[index%len(r.clients)].DeployRevision(r.Context(), request, func(string) { commitTime, lastEventTime = lastEventTime, time.Now() })
	return commitTime, err
}

func (r *scaleRun) reportPercentiles(name string, latencies []time.Duration) {
	slices.Sort(latencies)
	r.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, name+"-p50-ms")
	r.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, name+"-p99-ms")
}

func (r *scaleRun) measureOpenLoop() {
	count, startTime := openLoopSeconds**deployRate, time.Now()
	fromSchedule, fromCommit := make([]time.Duration, count), make([]time.Duration, count)
	r.runParallel(count, *deployRate, func(index int) error {
		scheduledTime := startTime.Add(time.Duration(index) * time.Second / time.Duration(*deployRate))
		time.Sleep(time.Until(scheduledTime))
		commitTime, err := r.deployService(index)
		fromSchedule[index], fromCommit[index] = time.Since(scheduledTime), time.Since(commitTime)
		return err
	})
	r.reportPercentiles("deploy", fromSchedule)
	r.reportPercentiles("commit-to-ack", fromCommit)
	peakMemory := regexp.MustCompile(`VmHWM:\s+(\d+)`).FindStringSubmatch(readFile(r, fmt.Sprintf("/proc/%d/status", r.site.controllers[0].process.Pid)))
	kibibytes, _ := strconv.ParseFloat(peakMemory[1], 64)
	r.ReportMetric(kibibytes/1024, "controller-peak-MiB")
}

func (r *scaleRun) measureSearch() {
	latencies := make([]time.Duration, 100)
	for index := range latencies {
		startTime := time.Now()
		page, err := r.clients[0].ListServices(r.Context(), &cirrusv1.ListServicesRequest{Query: strconv.Itoa(index)})
		require.NoError(r, err)
		require.NotEmpty(r, page.Services)
		latencies[index] = time.Since(startTime)
	}
	r.reportPercentiles("search", latencies)
}

// measureListing times cirrus services, which lists every service with its state.
func (r *scaleRun) measureListing() {
	startTime := time.Now()
	table, err := harness.CaptureOutput(r.site.newCommand("services"))
	require.NoError(r, err)
	require.Equal(r, 1+*serviceCount, strings.Count(table, "\n"))
	r.ReportMetric(time.Since(startTime).Seconds(), "list-all-s")
}

// measureRestart times the start of every process until every host has a lease and all its records.
func (r *scaleRun) measureRestart() {
	for _, controller := range r.site.controllers {
		controller.stopProcess(syscall.SIGKILL)
	}
	var stops sync.WaitGroup
	for _, host := range r.hosts {
		stops.Go(host.Stop)
	}
	stops.Wait()
	startTime := time.Now()
	for _, controller := range r.site.controllers {
		controller.startProcess()
	}
	for index, host := range r.hosts {
		r.hosts[index] = controllertest.StartHost(r, host.Config, controllertest.Hooks{OnShard: r.releaseHolders})
	}
	r.site.controllers[0].waitUntilReady()
	r.ReportMetric(time.Since(startTime).Seconds(), "controller-restart-s")
	r.runParallel(len(r.hosts), -1, func(index int) error { return r.hosts[index].WaitUntilReady(r.Context()) })
	harness.WaitUntil(r, "every shard has an active home", func() bool {
		listing, err := r.clients[0].ListNodes(r.Context(), &cirrusv1.ListNodesRequest{})
		return err == nil && listing.UnavailableShardCount == 0
	})
	r.ReportMetric(time.Since(startTime).Seconds(), "cluster-restart-s")
	r.ReportMetric(r.readControllerCPU().Seconds(), "restart-controller-cpu-s")
	recordCount := 0
	for _, host := range r.hosts {
		recordCount += host.CountServices()
	}
	require.GreaterOrEqual(r, recordCount, replicaCount**serviceCount)
}
