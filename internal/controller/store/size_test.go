package store_test

import (
	"crypto/rand"
	"crypto/sha256"
	"flag"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/catalog"
	"cirrus.example/cirrus/internal/controller/feed"
	"cirrus.example/cirrus/internal/controller/quorum"
	"cirrus.example/cirrus/internal/controller/store"
)

var (
	serviceCount         = flag.Int("services", 20_000, "number of services in BenchmarkStoreSize")
	changedVariableCount = flag.Int("changed-variables", 1, "number of the 32 variables that each revision changes")
	isUnpacked           = flag.Bool("unpacked", false, "write each spec under its own key, as the first release did, and measure the migration")
)

// putDeployedService writes a service with 10 revisions, each with its own artifact and 2 KiB of environment whose values are random.
func putDeployedService(s *store.Store, txn *store.Transaction, key string) {
	drawDigest := func() string { return fmt.Sprintf("%x", sha256.Sum256([]byte(rand.Text()))) }
	record := &clusterv1.ServiceRecord{Key: key, MaxConcurrency: 1000, LastRevision: 10, Traffic: []*clusterv1.TrafficTarget{{Revision: 10, Percent: 100}}}
	log, timeout := &controllerv1.OperationLog{}, durationpb.New(time.Minute)
	spec := &controllerv1.RevisionSpec{Command: []string{"node", "server.js"}, Env: map[string]string{}, Settings: &cirrusv1.Settings{
		IdleTimeout: timeout, Deadline: timeout, BootTimeout: timeout, Protocol: new("http1"), MaxConcurrency: new(int32(1000)), MemoryBytes: new(int64(512 << 20)),
	}}
	for revision := uint64(1); revision <= record.LastRevision; revision++ {
		for index := range 32 {
			if revision == 1 || index < *changedVariableCount {
				spec.Env[fmt.Sprintf("VARIABLE_%03d", index)] = rand.Text() + rand.Text()
			}
		}
		spec.ArtifactDigest = drawDigest()
		s.Artifacts.Put(txn, store.FormatArtifactKey("default", spec.ArtifactDigest), &controllerv1.ArtifactRecord{StorageId: rand.Text(), Durable: true, SizeBytes: 50 << 20})
		if *isUnpacked {
			value, _ := proto.Marshal(spec)
			txn.Import("specs/"+store.FormatSpecKey(key, revision), value)
		} else {
			s.Specs.Put(txn, store.FormatSpecKey(key, revision), proto.CloneOf(spec))
		}
		record.Revisions = append(record.Revisions, &clusterv1.RevisionRecord{
			Revision: revision, SnapshotKey: drawDigest(), ArtifactDigest: spec.ArtifactDigest, IdleTimeoutNanos: int64(time.Minute), DeadlineNanos: int64(time.Minute),
			InstanceConcurrency: 100, MemoryBytes: 512 << 20, CpuMillicores: 2000, CreateTimeUnixMillis: time.Now().UnixMilli(),
		})
		log.Operations = append(log.Operations, &controllerv1.Operation{KeyHash: make([]byte, 12), RequestHash: make([]byte, 12), Revision: revision})
	}
	s.Services.Put(txn, key, record)
	s.Operations.Put(txn, key, log)
	s.Usage.Put(txn, key, &controllerv1.UsageRecord{RequestCount: 1000, WakeCount: 10})
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Run it with -benchtime 1x.
func BenchmarkStoreSize(b *testing.B) {
	dataDir := b.TempDir()
	openStore := func() (opened *store.Store, closeStore func()) {
		server, err := quorum.StartStandalone(b.Context(), dataDir, "controller")
		require.NoError(b, err)
		opened, err = store.Open(b.Context(), server.Client, server.IsLeader)
		require.NoError(b, err)
		return opened, func() { opened.Close(); server.Close() }
	}
	s, closeStore := openStore()
	require.NoError(b, s.CreateCluster(b.Context(), "localhost", 1024))
	const batchSize = 20
	var writers errgroup.Group
	writers.SetLimit(8)
	for start := 0; start < *serviceCount; start += batchSize {
		writers.Go(func() error {
			txn := s.Begin()
			for index := start; index < start+batchSize; index++ {
				putDeployedService(s, txn, fmt.Sprint("service-", index))
			}
			_, err := txn.Commit(b.Context())
			return err
		})
	}
	// etcd keeps its latest log entries in memory and reads them at its start. In a cluster they are small.
	for range 12_000 {
		writers.Go(func() error {
			txn := s.Begin()
			s.UsageCursors.Put(txn, "host", &controllerv1.UsageCursor{})
			_, err := txn.Commit(b.Context())
			return err
		})
	}
	require.NoError(b, writers.Wait())
	closeStore()
	require.NoError(b, filepath.Walk(dataDir, func(_ string, file fs.FileInfo, err error) error {
		if err == nil && file.Name() == "db" {
			b.ReportMetric(float64(file.Size()>>20), "database-MiB")
		}
		return err
	}))

	runtime.GC()
	startTime, startCPU := time.Now(), readCPUTime(b)
	s, closeStore = openStore()
	defer closeStore()
	feed.NewHub(s, nil, func() []string { return nil })
	catalog.New(s)
	b.ReportMetric(time.Since(startTime).Seconds(), "restart-s")
	b.ReportMetric((readCPUTime(b) - startCPU).Seconds(), "restart-cpu-s")
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc>>20), "live-heap-MiB")
	if *isUnpacked {
		startTime = time.Now()
		require.NoError(b, s.PackSpecs(b.Context()))
		b.ReportMetric(time.Since(startTime).Seconds(), "migration-s")
	}
}
