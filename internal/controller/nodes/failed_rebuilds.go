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

	"cirrus.example/cirrus/internal/controller/store"
)

const rebuildQueryTimeout = 2 * time.Second

// checkFailedRebuilds returns an error if the named host is in service, and is the only replica that can start a service.
// A replica of another compatibility class must boot each app, and catches up even if that fails.
func (s *Service) checkFailedRebuilds(ctx context.Context, hostName string) error {
	if s.config.ListFailedRebuilds == nil || !store.IsInService(s.store.Nodes.Get(hostName)) {
		return nil
	}
	failuresByHost := s.queryFailedRebuilds(ctx, hostName)
	serviceKeys := slices.Concat(slices.Collect(maps.Values(failuresByHost))...)
	slices.Sort(serviceKeys)
	serviceKeys = slices.DeleteFunc(slices.Compact(serviceKeys), func(serviceKey string) bool {
		shard := s.store.FindShard(serviceKey)
		workingReplicas := slices.DeleteFunc(slices.Clone(shard.GetReplicas()), func(name string) bool {
			failures, hasAnswered := failuresByHost[name]
			return !hasAnswered || slices.Contains(failures, serviceKey) || !hasCopy(s.store.Nodes.Get(name), shard)
		})
		return !slices.Equal(workingReplicas, []string{hostName})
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
