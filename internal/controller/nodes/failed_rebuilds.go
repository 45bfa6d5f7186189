package nodes

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/store"
)

const rebuildQueryTimeout = 2 * time.Second

// checkFailedRebuilds returns an error if the named host is in service, and is the only replica that can start a service.
// A replica of another compatibility class must boot each app, and catches up even if that fails.
// The error wraps errOnlyCopy if no successor of one of its shards has answered.
func (s *Service) checkFailedRebuilds(ctx context.Context, hostName string) error {
	if s.config.ListFailedRebuilds == nil || !store.IsInService(s.store.Nodes.Get(hostName)) {
		return nil
	}
	failuresByHost := s.queryFailedRebuilds(ctx, hostName)
	isAnsweringSuccessor := func(name string, shard *clusterv1.ShardRecord) bool {
		_, hasAnswered := failuresByHost[name]
		return hasAnswered && name != hostName && hasCopy(s.store.Nodes.Get(name), shard)
	}
	host := s.store.Nodes.Get(hostName)
	for _, shard := range s.store.Shards.List() {
		if hasCopy(host, shard) && !slices.ContainsFunc(shard.Replicas, func(name string) bool { return isAnsweringSuccessor(name, shard) }) {
			return fmt.Errorf("%w, or have not confirmed that they can start its services", errOnlyCopy)
		}
	}
	serviceKeys := slices.Concat(slices.Collect(maps.Values(failuresByHost))...)
	slices.Sort(serviceKeys)
	serviceKeys = slices.DeleteFunc(slices.Compact(serviceKeys), func(serviceKey string) bool {
		shard := s.store.FindShard(serviceKey)
		hasWorkingSuccessor := slices.ContainsFunc(shard.GetReplicas(), func(name string) bool {
			return isAnsweringSuccessor(name, shard) && !slices.Contains(failuresByHost[name], serviceKey)
		})
		// If the named host has not answered, it may be able to start the service.
		return hasWorkingSuccessor || shard == nil || !hasCopy(host, shard) || slices.Contains(failuresByHost[hostName], serviceKey)
	})
	if len(serviceKeys) == 0 {
		return nil
	}
	return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(
		"only node %q can start these services, whose apps fail to boot on its successors: %.1000s; see their logs, or drain the node first to remove it anyway",
		hostName, strings.Join(serviceKeys, ", ")))
}

// queryFailedRebuilds asks the replicas in service of the named host's shards, and omits those that do not answer.
func (s *Service) queryFailedRebuilds(ctx context.Context, hostName string) map[string][]string {
	ctx, cancel := context.WithTimeout(ctx, rebuildQueryTimeout)
	defer cancel()
	var names []string
	for _, shard := range s.store.Shards.List() {
		if slices.Contains(shard.Replicas, hostName) {
			names = append(names, shard.Replicas...)
		}
	}
	slices.Sort(names)
	var queries sync.WaitGroup
	var mutex sync.Mutex
	failuresByHost := map[string][]string{}
	for _, name := range slices.Compact(names) {
		if !store.IsInService(s.store.Nodes.Get(name)) {
			continue
		}
		queries.Go(func() {
			if failures, err := s.config.ListFailedRebuilds(ctx, name); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				failuresByHost[name] = failures
			}
		})
	}
	queries.Wait()
	return failuresByHost
}
