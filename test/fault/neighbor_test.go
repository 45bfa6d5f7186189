package fault

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/test/fault/testbed"
)

// CPU-bound services get twice the hosts' capacity. Slow services that need almost no CPU lose no request.
func TestPeakFloodSparesLightServices(t *testing.T) {
	const floodDuration = 12 * time.Second
	flooded := newGroup("flooded", 3, "20000", "2s")
	flooded.Settings["env"] = "HASH_ROUNDS=12000"
	options := testbed.Options{HostCPUs: &unix.CPUSet{}, Workload: &workload.Workload{Groups: []workload.Group{flooded}}}
	for _, index := range testbed.ListUsableCPUs(t)[:min(2, runtime.NumCPU())] {
		options.HostCPUs.Set(index)
	}
	newTraffic := func(group string, rate float64, delayMillis workload.Distribution) workload.Traffic {
		traffic := newPoissonTraffic(workload.KindRequest, group, rate)
		traffic.NewConnectionFraction, traffic.AppDelayMillis = 0, delayMillis
		return traffic
	}
	lightTraffic := []workload.Traffic{
		newTraffic("polls", 150, workload.Distribution{Median: 4000, Max: 4000}),
		newTraffic("slow", 200, workload.Distribution{Median: 600, Max: 600}),
		newTraffic("varied", 200, workload.Distribution{Median: 300, Sigma: 1.5, Max: 4000}),
		newTraffic("mixed", 150, workload.Distribution{Median: 4000, Max: 4000}),
	}
	for _, traffic := range lightTraffic {
		group := newGroup(traffic.Group, 1, "20000", "5s")
		group.Settings["env"] = "UNOBSERVED=1"
		options.Workload.Groups = append(options.Workload.Groups, group)
	}
	fastRoute := newTraffic("mixed", 10, workload.Distribution{})
	fastRoute.Name = "fast-route"

	cluster := startPeakCluster(t, options)
	stop := cluster.StartTraffic(cluster.Routers, append(lightTraffic, fastRoute)...)
	time.Sleep(2 * loadPeriod)
	start := time.Now()
	stopFlood := cluster.StartTraffic(cluster.Routers, newTraffic(flooded.Name, 2500, workload.Distribution{}))
	time.Sleep(floodDuration)
	logLatency(t, flooded.Name, stopFlood(), start.Add(floodDuration/2), floodDuration/2)
	time.Sleep(loadPeriod)
	records := stop()
	for _, group := range options.Workload.Groups[1:] {
		logLatency(t, group.Name, selectRecords(records, func(r *history.Record) bool { return r.Service == group.FormatService(0) }), start, floodDuration+loadPeriod)
	}
	assert.Zero(t, len(selectRecords(records, (*history.Record).HasFailed)), "failed requests of light services")
}
