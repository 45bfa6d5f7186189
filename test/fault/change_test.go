package fault

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/test/fault/promise"
	"cirrus.example/cirrus/test/fault/testbed"
	"cirrus.example/cirrus/test/harness"
)

// changePeriod is how long the load runs after each change.
const changePeriod = 2 * time.Second

// serviceChange is a deploy if percentages has one revision, and otherwise a traffic
// split. The cap of a split is that of the revision with the most traffic.
type serviceChange struct {
	maxConcurrency int32
	percentages    map[string]int32
}

func (c serviceChange) send(ctx context.Context, api *client.Client, service string) error {
	var traffic []*cirrusv1.TrafficTarget
	for revision, percent := range c.percentages {
		traffic = append(traffic, &cirrusv1.TrafficTarget{Revision: revision, Percent: percent})
	}
	if len(traffic) > 1 {
		request := &cirrusv1.SetTrafficRequest{Service: service, Traffic: traffic, IdempotencyKey: rand.Text()}
		return api.Retry(ctx, func() error {
			_, err := api.SetTraffic(ctx, request)
			return err
		})
	}
	_, err := api.DeployRevision(ctx, &cirrusv1.DeployRequest{
		Service:  service,
		Settings: &cirrusv1.Settings{MaxConcurrency: &c.maxConcurrency},
		Env:      map[string]string{"VERSION": fmt.Sprint(service, "-", traffic[0].GetRevision())},
	}, nil)
	return err
}

func newChangedGroup() workload.Group { return newGroup("changed", 4, "16", "1s") }

// newChangeOptions gives changed-0 a demand of about 50 open streams, which is above all its caps.
// changed-3 has about 8, so its replicas still have their standing grants when the cap falls below that.
func newChangeOptions() testbed.Options {
	group := newChangedGroup()
	streams := newPoissonTraffic(workload.KindEvents, group.Name, 80)
	streams.Popularity = workload.Popularity{Type: "zipf", Exponent: 1.5}
	streams.MessageCount = workload.Distribution{Median: 7, Sigma: 1, Max: 200}
	streams.MessageIntervalMillis = workload.Distribution{Median: 100, Max: 100}
	return testbed.Options{Workload: &workload.Workload{Groups: []workload.Group{group}, Traffic: []workload.Traffic{newHeldStreams(group, 2, 100), streams}}}
}

// applyChange changes every service, tells the checker, and lets the load run for changePeriod.
func applyChange(t *testing.T, cluster *testbed.Cluster, change serviceChange) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	group, start := newChangedGroup(), time.Now()
	entries := make([]promise.Change, group.Count)
	var calls errgroup.Group
	for index := range entries {
		calls.Go(func() error {
			service := group.FormatService(index)
			err := change.send(ctx, cluster.API, service)
			entries[index] = promise.Change{Service: service, Start: start, End: time.Now(), MaxConcurrency: int(change.maxConcurrency), Revisions: slices.Sorted(maps.Keys(change.percentages))}
			return err
		})
	}
	require.NoError(t, calls.Wait())
	t.Logf("figure: cap %d and traffic %v acknowledged after %s", change.maxConcurrency, change.percentages, time.Since(start).Round(time.Millisecond))
	cluster.Changes = append(cluster.Changes, entries...)
	time.Sleep(changePeriod)
}

// changeAcrossFault lowers and raises the cap before, during and after a fault of the home of
// changed-0. That host is a replica of every service, and has held streams that count against each cap.
func changeAcrossFault(t *testing.T, cluster *testbed.Cluster, inject injector) *testbed.Fault {
	applyChange(t, cluster, serviceChange{4, map[string]int32{"r2": 100}})
	applyChange(t, cluster, serviceChange{16, map[string]int32{"r1": 60, "r2": 40}})
	applyChange(t, cluster, serviceChange{24, map[string]int32{"r3": 100}})
	// The next change then adds no revision, so it is committed while the home still has the old cap.
	// One that adds a revision first waits for the home's snapshot, until the home is fenced.
	applyChange(t, cluster, serviceChange{24, map[string]int32{"r1": 20, "r2": 20, "r3": 60}})

	fault := inject(cluster, cluster.FindHome("changed-0"))
	applyChange(t, cluster, serviceChange{4, map[string]int32{"r1": 40, "r2": 60}})
	applyChange(t, cluster, serviceChange{32, map[string]int32{"r4": 100}})
	fault.Repair()
	applyChange(t, cluster, serviceChange{16, map[string]int32{"r1": 60, "r3": 40}})
	cluster.WaitForRecovery()
	applyChange(t, cluster, serviceChange{32, map[string]int32{"r2": 40, "r4": 60}})
	return fault
}

// partitionFromAllButRouters leaves hosts able to admit requests, but not to learn of a change.
func partitionFromAllButRouters(cluster *testbed.Cluster, hosts ...*testbed.Machine) *testbed.Fault {
	return cluster.Partition(hosts, slices.Concat(cluster.Controllers, testbed.Exclude(cluster.Hosts, hosts...)))
}

func TestCapAndTrafficChangesWhileHomeFails(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]injector{"kill": (*testbed.Cluster).Kill, "pause": (*testbed.Cluster).Pause, "partition": partitionFromAllButRouters} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, newChangeOptions())
			fault := changeAcrossFault(t, cluster, inject)
			records := selectRecords(cluster.RequirePromises(), func(r *history.Record) bool { return r.Service == "changed-0" })
			require.NotEmpty(t, selectRecords(selectPeriod(records, fault.Start, fault.End), func(r *history.Record) bool { return r.Revision == "r4" }),
				"the cap that was raised during the fault admitted no request")
			revisionCounts := map[string]int{}
			for _, record := range selectPeriod(records, cluster.Changes[len(cluster.Changes)-newChangedGroup().Count].End, time.Now()) {
				revisionCounts[record.Revision]++
			}
			require.Positive(t, min(revisionCounts["r2"], revisionCounts["r4"]), "responses by revision after the last split: %v", revisionCounts)
		})
	}
}
