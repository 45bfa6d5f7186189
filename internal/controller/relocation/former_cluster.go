package relocation

import (
	"context"
	"slices"
	"strings"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/membership"
)

// The former cluster serves a request only through one of its routers and one of its hosts,
// whose lease only its own witnesses renew. This file derives when that has become impossible.

// routerWaitTimeout covers a router's wait for its old controllers, its exit and its restart.
const routerWaitTimeout = 20 * time.Second

// survey describes the nodes that have not moved.
type survey struct {
	// pendingRouters and refusingRouters are sorted.
	pendingRouters, refusingRouters []string
	// mayAdmitLater means that a stopped router, if it started now, could find a host with an admission lease.
	mayAdmitLater bool
	// mayHaveRequests means that a pending router may have open requests on a pending host.
	mayHaveRequests bool
	// mayRunBeside means the same if either refuses this cluster. No lease then has to expire, since its controllers may run.
	mayRunBeside bool
}

func (a *Announcer) surveyFormerCluster() (result survey) {
	var hasPendingHost, hasRefusingHost, hasStoppedRouter bool
	var witnessCounts []uint32
	for _, record := range a.Store.FormerNodes.List() {
		switch state := a.getAnswer(record.Node.Name).state; {
		case state == stateFollowing:
		case record.Node.Role != clusterv1.NodeRole_NODE_ROLE_ROUTER:
			hasRefusingHost = hasRefusingHost || state == stateRefused
			hasPendingHost = hasPendingHost || (state == statePending && !record.IsStopped)
		case record.IsStopped:
			hasStoppedRouter = true
		case state == stateRefused:
			result.refusingRouters = append(result.refusingRouters, record.Node.Name)
		default:
			result.pendingRouters = append(result.pendingRouters, record.Node.Name)
			if record.WitnessCount > 0 {
				witnessCounts = append(witnessCounts, record.WitnessCount)
			}
		}
	}
	hasRefusingRouter := len(result.refusingRouters) > 0
	result.mayRunBeside = (hasRefusingRouter && (hasRefusingHost || hasPendingHost)) || (hasRefusingHost && len(result.pendingRouters) > 0)
	slices.Sort(result.pendingRouters)
	slices.Sort(result.refusingRouters)

	a.mutex.Lock()
	defer a.mutex.Unlock()
	now, timing := time.Now(), membership.DefaultTiming()
	if a.routerSeenAt.IsZero() || len(result.pendingRouters) > 0 {
		a.routerSeenAt = now
	}
	if a.quorumSeenAt.IsZero() || (len(witnessCounts) > 0 && 2*len(witnessCounts) > int(slices.Min(witnessCounts))) {
		a.quorumSeenAt = now
	}
	result.mayAdmitLater = hasPendingHost && hasStoppedRouter && now.Sub(a.routerSeenAt) < timing.FenceDelay()+minAnnounceInterval
	result.mayHaveRequests = hasPendingHost && len(result.pendingRouters) > 0 && now.Sub(a.quorumSeenAt) < timing.DeathDelay()+minAnnounceInterval
	return result
}

// CheckRegistration returns an error while the named host must not register, because the former cluster may hold
// slots of the same caps. A cluster that has only new nodes, as in a test of a backup, has caps of its own.
func (a *Announcer) CheckRegistration(hostName string) error {
	if !a.hasAnyMoved.Load() && a.Store.FormerNodes.Get(hostName) == nil {
		return nil
	}
	switch former := a.surveyFormerCluster(); {
	case former.mayRunBeside:
		return rpcerror.NewUnavailable("hosts wait while routers from before the restore may have requests on hosts that have not moved: %s; restart those routers with --controllers first",
			strings.Join(slices.Concat(former.refusingRouters, former.pendingRouters), ", "))
	case former.mayHaveRequests:
		return rpcerror.NewUnavailable("hosts wait while routers from before the restore may have requests on missing hosts: %s; run cirrus node remove for those that are gone",
			strings.Join(former.pendingRouters, ", "))
	case former.mayAdmitLater:
		return rpcerror.NewUnavailable("hosts wait until the admission leases of the missing hosts have expired")
	}
	return nil
}

// WaitForRouters returns nil once no router can serve the records from before the restore.
func (a *Announcer) WaitForRouters(ctx context.Context) error {
	for startTime := time.Now(); ; sleepFor(ctx, minAnnounceInterval/5) {
		former := a.surveyFormerCluster()
		running := slices.Concat(former.pendingRouters, former.refusingRouters)
		switch {
		case len(running) == 0 && !former.mayAdmitLater:
			return nil
		case len(running) > 0 && (ctx.Err() != nil || time.Since(startTime) > routerWaitTimeout):
			return rpcerror.NewFailedPrecondition("routers from before the restore may still serve old revisions: %s (see cirrus nodes); an operator must start them, restart them with --controllers, or run cirrus node remove for those that are gone",
				strings.Join(running, ", "))
		case ctx.Err() != nil:
			return ctx.Err()
		}
	}
}
