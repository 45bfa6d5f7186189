package agent

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	membershipv1 "cirrus.example/cirrus/api/membership/v1"
	"cirrus.example/cirrus/api/membership/v1/membershipv1connect"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/wire"
)

// callController calls the selected controller. It selects the next one for
// later calls if this call fails or takes half of the renewal interval.
func (a *Agent) callController(ctx context.Context, timeout time.Duration, call func(context.Context, membershipv1connect.MembershipServiceClient) error) error {
	address, client := a.controllers.getSelected()
	selectNext := func() { a.controllers.selectNext(address) }
	defer time.AfterFunc(a.config.Timing.RenewInterval/2, selectNext).Stop()
	err := client.Call(ctx, timeout, call)
	if err != nil {
		selectNext()
	}
	return err
}

// renewWithControllers sends one renewal per RenewInterval, and more while they
// fail. A slow call overlaps with the next instead of being cancelled: on an
// overloaded machine every call is slow, and a late reply still extends the lease.
func (a *Agent) renewWithControllers(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	interval := a.config.Timing.RenewInterval
	retryPeriod := interval * 3 / 5
	// The period starts short, so that the nodes of a starting cluster register
	// and learn the witness set without delay.
	for period := interval / 10; ctx.Err() == nil; period = min(period*3/2, interval) {
		start, result := time.Now(), make(chan error, 1)
		calls.Go(func() { result <- a.renewOnce(ctx, a.config.Timing.AdmissionLease) })
		select {
		case err := <-result:
			delay := period
			if err != nil {
				delay = min(period, retryPeriod)
			}
			waitForSignal(ctx, a.renewSignal, delay-time.Since(start))
		case <-time.After(retryPeriod):
		}
	}
}

func (a *Agent) renewOnce(ctx context.Context, timeout time.Duration) error {
	a.mutex.Lock()
	request := a.lease.BuildRenewRequest()
	a.mutex.Unlock()
	if a.config.GetProblem != nil {
		request.Problem = a.config.GetProblem()
	}
	request.LacksSnapshots = a.config.LacksSnapshots != nil && a.config.LacksSnapshots()
	request.LacksDiskSpace = a.config.LacksDiskSpace != nil && a.config.LacksDiskSpace()
	sentAt := a.readClock()
	var reply membership.RenewReply
	err := a.callController(ctx, timeout, func(ctx context.Context, client membershipv1connect.MembershipServiceClient) error {
		message := wire.EncodeRenewRequest(request)
		message.ClusterId = a.config.Controllers.GetClusterID()
		response, err := client.Renew(ctx, connect.NewRequest(message))
		if err != nil {
			return err
		}
		// A router without a grant follows no feed, and so would never notice that its cluster was replaced.
		mustBind := response.Msg.Verdict == membershipv1.Verdict_VERDICT_GRANTED || message.ClusterId != ""
		if mustBind && !a.config.Controllers.BindCluster(response.Msg.ClusterId) {
			return fmt.Errorf("the controller's cluster_id %q differs from this node's %q", response.Msg.ClusterId, a.config.Controllers.GetClusterID())
		}
		reply = wire.DecodeRenewReply(response.Msg)
		return nil
	})
	a.updateLease(func(lease *membership.Lease) {
		previous := lease.Status().Incarnation
		lease.ApplyRenewal(reply, sentAt)
		if current := lease.Status().Incarnation; previous != 0 && current != previous {
			slog.Warn("the node was fenced and has registered again", "incarnation", current)
		}
		if reply.Verdict == membership.NameInUse && reply.Incarnation > request.ConflictingIncarnation {
			// Every restart gets this answer once.
			sendSignal(a.renewSignal)
		} else if ctx.Err() == nil && (err == nil || previous == 0 || lease.NeedsWitnesses(a.readClock())) {
			a.logRenewalLocked(reply.Verdict, err)
		}
	})
	// A machine with several addresses is recognized by the controller that saw the registered SourceIP.
	if reply.Verdict == membership.NameInUse && reply.Incarnation == request.ConflictingIncarnation {
		address, _ := a.controllers.getSelected()
		a.controllers.selectNext(address)
	}
	if reply.Verdict == membership.NodeRemoved {
		a.removed.trigger()
	}
	// A process that starts on a removed data directory waits instead of
	// exiting, so that its supervisor does not restart it in a loop.
	if reply.Verdict == membership.NodeRemoved && request.Incarnation != 0 {
		a.removal.trigger()
	}
	return err
}

// logRenewalLocked logs the outcome of a renewal if it differs from the last one.
func (a *Agent) logRenewalLocked(verdict membership.Verdict, err error) {
	var problem string
	var attributes []any
	switch {
	case connect.CodeOf(err) == connect.CodeInvalidArgument:
		problem, attributes = "the controller rejects the registration", []any{"error", err}
	case err != nil:
		problem, attributes = "no controller renews the lease", []any{"error", err}
	case verdict == membership.NameInUse:
		problem = "another process is registered under this name; waiting until it is known to be gone. A cloned machine needs its own cirrus join"
	case verdict == membership.NodeRemoved:
		problem = node.ErrRemoved.Error()
	}
	if problem == a.lastProblem {
		return
	}
	if a.lastProblem = problem; problem == "" {
		slog.Info("a controller renews the lease")
	} else {
		slog.Warn(problem, attributes...)
	}
}

// ConfirmReplica tells the controllers, in the background, that this host holds
// the records and snapshots of a shard whose record lists it in joining.
func (a *Agent) ConfirmReplica(shardIndexes ...uint32) {
	a.mutex.Lock()
	for _, index := range shardIndexes {
		a.unconfirmedShards[index] = true
	}
	a.mutex.Unlock()
	sendSignal(a.confirmSignal)
}

func (a *Agent) sendConfirmations(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.confirmSignal:
		}
		a.mutex.Lock()
		shardIndexes := slices.Sorted(maps.Keys(a.unconfirmedShards))
		clear(a.unconfirmedShards)
		a.mutex.Unlock()
		if len(shardIndexes) == 0 {
			continue
		}
		err := a.callController(ctx, a.config.Timing.AdmissionLease, func(ctx context.Context, client membershipv1connect.MembershipServiceClient) error {
			_, err := client.ConfirmReplicas(ctx, connect.NewRequest(&membershipv1.ConfirmReplicasRequest{Shards: shardIndexes}))
			return err
		})
		if err != nil && waitForSignal(ctx, nil, a.config.Timing.RenewInterval) {
			a.ConfirmReplica(shardIndexes...)
		}
	}
}
