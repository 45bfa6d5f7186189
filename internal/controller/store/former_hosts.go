package store

import (
	"maps"
	"slices"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/model/retention"
)

// SetFormerHosts makes shard, which replaces previous, remember the hosts that have left it. previous may be nil.
func SetFormerHosts(shard, previous *clusterv1.ShardRecord, now time.Time) {
	leaveTimes, hosts := map[string]int64{}, ListShardHosts(shard)
	maps.Copy(leaveTimes, previous.GetLeaveTimesUnixMillis())
	for _, name := range ListShardHosts(previous) {
		leaveTimes[name] = now.UnixMilli()
	}
	maps.DeleteFunc(leaveTimes, func(name string, leaveTime int64) bool {
		return slices.Contains(hosts, name) || now.Sub(time.UnixMilli(leaveTime)) > retention.Metrics
	})
	shard.LeaveTimesUnixMillis = leaveTimes
}

// ListHostsSince returns the hosts that may have run a service of shard after startTime, which is within retention.Metrics.
func ListHostsSince(shard *clusterv1.ShardRecord, startTime time.Time) []string {
	hosts := ListShardHosts(shard)
	for name, leaveTime := range shard.GetLeaveTimesUnixMillis() {
		// A controller of an earlier release adds a host without deleting its entry.
		if leaveTime >= startTime.UnixMilli() && !slices.Contains(hosts, name) {
			hosts = append(hosts, name)
		}
	}
	return hosts
}

// ListHostsBeforeRestore returns the hosts that may have run a service between startTime and the
// restore of this cluster. A backup has no shards, so that is every host which joined before the restore.
func (s *Store) ListHostsBeforeRestore(startTime time.Time) (hosts []string) {
	restoreTime := time.UnixMilli(s.Cluster.Get(SingletonKey).GetRestoreTimeUnixMillis())
	if restoreTime.Before(startTime) {
		return nil
	}
	for _, record := range s.Nodes.List() {
		if record.Role == clusterv1.NodeRole_NODE_ROLE_HOST && record.JoinTimeUnixMicros < restoreTime.UnixMicro() {
			hosts = append(hosts, record.Name)
		}
	}
	for _, record := range s.FormerNodes.List() {
		if record.Node.Role == clusterv1.NodeRole_NODE_ROLE_HOST {
			hosts = append(hosts, record.Node.Name)
		}
	}
	return hosts
}
