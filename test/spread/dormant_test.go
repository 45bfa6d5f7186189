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
	"cirrus.example/cirrus/internal/cluster/pki"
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

func measureSettledHeap(b *testing.B, cluster *harness.Cluster) float64 {
	heapBytes := measureHostHeap(b, cluster)
	for earlierBytes := 0.0; math.Abs(heapBytes-earlierBytes) > maxDriftBytes; {
		earlierBytes, heapBytes = heapBytes, measureHostHeap(b, cluster)
	}
	return heapBytes
}

func wakeEachService(b *testing.B, cluster *harness.Cluster, group workload.Group) {
	for index := range group.Count {
		require.Equal(b, "true", cluster.GetAppInfo(b, group.FormatService(index)).ResponseHeader.Get("Cirrus-Wake"))
	}
}

// BenchmarkDormantMemory measures three hosts, each of which is a replica of every service. Run it with -benchtime 1x.
//
// It doubles the number of services, so that each hash table grows exactly once.
// The counts leave those tables 61% full, which is their mean over all sizes.
func BenchmarkDormantMemory(b *testing.B) {
	for _, group := range []workload.Group{{Name: "shared-image", Count: 5000, Images: 1}, {Name: "own-image", Count: 625, Images: 625}} {
		b.Run(group.Name, func(b *testing.B) {
			cluster := harness.StartCluster(b, harness.Options{Controllers: 1, Routers: 1})
			digest, err := cluster.API.UploadDirectory(b.Context(), "", harness.BuildTestApp(b), nil)
			require.NoError(b, err)
			deployer := &load.Deployer{API: cluster.API, ArtifactDigest: digest}
			group.Settings = map[string]string{"idle-timeout": "10ms"}
			var heapBytes []float64
			for _, group.Name = range []string{"baseline", "measured"} {
				require.NoError(b, deployer.DeployAll(b.Context(), []workload.Group{group}))
				wakeEachService(b, cluster, group)
				heapBytes = append(heapBytes, measureSettledHeap(b, cluster))
			}
			b.ReportMetric((heapBytes[1]-heapBytes[0])/float64(group.Count), "B/replica")
		})
	}
}
