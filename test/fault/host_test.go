package fault

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/test/fault/observe"
	"cirrus.example/cirrus/test/fault/promise"
	"cirrus.example/cirrus/test/fault/testbed"
	"cirrus.example/cirrus/test/harness"
)

// slowAnswerTime separates the requests that a failover delayed in the logged figures.
const slowAnswerTime = 500 * time.Millisecond

func TestHomeGoesSilent(t *testing.T) {
	t.Parallel()
	for name, pausedRouterCount := range map[string]int{"all-routers-answer": 0, "one-router-paused": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			description := loadWorkload(t, newGroup("cap1", 6, "1", "1s"), newGroup("cap3", 6, "3", "1s"), newGroup("cap4", 6, "4", "1s"))
			cluster := startCluster(t, testbed.Options{Workload: description, IsLong: true})
			home, workingRouters := cluster.FindHome("cap4-0"), cluster.Routers[pausedRouterCount:]
			requestsByService := map[string][]*history.Record{}
			for _, group := range description.Groups {
				for index := range group.Count {
					if service := group.FormatService(index); cluster.FindHome(service) == home {
						requestsByService[service] = nil
					}
				}
			}
			probes := []workload.Traffic{newPoissonTraffic(workload.KindRequest, "cap1", 30), newPoissonTraffic(workload.KindRequest, "cap3", 30), newPoissonTraffic(workload.KindRequest, "cap4", 60)}
			time.Sleep(fencingPeriod) // A router that started moments ago cannot report what it has open.
			// The checker would take even a pause of no router for a second fault.
			var pauses []*testbed.Fault
			for _, router := range cluster.Routers[:pausedRouterCount] {
				pauses = append(pauses, cluster.Pause(router))
			}
			outage := cluster.PowerOff(home)
			stopProbes := cluster.StartTraffic(workingRouters, probes...)
			waitForNodeState(t, cluster, home, "dead")
			time.Sleep(loadPeriod)
			repairFaults(cluster, slices.Insert(pauses, 0, outage)...)
			stopProbes()

			records := cluster.RequirePromises()
			requireLiveStreams(t, records, outage)
			for _, record := range selectResultsInPeriod(records, outage.Start, outage.End) {
				requests, hasThisHome := requestsByService[record.Service]
				if hasThisHome && slices.ContainsFunc(workingRouters, func(router *testbed.Machine) bool { return router.Address == record.Router }) {
					requestsByService[record.Service] = append(requests, record)
				}
			}
			for _, service := range slices.Sorted(maps.Keys(requestsByService)) {
				requireFailover(t, service, requestsByService[service], outage.Start)
			}
		})
	}
}

// selectResultsInPeriod is selectPeriod, but includes a stream that outlasts end if its response head does not.
func selectResultsInPeriod(records []*history.Record, start, end time.Time) []*history.Record {
	return selectRecords(records, func(r *history.Record) bool {
		return r.StartTime >= start.UnixNano() && cmp.Or(r.FirstByteTime, r.EndTime) <= end.UnixNano()
	})
}

// requireFailover requires that an app answered one of requests, and logs how soon.
func requireFailover(t *testing.T, service string, requests []*history.Record, faultStart time.Time) {
	t.Helper()
	var startTimes, answerTimes []int64
	exceptionCounts := map[string]int{}
	for _, request := range requests {
		startTimes = append(startTimes, request.StartTime)
		if request.ErrorCode != "" {
			exceptionCounts[request.ErrorCode]++
		} else if request.FirstByteTime != 0 {
			answerTime := request.FirstByteTime - int64(request.AppDelay)
			if answerTimes = append(answerTimes, answerTime); time.Duration(answerTime-request.StartTime) > slowAnswerTime {
				exceptionCounts["slow"]++
			}
		}
	}
	require.NotEmpty(t, answerTimes, "%s did not answer while its home was silent", service)
	t.Logf("figure: %s: first request after %s, first answer after %s; %d requests, of which %v", service,
		time.Unix(0, slices.Min(startTimes)).Sub(faultStart).Round(time.Millisecond), time.Unix(0, slices.Min(answerTimes)).Sub(faultStart).Round(time.Millisecond), len(requests), exceptionCounts)
}

func TestHostReachesOnlyRouters(t *testing.T) {
	t.Parallel()
	full, reaped := newGroup("full", 1, "4", "1s"), newGroup("reaped", 10, "4", "12s")
	cluster := startCluster(t, testbed.Options{Workload: loadWorkload(t, full, reaped), IsLong: true})
	stopStreams := cluster.StartTraffic(cluster.Routers, newHeldStreams(full, 4, 100))
	waitForLeaseCount(t, cluster, "full-0", 4)
	home := cluster.FindLeaseHost("full-0")
	stopExcess := cluster.StartTraffic(cluster.Routers, newPoissonTraffic(workload.KindRequest, full.Name, 10))
	wakes := cluster.RunBurst(testbed.NewBurst("wake-once", workload.KindRequest, reaped, 1))
	require.NotEmpty(t, selectRecords(wakes, func(r *history.Record) bool { return strings.HasPrefix(r.Instance, home.Name) }))

	partition := partitionFromAllButRouters(cluster, home)
	time.Sleep(selectSize(survivalPeriod, 2*time.Minute))
	harness.WaitUntil(t, "the idle instances have exited", func() bool {
		return !slices.ContainsFunc(cluster.SampleInstances(), func(process observe.Process) bool { return strings.HasPrefix(process.AppVersion, reaped.Name) })
	})
	repairFaults(cluster, partition)
	excess, streams := stopExcess(), stopStreams()

	records := cluster.RequirePromises()
	requireLiveStreams(t, records, partition)
	require.Empty(t, selectRecords(streams, (*history.Record).HasFailed))
	require.Empty(t, selectRecords(excess, func(r *history.Record) bool { return r.Delivery != "none" }))
	deploys := selectRecords(selectPeriod(records, partition.Start, partition.End), isAcknowledgedDeploy)
	require.NotEmpty(t, deploys)
	t.Logf("figure: %d requests above the cap refused; %d deploys acknowledged, the first after %s", len(excess), len(deploys), time.Unix(0, deploys[0].EndTime).Sub(partition.Start))
}

func TestCapOneAcrossRolloutsAndFailover(t *testing.T) {
	testbed.SkipWithoutClusterCPUs(t)
	t.Parallel()
	for name, inject := range map[string]injector{"pause": (*testbed.Cluster).Pause, "drop-output": dropOutput} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, newCapOneOptions(t))
			records, fault := failHomeOfCapOne(t, cluster, inject, "dead")
			cluster.RequirePromises()
			require.NotEmpty(t, selectRecords(records, isAcknowledgedDeploy))
			requireFailover(t, "exclusive-0", selectResultsInPeriod(records, fault.Start, fault.End), fault.Start)
		})
	}
}

func newCapOneGroup() workload.Group { return newGroup("exclusive", 1, "1", "1s") }

func newCapOneOptions(t *testing.T) testbed.Options {
	return testbed.Options{RouterCount: 6, Workload: loadWorkload(t, newCapOneGroup()), IsLong: true}
}

// failHomeOfCapOne fails a host on which a stream holds the only slot. The app goes
// on running the stream while the host is paused, so an early release would overlap with it.
func failHomeOfCapOne(t *testing.T, cluster *testbed.Cluster, inject injector, finalState string) ([]*history.Record, *testbed.Fault) {
	group := newCapOneGroup()
	stopStream := cluster.StartTraffic(cluster.Routers, newHeldStreams(group, 1, 50))
	waitForLeaseCount(t, cluster, "exclusive-0", 1)
	requests := newPoissonTraffic(workload.KindRequest, group.Name, 50)
	requests.AppDelayMillis = workload.Distribution{Median: 20, Sigma: 1, Max: 500}
	stopTraffic := cluster.StartTraffic(cluster.Routers, requests, newPoissonTraffic(workload.KindDeploy, group.Name, 0.5))
	time.Sleep(fencingPeriod) // so that the routers can report what they have open

	home := cluster.FindLeaseHost("exclusive-0")
	describeProcesses := home.WatchProcesses()
	fault := inject(cluster, home)
	waitForNodeState(t, cluster, home, finalState)
	time.Sleep(loadPeriod)
	if finalState == "dead" { // The host is also the pager of its instances, and cannot serve them while it is paused.
		require.EventuallyWithT(t, func(t *assert.CollectT) { assert.Empty(t, describeProcesses()) }, max(time.Second, time.Until(fault.Start.Add(promise.ReleaseTimeout))), time.Second)
	}
	repairFaults(cluster, fault)
	stopStream()
	return stopTraffic(), fault
}

// Homes and replicas move, but nothing fails, so the checker accepts no error and no refusal below a cap.
func TestHostsDrainInTurn(t *testing.T) {
	testbed.SkipWithoutClusterCPUs(t)
	t.Parallel()
	cluster := startCluster(t, testbed.Options{HostCount: 5, Workload: loadSpreadWorkload(t)})
	harness.WaitUntil(t, "spread-0 runs on more hosts than its replicas", func() bool {
		status, _ := cluster.API.GetService(t.Context(), &cirrusv1.GetServiceRequest{Service: "spread-0"})
		return slices.ContainsFunc(status.GetInstances(), func(instance *cirrusv1.Instance) bool {
			return !slices.Contains(status.GetReplicas(), instance.GetHost())
		})
	})
	for range selectSize(1, 5) {
		for _, host := range cluster.Hosts {
			for _, cancels := range []bool{false, true} {
				_, err := cluster.API.DrainNode(t.Context(), &cirrusv1.DrainNodeRequest{Name: host.Name, Cancel: cancels})
				require.NoError(t, err)
				time.Sleep(loadPeriod)
			}
		}
	}
	cluster.RequirePromises()
}

// A pause that ends before any session does is no failure, although timers expire during it and restores finish unobserved.
func TestShortHostPausesCutNothing(t *testing.T) {
	t.Parallel()
	group := newGroup("waking", 60, "1000", "10ms")
	group.Images = 1
	cluster := startCluster(t, testbed.Options{Workload: loadWorkload(t, group)})
	streams := newPoissonTraffic(workload.KindEvents, group.Name, 0)
	streams.Arrival = workload.Arrival{Type: "burst", Count: 30, Window: workload.Duration{Duration: 30 * time.Millisecond}}
	streams.MessageCount = workload.Distribution{Median: 40, Max: 40}
	streams.MessageIntervalMillis = workload.Distribution{Median: 100, Max: 100}
	for range selectSize(6, 30) {
		stopStreams := cluster.StartTraffic(cluster.Routers, streams)
		time.Sleep(20 * time.Millisecond) // The pause must fall among the restores.
		pause := cluster.Pause(cluster.Hosts...)
		time.Sleep(2500 * time.Millisecond)
		pause.Repair()
		time.Sleep(2 * time.Second)
		stopStreams()
	}
	for _, record := range cluster.RequirePromises() {
		assert.False(t, hasUnscheduledFailure(record) && record.Delivery != "none", "%+v", record)
	}
}
