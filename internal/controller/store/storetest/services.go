package storetest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/store"
)

const (
	batchSize       = 1000
	wakeSampleCount = 8
)

// WriteBatches calls put for each index below count, and commits after each batchSize calls.
func WriteBatches(t testing.TB, s *store.Store, count int, put func(s *store.Store, txn *store.Transaction, index int)) {
	for start := 0; start < count; start += batchSize {
		txn := s.Begin()
		for index := start; index < min(count, start+batchSize); index++ {
			put(s, txn, index)
		}
		_, err := txn.Commit(t.Context())
		require.NoError(t, err)
	}
}

// PutService writes the four records of service-INDEX, as they are after one deploy and a few wakes.
func PutService(s *store.Store, txn *store.Transaction, index int) {
	key, digest, now := fmt.Sprint("service-", index), strings.Repeat("0", 64), time.Now().UnixMilli()
	s.Services.Put(txn, key, &clusterv1.ServiceRecord{
		Key: key, MaxConcurrency: 1000, CapVersion: 1, LastRevision: 1,
		Revisions: []*clusterv1.RevisionRecord{{Revision: 1, SnapshotKey: digest, ArtifactDigest: digest, CreateTimeUnixMillis: now}},
		Traffic:   []*clusterv1.TrafficTarget{{Revision: 1, Percent: 100}},
	})
	timeout := durationpb.New(time.Minute)
	s.Specs.Put(txn, store.FormatSpecKey(key, 1), &controllerv1.RevisionSpec{ArtifactDigest: digest, Command: []string{"./app"}, Settings: &cirrusv1.Settings{
		IdleTimeout: timeout, Deadline: timeout, BootTimeout: timeout, QueueTimeout: durationpb.New(0), Warmup: &cirrusv1.Warmup{}, Protocol: new("http1"),
		MaxConcurrency: new(int32(1000)), InstanceConcurrency: new(int32(100)), MemoryBytes: new(int64(512 << 20)), CpuMillicores: new(int32(2000)),
	}})
	s.Operations.Put(txn, key, &controllerv1.OperationLog{Operations: []*controllerv1.Operation{{KeyHash: []byte(digest[:24])}}})
	random, wakeTimes := rand.New(rand.NewPCG(uint64(index), 0)), make([]int64, wakeSampleCount)
	for sampleIndex := range wakeTimes {
		wakeTimes[sampleIndex] = now - random.Int64N(24*time.Hour.Milliseconds())
	}
	slices.Sort(wakeTimes)
	s.Usage.Put(txn, key, &controllerv1.UsageRecord{
		RequestCount: wakeSampleCount, WakeCount: wakeSampleCount, InstanceSeconds: 60,
		WakeTimesUnixMillis: wakeTimes, WakeLatenciesMicros: slices.Repeat([]uint32{5000}, wakeSampleCount),
	})
}
