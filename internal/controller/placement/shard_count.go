package placement

import "cirrus.example/cirrus/internal/model/naming"

// minShardsPerHost gives each host 5 to 10 homes, so that one more or less changes its load little.
const minShardsPerHost = 5

// ComputeShardCount returns the number of shards to which layout should grow. It is
// always a complete doubling, because shards differ in size during one.
func ComputeShardCount(layout naming.ShardLayout, hosts []Host) uint32 {
	var minCount uint32
	for _, host := range hosts {
		if host.Condition <= Suspect {
			minCount += minShardsPerHost
		}
	}
	count := layout.ComputeBaseCount()
	for count < max(minCount, layout.Count) {
		count *= 2
	}
	return count
}
