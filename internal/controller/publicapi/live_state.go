package publicapi

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/controller/deploy"
	"cirrus.example/cirrus/internal/controller/hostpool"
	"cirrus.example/cirrus/internal/controller/metricsview"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/requestlog"
)

const (
	hostQueryTimeout  = 3 * time.Second
	maxHostLeaseCount = 20_000
	// A host scans its instances once per key while it blocks admission, so above maxHostKeyCount it is asked for all.
	maxHostKeyCount = 100
)

// listServiceHosts returns the hosts that may have instances of a service.
func (s *Server) listServiceHosts(serviceKey string) []string {
	return slices.DeleteFunc(store.ListShardHosts(s.Store.FindShard(serviceKey)), func(host string) bool {
		state := s.Store.Nodes.Get(host).GetState()
		return state == clusterv1.NodeState_NODE_STATE_DEAD || state == clusterv1.NodeState_NODE_STATE_REMOVED
	})
}

// queryHosts calls the hosts in parallel, and returns their results by host and the sorted names of those that failed.
func queryHosts[Result any](ctx context.Context, pool *hostpool.Pool, hosts []string,
	query func(ctx context.Context, host string, client hostpool.Client) (Result, error),
) (results map[string]Result, unreachable []string) {
	ctx, cancel := context.WithTimeout(ctx, hostQueryTimeout)
	defer cancel()
	results = map[string]Result{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, host := range hosts {
		group.Go(func() {
			var result Result
			err := pool.Call(ctx, host, func(ctx context.Context, client hostpool.Client) (err error) {
				result, err = query(ctx, host, client)
				return err
			})
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				results[host] = result
			} else {
				unreachable = append(unreachable, host)
			}
		})
	}
	group.Wait()
	slices.Sort(unreachable)
	return results, unreachable
}

func sortByTime[T any](items []T, getTime func(T) *timestamppb.Timestamp) {
	slices.SortStableFunc(items, func(a, b T) int { return getTime(a).AsTime().Compare(getTime(b).AsTime()) })
}

// liveState is what the hosts report about one service.
type liveState struct {
	instances        []*cirrusv1.Instance
	unreachableHosts []string
	hasLiveHost      bool
	// failingRevisions come only from the home, since another host may never start the service again.
	failingRevisions []uint64
	wakesByHost      map[string][]*hostv1.Wake // set only for a query of one service
}

// collectLiveStates makes one call to each host that has any of the services.
func (s *Server) collectLiveStates(ctx context.Context, keys []string) map[string]*liveState {
	states, keysByHost := map[string]*liveState{}, map[string][]string{}
	for _, key := range keys {
		states[key] = &liveState{}
		for _, host := range s.listServiceHosts(key) {
			keysByHost[host] = append(keysByHost[host], key)
			states[key].hasLiveHost = true
		}
	}
	responses, unreachable := queryHosts(ctx, s.Hosts, slices.Collect(maps.Keys(keysByHost)),
		func(ctx context.Context, host string, client hostpool.Client) (*connect.Response[hostv1.ListInstancesResponse], error) {
			request := &hostv1.ListInstancesRequest{}
			if len(keysByHost[host]) <= maxHostKeyCount {
				request.ServiceKeys = keysByHost[host]
			}
			return client.ListInstances(ctx, connect.NewRequest(request))
		})
	for _, host := range unreachable {
		for _, key := range keysByHost[host] {
			states[key].unreachableHosts = append(states[key].unreachableHosts, host)
		}
	}
	if len(keys) == 1 {
		states[keys[0]].wakesByHost = map[string][]*hostv1.Wake{}
		for host, response := range responses {
			states[keys[0]].wakesByHost[host] = response.Msg.Wakes
		}
	}
	for host, response := range responses {
		for _, instance := range response.Msg.Instances {
			if state := states[instance.ServiceKey]; state != nil {
				state.instances = append(state.instances, describeInstance(host, instance))
			}
		}
		for _, failing := range response.Msg.FailingRevisions {
			if state := states[failing.ServiceKey]; state != nil && s.Store.FindShard(failing.ServiceKey).GetHome() == host {
				state.failingRevisions = append(state.failingRevisions, failing.Revision)
			}
		}
	}
	for _, state := range states {
		sortByTime(state.instances, (*cirrusv1.Instance).GetStartTime)
	}
	return states
}

// formatState returns the value of cirrusv1.Service.State.
func (s *liveState) formatState(traffic []*clusterv1.TrafficTarget) string {
	hasTraffic := func(revision uint64) bool { return deploy.GetTrafficPercent(traffic, revision) > 0 }
	switch {
	case len(s.instances) > 0:
		return "awake"
	case len(s.unreachableHosts) > 0:
		return "unknown"
	case !s.hasLiveHost:
		return "unavailable"
	case slices.ContainsFunc(s.failingRevisions, hasTraffic):
		return "failing"
	default:
		return "asleep"
	}
}

// listRecentWakes omits the wakes of a deleted service with the same name.
func (s *liveState) listRecentWakes(serviceIdentity string) (wakes []*cirrusv1.Wake) {
	const maxWakeCount = 5
	for host, hostWakes := range s.wakesByHost {
		for _, wake := range hostWakes {
			if wake.ServiceIdentity == serviceIdentity {
				wakes = append(wakes, &cirrusv1.Wake{
					Host: host, Revision: formatRevision(wake.Revision), StartTime: wake.StartTime, Queue: wake.Queue, Disk: wake.Disk, Restore: wake.Restore, App: wake.App,
				})
			}
		}
	}
	sortByTime(wakes, (*cirrusv1.Wake).GetStartTime)
	return wakes[max(0, len(wakes)-maxWakeCount):]
}

func describeInstance(host string, instance *hostv1.Instance) *cirrusv1.Instance {
	return &cirrusv1.Instance{
		Id:         instance.Id,
		Revision:   formatRevision(instance.Revision),
		Host:       host,
		State:      instance.State,
		LeaseCount: int32(instance.LeaseCount),
		StartTime:  instance.StartTime,
	}
}

// ListLeases returns the open requests and streams of a service.
func (s *Server) ListLeases(ctx context.Context, request *cirrusv1.ListLeasesRequest) (*cirrusv1.ListLeasesResponse, error) {
	record, err := s.readService(ctx, request)
	if err != nil {
		return nil, err
	}
	hostResponses, unreachable := queryHosts(ctx, s.Hosts, s.listServiceHosts(record.Key),
		func(ctx context.Context, _ string, client hostpool.Client) (*connect.Response[hostv1.ListLeasesResponse], error) {
			return client.ListLeases(ctx, connect.NewRequest(&hostv1.ListLeasesRequest{ServiceKey: record.Key, Limit: maxHostLeaseCount}))
		})
	secrets, err := s.Deployer.ReadSecretMatcher(ctx, record)
	if err != nil {
		return nil, err
	}
	response := &cirrusv1.ListLeasesResponse{UnreachableHosts: unreachable}
	for host, hostResponse := range hostResponses {
		response.TotalCount += int32(hostResponse.Msg.TotalCount)
		for _, lease := range hostResponse.Msg.Leases {
			requestID, method, path, client := requestlog.Head(lease.Head).Redact(secrets).Split()
			response.Leases = append(response.Leases, &cirrusv1.Lease{
				Id:        strconv.FormatUint(lease.Id, 10),
				Revision:  metricsview.FormatRevision(lease.Revision),
				Instance:  lease.InstanceId,
				Host:      host,
				Owner:     lease.Owner,
				StartTime: lease.StartTime,
				Deadline:  lease.Deadline,
				RequestId: requestID,
				Method:    method,
				Path:      path,
				Client:    client,
			})
		}
	}
	sortByTime(response.Leases, (*cirrusv1.Lease).GetStartTime)
	return response, nil
}
