package store

import (
	"slices"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
)

// ListServiceHosts returns the hosts that may admit requests for one service of
// shard, which may be nil. It omits the holders that only other services' spreads use.
func ListServiceHosts(shard *clusterv1.ShardRecord, serviceKey string) []string {
	isForeign := map[string]bool{}
	for _, spread := range shard.GetSpreads() {
		for _, name := range spread.Holders {
			isForeign[name] = true
		}
	}
	for _, name := range FindSpread(shard, serviceKey).GetHolders() {
		delete(isForeign, name)
	}
	return slices.DeleteFunc(ListShardHosts(shard), func(name string) bool { return isForeign[name] })
}

// FindSpread returns nil if the service is not spread or shard is nil.
func FindSpread(shard *clusterv1.ShardRecord, serviceKey string) *clusterv1.Spread {
	for _, spread := range shard.GetSpreads() {
		if spread.ServiceKey == serviceKey {
			return spread
		}
	}
	return nil
}

// SetSpreads stores copies of spreads in shard, without the hosts that have left it. A holder
// that has become a replica leaves Spread.holders, since it now gets slots of every service.
func SetSpreads(shard *clusterv1.ShardRecord, spreads []*clusterv1.Spread) {
	intersect := func(names, retained []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(retained, name) })
	}
	shard.Spreads = nil
	for _, spread := range spreads {
		shard.Spreads = append(shard.Spreads, &clusterv1.Spread{
			ServiceKey: spread.ServiceKey,
			Holders:    intersect(spread.Holders, shard.Holders),
			ReadyHosts: intersect(spread.ReadyHosts, ListShardHosts(shard)),
		})
	}
}
