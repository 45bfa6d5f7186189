package spread

import (
	"math"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/load"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/internal/pki"
	"cirrus.example/cirrus/test/harness"
)

// The pool of sandboxes has settled when the heap changes by at most maxDriftBytes in settleDelay.
const settleDelay, maxDriftBytes = 10 * time.Second, 20_000

var heapPattern = regexp.MustCompile(`# HeapAlloc = (\d+)`)

// measureHostHeap returns the mean live heap of the hosts, in bytes.
func measureHostHeap(b *testing.B, cluster *harness.Cluster) (mean float64) {
	time.Sleep(settleDelay)
	hosts := cluster.ListNodes(pki.RoleHost)
	for _, host := range hosts {
		var profile harness.Response
		for range 2 { // The second collection empties every sync.Pool.
			var err error
			profile, err = harness.Fetch(http.DefaultClient, "http://"+host.AdminAddress+"/debug/pprof/heap?gc=1&debug=1")
			require.NoError(b, err)
		}
		heapBytes, err := strconv.ParseFloat(heapPattern.FindStringSubmatch(profile.Body)[1], 64)
		require.NoError(b, err)
		mean += heapBytes / float64(len(hosts))
	}
	return mean
}

// BenchmarkDormantMemory measures three hosts, each of which is a replica of every service. Run it with -benchtime 1x.
func BenchmarkDormantMemory(b *testing.B) {
	cluster := harness.StartCluster(b, harness.Options{Controllers: 1, Routers: 1})
	digest, err := cluster.API.UploadDirectory(b.Context(), "", harness.BuildTestApp(b), nil)
	require.NoError(b, err)
	deployer, previousBytes := &load.Deployer{API: cluster.API, ArtifactDigest: digest}, 0.0
	for index, group := range []workload.Group{
		{Name: "warm-up", Count: 3000, Images: 100},
		{Name: "shared-image", Count: 10_000, Images: 1},
		{Name: "own-image", Count: 300, Images: 300},
	} {
		require.NoError(b, deployer.DeployAll(b.Context(), []workload.Group{group}))
		heapBytes := measureHostHeap(b, cluster)
		for earlierBytes := 0.0; math.Abs(heapBytes-earlierBytes) > maxDriftBytes; {
			earlierBytes, heapBytes = heapBytes, measureHostHeap(b, cluster)
		}
		if index > 0 {
			b.ReportMetric((heapBytes-previousBytes)/float64(group.Count), group.Name+"-B/replica")
		}
		previousBytes = heapBytes
	}
}
