package feed

import (
	"context"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/catalog"
	"cirrus.example/cirrus/internal/controller/placement"
	"cirrus.example/cirrus/internal/controller/quorum"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/internal/controller/usage"
)

var simulatedHostCount = flag.Int("hosts", 1000, "number of hosts in BenchmarkSimulatedCluster, with 10 shards and 100 services for each")

const (
	commitRate  = 1000
	commitCount = 10_000
)

// simulation has the production store, placement, catalog and hub of one controller
// that serves every host. A host is a function that encodes its messages: there is
// no network, TLS, replication, lease renewal or call to a host.
type simulation struct {
	*testing.B
	dataDir string
	store   *store.Store
}

// Run it with -benchtime 1x.
func BenchmarkSimulatedCluster(b *testing.B) {
	s := &simulation{B: b, dataDir: b.TempDir()}
	closeStore := s.openStore()
	s.writeTopology()
	storetest.WriteBatches(s, s.store, 100**simulatedHostCount, storetest.PutService)
	closeStore()

	var hub *Hub
	var services *catalog.Catalog
	s.measureSeconds("restart", func() {
		b.Cleanup(s.openStore())
		hub, services = NewHub(s.store, nil, func() []string { return nil }), catalog.New(s.store)
		usage.NewLedger(s.store)
	})
	s.measureFeeds(hub)
	s.measureSeconds("search", func() { require.NotEmpty(b, services.Search(catalog.Query{Substring: "12", PageSize: 100}).Keys) })
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc>>20), "live-heap-MiB")
	b.ReportMetric(float64(memory.HeapObjects), "live-objects")
}

func (s *simulation) measureSeconds(name string, work func()) {
	startTime := time.Now()
	work()
	s.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
}

func (s *simulation) openStore() (closeStore func()) {
	server, err := quorum.StartStandalone(s.Context(), s.dataDir, "controller")
	require.NoError(s, err)
	s.store, err = store.Open(s.Context(), server.Client, server.IsLeader)
	require.NoError(s, err)
	return func() { s.store.Close(); server.Close() }
}

func (s *simulation) writeTopology() {
	hosts, shards := make([]placement.Host, *simulatedHostCount), make([]placement.Shard, 10**simulatedHostCount)
	require.NoError(s, s.store.CreateCluster(s.Context(), "localhost", uint32(len(shards))))
	storetest.WriteBatches(s, s.store, len(hosts), func(_ *store.Store, txn *store.Transaction, index int) {
		name, zone := fmt.Sprint("host-", index), fmt.Sprint("zone-", index%3)
		hosts[index] = placement.Host{Name: name, Machine: name, Zone: zone}
		s.store.Nodes.Put(txn, name, &clusterv1.NodeRecord{
			Name: name, Role: clusterv1.NodeRole_NODE_ROLE_HOST, Machine: name, Zone: zone, ClusterAddress: name + ":7421", SessionAddress: name + ":7420",
		})
	})
	for index := range shards {
		shards[index].Index = uint32(index)
	}
	s.measureSeconds("placement", func() { shards = placement.Plan(hosts, shards) })
	storetest.WriteBatches(s, s.store, len(shards), func(_ *store.Store, txn *store.Transaction, index int) {
		shard := shards[index]
		s.store.Shards.Put(txn, store.FormatShardKey(shard.Index), &clusterv1.ShardRecord{Index: shard.Index, Replicas: shard.Replicas, Home: shard.Home, Standby: shard.Standby})
	})
}

func (s *simulation) measureFeeds(hub *Hub) {
	ctx, cancel := context.WithCancel(s.Context())
	var streams, firstUpdates sync.WaitGroup
	defer streams.Wait()
	defer cancel()
	var byteCount, recordCount atomic.Int64
	deliveries := make(chan time.Duration, placement.ReplicaCount*commitCount)
	s.measureSeconds("first-updates", func() {
		for index := range *simulatedHostCount {
			isFirst := true
			receive := func(update *clusterv1.FeedUpdate) error {
				data, err := proto.Marshal(update)
				byteCount.Add(int64(len(data)))
				recordCount.Add(int64(len(update.Services)))
				if !isFirst {
					for _, service := range update.Services {
						deliveries <- time.Since(time.UnixMilli(service.Revisions[0].CreateTimeUnixMillis))
					}
				} else if isFirst = update.StoreRevision == 0; !isFirst {
					firstUpdates.Done()
				}
				return err
			}
			firstUpdates.Add(1)
			streams.Go(func() {
				assert.ErrorIs(s, hub.Serve(ctx, pki.Peer{Role: pki.RoleHost, Name: fmt.Sprint("host-", index)}, &clusterv1.WatchFeedRequest{}, receive), context.Canceled)
			})
		}
		firstUpdates.Wait()
	})
	require.EqualValues(s, placement.ReplicaCount*100**simulatedHostCount, recordCount.Load())
	s.ReportMetric(float64(byteCount.Load()>>10)/float64(*simulatedHostCount), "first-update-KiB/host")
	s.measureCommits(deliveries)
}

func (s *simulation) measureCommits(deliveries <-chan time.Duration) {
	var commits sync.WaitGroup
	startTime := time.Now()
	for index := range commitCount {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * time.Second / commitRate)))
		txn := s.store.Begin()
		storetest.PutService(s.store, txn, index)
		commits.Go(func() {
			_, err := txn.Commit(s.Context())
			assert.NoError(s, err)
		})
	}
	commits.Wait()
	require.False(s, s.Failed())
	latencies := make([]time.Duration, cap(deliveries))
	for index := range latencies {
		latencies[index] = <-deliveries
	}
	slices.Sort(latencies)
	s.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "write-to-feed-p99-ms")
}
