// Package fault checks the five promises on real processes while machines
// fail. Durations are logged as "figure:" lines. Only those that the guarantees state are asserted.
package fault

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/test/fault/testbed"
	"cirrus.example/cirrus/test/harness"
)

const (
	// loadPeriod is how long the load runs before a fault and after its repair.
	loadPeriod = 4 * time.Second
	// fencingPeriod is longer than it takes to fence a silent host.
	fencingPeriod = 12 * time.Second
	// survivalPeriod is longer than it takes to declare a silent host dead.
	survivalPeriod = 42 * time.Second
)

var isFullSize = flag.Bool("full", false, "run each scenario at its full size")

func TestMain(m *testing.M) { testbed.Main(m) }

func selectSize[T any](short, full T) T {
	if *isFullSize {
		return full
	}
	return short
}

// loadWorkload returns the common workload with further groups.
func loadWorkload(t *testing.T, groups ...workload.Group) *workload.Workload {
	description, err := workload.Load("testdata/workload.json")
	require.NoError(t, err)
	description.Groups = append(description.Groups, groups...)
	return description
}

func newGroup(name string, count int, maxConcurrency, idleTimeout string) workload.Group {
	settings := map[string]string{"max-concurrency": maxConcurrency, "idle-timeout": idleTimeout}
	return workload.Group{Name: name, Count: count, Images: count, AlternatesStartModes: true, Settings: settings}
}

// loadSpreadWorkload adds a saturated service with enough instances to need hosts beyond its replicas.
func loadSpreadWorkload(t *testing.T) *workload.Workload {
	group := newGroup("spread", 1, "64", "1s")
	group.Settings["instance-concurrency"] = "1"
	streams := newPoissonTraffic(workload.KindEvents, group.Name, 25)
	streams.MessageCount = workload.Distribution{Median: 10, Sigma: 1, Max: 200}
	streams.MessageIntervalMillis = workload.Distribution{Median: 200, Max: 200}
	description := loadWorkload(t, group)
	description.Traffic = append(description.Traffic, streams, newPoissonTraffic(workload.KindDeploy, group.Name, 0.05))
	return description
}

// newHeldStreams returns event streams that outlast any test.
func newHeldStreams(group workload.Group, streamsPerService int, intervalMillis float64) workload.Traffic {
	traffic := testbed.NewBurst("held-"+group.Name, workload.KindEvents, group, streamsPerService)
	traffic.MessageCount = workload.Distribution{Median: 1e4, Max: 1e4}
	traffic.MessageIntervalMillis = workload.Distribution{Median: intervalMillis, Max: intervalMillis}
	return traffic
}

func newPoissonTraffic(kind workload.Kind, group string, rate float64) workload.Traffic {
	return workload.Traffic{Name: "extra-" + group, Kind: kind, Group: group, Arrival: workload.Arrival{Type: "poisson", Rate: rate}, NewConnectionFraction: 1}
}

// startCluster returns a cluster that has been under load for loadPeriod.
func startCluster(t *testing.T, options testbed.Options) *testbed.Cluster {
	if options.Workload == nil {
		options.Workload = loadWorkload(t)
	}
	cluster := testbed.Start(t, options)
	time.Sleep(loadPeriod)
	return cluster
}

// repairFaults returns when the cluster has been ready and under load for loadPeriod.
func repairFaults(cluster *testbed.Cluster, faults ...*testbed.Fault) {
	for _, fault := range faults {
		fault.Repair()
	}
	cluster.WaitForRecovery()
	time.Sleep(loadPeriod)
}

func selectRecords(records []*history.Record, matches func(*history.Record) bool) []*history.Record {
	return slices.DeleteFunc(slices.Clone(records), func(record *history.Record) bool { return !matches(record) })
}

// selectPeriod returns the operations that lie wholly between start and end.
func selectPeriod(records []*history.Record, start, end time.Time) []*history.Record {
	return selectRecords(records, func(r *history.Record) bool { return r.StartTime >= start.UnixNano() && r.EndTime <= end.UnixNano() })
}

func isAcknowledgedDeploy(record *history.Record) bool {
	return record.Kind == workload.KindDeploy && !record.HasFailed()
}

// hasUnscheduledFailure excludes the clients whose timeout is shorter than their app's delay or a wake.
func hasUnscheduledFailure(record *history.Record) bool {
	return record.HasFailed() && record.Outcome != history.DeadlineExceeded
}

// requireRepeatedWakes requires that one revision woke twice, so it also slept.
func requireRepeatedWakes(t *testing.T, records []*history.Record) {
	t.Helper()
	instances, revisions := map[string]bool{}, map[string]bool{}
	for _, record := range records {
		if record.Traffic == "wakes" && record.IsWake {
			instances[record.Instance], revisions[record.Service+record.Revision] = true, true
		}
	}
	require.Greater(t, len(instances), len(revisions))
	t.Logf("figure: %d wakes of dormant services", len(instances))
}

// requireLiveStreams requires that the held streams that were not cut still carried messages in the second half of fault.
func requireLiveStreams(t *testing.T, records []*history.Record, fault *testbed.Fault) {
	t.Helper()
	streams := selectRecords(records, func(r *history.Record) bool { return strings.HasPrefix(r.Traffic, "held-") })
	survivors := slices.DeleteFunc(slices.Clone(streams), (*history.Record).HasFailed)
	require.NotEmpty(t, survivors)
	for _, stream := range survivors {
		require.Greater(t, stream.OpenUntilTime, fault.Start.Add(fault.End.Sub(fault.Start)/2).UnixNano(), "stream %s stalled", stream.ID)
	}
	t.Logf("figure: %d of %d held streams continued", len(survivors), len(streams))
}

func waitForNodeState(t *testing.T, cluster *testbed.Cluster, machine *testbed.Machine, state string) {
	t.Helper()
	harness.WaitUntil(t, machine.Name+" is "+state, func() bool {
		response, _ := cluster.API.ListNodes(t.Context(), &cirrusv1.ListNodesRequest{})
		return slices.ContainsFunc(response.GetNodes(), func(node *cirrusv1.Node) bool { return node.GetName() == machine.Name && node.GetState() == state })
	})
}

func waitForLeaseCount(t *testing.T, cluster *testbed.Cluster, service string, expectedCount int) {
	t.Helper()
	harness.WaitUntil(t, service+" has the expected number of leases", func() bool {
		status, err := cluster.API.GetService(t.Context(), &cirrusv1.GetServiceRequest{Service: service})
		return err == nil && len(status.GetUnreachableHosts()) == 0 && int(status.GetService().GetLeaseCount()) == expectedCount
	})
}

// injector is a method of testbed.Cluster that fails machines.
type injector func(*testbed.Cluster, ...*testbed.Machine) *testbed.Fault

func dropOutput(cluster *testbed.Cluster, machines ...*testbed.Machine) *testbed.Fault {
	return cluster.PartitionOneWay(machines, testbed.Exclude(cluster.Machines, machines...))
}

func dropInput(cluster *testbed.Cluster, machines ...*testbed.Machine) *testbed.Fault {
	return cluster.PartitionOneWay(testbed.Exclude(cluster.Machines, machines...), machines)
}
