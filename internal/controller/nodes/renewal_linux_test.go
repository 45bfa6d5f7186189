package nodes

import (
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/membership"
)

var benchmarkHostCount = flag.Int("hosts", 2000, "number of hosts for BenchmarkIdleCluster")

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkIdleCluster runs one controller and many host agents in this process.
// One iteration is one second of renewals, and the CPU figure covers both sides.
func BenchmarkIdleCluster(b *testing.B) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError))
	shardCount := 10 * *benchmarkHostCount
	c := startTestCluster(b, membership.DefaultTiming(), uint32(shardCount))
	configs := make([]node.Config, *benchmarkHostCount)
	for index := range configs {
		configs[index] = c.buildNodeConfig(pki.RoleHost, fmt.Sprint("host-", index))
	}
	start := time.Now()
	var hosts []*testNode
	for _, config := range configs {
		hosts = append(hosts, c.startNode(config))
	}
	c.waitUntil("all hosts are registered", func() bool {
		return !slices.ContainsFunc(hosts, func(host *testNode) bool { return host.status.Load().Incarnation == 0 })
	})
	registrationDuration := time.Since(start)
	var balancingDuration time.Duration
	for revision := int64(0); time.Since(start) < balancingDuration+5*time.Second || revision == 0; time.Sleep(100 * time.Millisecond) {
		if current := c.store.GetRevision(); current != revision {
			revision, balancingDuration = current, time.Since(start)
		}
	}

	revision, cpuTime := c.store.GetRevision(), readCPUTime(b)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric((readCPUTime(b)-cpuTime).Seconds()/b.Elapsed().Seconds(), "cores")
	b.ReportMetric(float64(c.store.GetRevision()-revision), "writes")
	b.ReportMetric(registrationDuration.Seconds(), "s-to-register")
	b.ReportMetric(balancingDuration.Seconds(), "s-to-balance")
	b.ReportMetric(float64(c.shardWriteCount.Load())/float64(shardCount), "writes/shard")
	homeCounts, maxHomeCount := map[string]int{}, 0
	for _, shard := range c.store.Shards.List() {
		homeCounts[shard.Home]++
		maxHomeCount = max(maxHomeCount, homeCounts[shard.Home])
	}
	b.ReportMetric(float64(maxHomeCount), "max-homes")
}
