package nodes

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/controller/placement"
	"cirrus.example/cirrus/internal/controller/store"
)

const rebuildQueryTimeout = 2 * time.Second

// replicaReports has the answers to ListFailedRebuilds by host name, and omits the hosts that have not answered.
type replicaReports map[string]replicaReport

// replicaReport has, by service key, the state of each service whose files a replica lacks.
type replicaReport map[string]copyState

type copyState int

const (
	copyPresent copyState = iota
	// copyPending means that the copy is in progress or has failed, as on a full disk.
	copyPending
	// copyBootFailed means that the replica had to build the snapshot, and the app has failed to boot.
	copyBootFailed
)

// listServices returns the sorted keys of the services that have state on any replica.
func (r replicaReports) listServices(state copyState) (serviceKeys []string) {
	for _, report := range r {
		for serviceKey, reportedState := range report {
			if reportedState == state {
				serviceKeys = append(serviceKeys, serviceKey)
			}
		}
	}
	slices.Sort(serviceKeys)
	return slices.Compact(serviceKeys)
}

// checkFailedRebuilds returns an error if the named host is in service, and is the only replica that can start a service.
// A replica of another compatibility class must boot each app, and catches up even if that fails.
// For a silent host the error wraps errOnlyCopy, so the removal begins once that host is dead. It also fails like checkServiceCopies.
func (s *Service) checkFailedRebuilds(ctx context.Context, hostName string) error {
	minCopyCount := 1
	// In a larger cluster another host copies each shard during the drain, and hasUncopiedReplicas waits for that.
	if s.countHostsInService() <= placement.ReplicaCount {
		minCopyCount = minRedundantCopyCount
	}
	reports, err := s.checkServiceCopies(ctx, hostName, minCopyCount)
	if err != nil {
		return err
	}
	serviceKeys := slices.DeleteFunc(reports.listServices(copyBootFailed), func(serviceKey string) bool {
		return !s.mayHaveService(reports, hostName, serviceKey) || s.countSuccessorsByState(reports, hostName, serviceKey)[copyPresent] > 0
	})
	if len(serviceKeys) == 0 {
		return nil
	}
	if isSilent(s.store.Nodes.Get(hostName)) {
		return fmt.Errorf("%w (they fail to boot %.1000s)", errOnlyCopy, strings.Join(serviceKeys, ", "))
	}
	return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(
		"only node %q can start these services, whose apps fail to boot on its successors: %.1000s; see their logs, or drain the node first to remove it anyway",
		hostName, strings.Join(serviceKeys, ", ")))
}

// checkServiceCopies returns the reports of the replicas of the named host's shards, if that host is in service or mayReturnToService. A replica that
// has caught up can have missed later deploys. The error wraps errOnlyCopy if no successor of a shard has answered, or if one has
// yet to copy a service and fewer than minCopyCount have ended their copy. A failed boot ends it, since the app may need the drain to boot.
func (s *Service) checkServiceCopies(ctx context.Context, hostName string, minCopyCount int) (replicaReports, error) {
	host := s.store.Nodes.Get(hostName)
	mayReturn := mayReturnToService(host)
	if s.config.ListFailedRebuilds == nil || (!store.IsInService(host) && !mayReturn) {
		return replicaReports{}, nil
	}
	var shards []*clusterv1.ShardRecord
	for _, shard := range s.store.Shards.List() {
		if hasCopy(host, shard) && (!mayReturn || s.mayHaveSuccessor(hostName, shard)) {
			shards = append(shards, shard)
		}
	}
	reports := s.queryFailedRebuilds(ctx, shards)
	for _, shard := range shards {
		if len(s.listSuccessorReports(reports, hostName, shard)) == 0 {
			return nil, fmt.Errorf("%w, or have not confirmed that they can start its services", errOnlyCopy)
		}
	}
	serviceKeys := slices.DeleteFunc(reports.listServices(copyPending), func(serviceKey string) bool {
		counts := s.countSuccessorsByState(reports, hostName, serviceKey)
		return !s.mayHaveService(reports, hostName, serviceKey) || counts[copyPending] == 0 || counts[copyPresent]+counts[copyBootFailed] >= minCopyCount
	})
	if len(serviceKeys) > 0 {
		return nil, fmt.Errorf("%w (see their logs and disk space for %.1000s)", errOnlyCopy, strings.Join(serviceKeys, ", "))
	}
	return reports, nil
}

// mayHaveService reports whether the named host has caught up with the service's shard, and has not reported that it lacks the service.
func (s *Service) mayHaveService(reports replicaReports, hostName, serviceKey string) bool {
	shard := s.store.FindShard(serviceKey)
	return shard != nil && hasCopy(s.store.Nodes.Get(hostName), shard) && reports[hostName][serviceKey] == copyPresent
}

func (s *Service) countSuccessorsByState(reports replicaReports, hostName, serviceKey string) map[copyState]int {
	counts := map[copyState]int{}
	for _, report := range s.listSuccessorReports(reports, hostName, s.store.FindShard(serviceKey)) {
		counts[report[serviceKey]]++
	}
	return counts
}

// listSuccessorReports returns the reports of the replicas of shard, other than the named one, that have caught up and answered.
func (s *Service) listSuccessorReports(reports replicaReports, hostName string, shard *clusterv1.ShardRecord) (selected []replicaReport) {
	for _, name := range shard.GetReplicas() {
		if report, hasAnswered := reports[name]; hasAnswered && name != hostName && hasCopy(s.store.Nodes.Get(name), shard) {
			selected = append(selected, report)
		}
	}
	return selected
}

func (s *Service) countHostsInService() (hostCount int) {
	for _, record := range s.store.Nodes.List() {
		if record.Role == clusterv1.NodeRole_NODE_ROLE_HOST && store.IsInService(record) {
			hostCount++
		}
	}
	return hostCount
}

// queryFailedRebuilds asks the replicas of shards that are in service.
func (s *Service) queryFailedRebuilds(ctx context.Context, shards []*clusterv1.ShardRecord) replicaReports {
	ctx, cancel := context.WithTimeout(ctx, rebuildQueryTimeout)
	defer cancel()
	var names []string
	for _, shard := range shards {
		names = append(names, shard.Replicas...)
	}
	slices.Sort(names)
	var queries sync.WaitGroup
	var mutex sync.Mutex
	reports := replicaReports{}
	for _, name := range slices.Compact(names) {
		if !store.IsInService(s.store.Nodes.Get(name)) {
			continue
		}
		queries.Go(func() {
			if response, err := s.config.ListFailedRebuilds(ctx, name); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				reports[name] = newReplicaReport(response)
			}
		})
	}
	queries.Wait()
	return reports
}

func newReplicaReport(response *hostv1.ListFailedRebuildsResponse) replicaReport {
	report := replicaReport{}
	for _, serviceKey := range response.GetUncopiedServiceKeys() {
		report[serviceKey] = copyPending
	}
	for _, serviceKey := range response.GetServiceKeys() {
		report[serviceKey] = copyBootFailed
	}
	return report
}
