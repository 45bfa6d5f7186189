package nodes

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/wire"
)

// replicaCopyTimeout bounds the time that DrainNode and RemoveNode wait for the copies of a host's replicas. The host itself waits without a limit.
const replicaCopyTimeout = 10 * time.Minute

// ErrLastInService is why RemoveNode refuses the only host, or the only router, that is in service.
var ErrLastInService = errors.New("no other node of the role is in service")

var errOnlyCopy = errors.New("the other hosts in service have not copied all its snapshots")

// FindOtherInService returns a node in service that has the role of the named one, or nil.
func (s *Service) FindOtherInService(name string) *clusterv1.NodeRecord {
	role := s.store.Nodes.Get(name).GetRole()
	for _, other := range s.store.Nodes.List() {
		if other.Name != name && other.Role == role && store.IsInService(other) {
			return other
		}
	}
	return nil
}

// DrainNode makes a host or router hand over its duties and take no new ones,
// also after a restart. With draining false it undoes that and the pending removal of a silent host,
// and fails the calls that wait to begin a drain or removal.
// A draining host admits nothing, so unless it is the last in service,
// its drain begins only once each of its shards has a copy on another host. startRevision is for retryWhileOnlyCopy. Errors have Connect codes.
func (s *Service) DrainNode(ctx context.Context, name string, draining bool, startRevision int64) error {
	setDraining := func(txn *store.Transaction, record *membership.Record) error {
		if record.State == membership.Removed {
			return connect.NewError(connect.CodeNotFound, fmt.Errorf("node %q was removed", name))
		}
		if !draining && record.RemovalRequested && (record.State == membership.Active || record.Phase != membership.Running) {
			return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("node %q is shutting down for its removal, which cannot be cancelled; join it again afterwards", name))
		}
		if !draining {
			s.store.DrainCancellations.Put(txn, name, &controllerv1.DrainCancellationRecord{})
		}
		record.DrainRequested = draining
		record.RemovalRequested, record.DeclaredGone = record.RemovalRequested && draining, record.DeclaredGone && draining
		return nil
	}
	if draining {
		err := s.retryWhileOnlyCopy(ctx, name, "drain", startRevision, func(txn *store.Transaction, record *membership.Record) error {
			if err := s.expectSuccessors(txn, name); err != nil {
				return err
			}
			if _, err := s.checkServiceCopies(ctx, name, 1); err != nil {
				return err
			}
			return setDraining(txn, record)
		})
		if !errors.Is(err, ErrLastInService) {
			return err
		}
	}
	return s.updateNode(ctx, name, setDraining)
}

// RemoveNode removes a host or router for good. A running node first drains and
// exits, so that no stream is cut. A draining host admits nothing, so its drain begins only once
// each of its shards has a copy on another host. A silent host is removed once its survival
// deadline has passed, and a silent router once no host has a session with it. If that takes too long,
// RemoveNode returns an error and the removal continues. isGone is the operator's word that
// the node has stopped, for Record.RequestRemoval. startRevision is for retryWhileOnlyCopy. Errors have Connect codes.
func (s *Service) RemoveNode(ctx context.Context, name string, isGone bool, startRevision int64) error {
	copyDeadline := time.Now().Add(replicaCopyTimeout)
	if err := s.retryWhileOnlyCopy(ctx, name, "removal", startRevision, s.newRemovalUpdate(ctx, name, isGone)); err != nil {
		return err
	}
	timing := s.config.Timing
	var sessionError error
	var sessionQueryTime time.Time
	for startTime := time.Now(); ; {
		record := wire.DecodeRecord(s.store.Nodes.Get(name))
		state, timeout := record.State, s.computeFenceTimeout()
		if state == membership.Removed {
			return nil
		}
		if !record.RemovalRequested {
			return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("the removal of node %q was cancelled", name))
		}
		isSilentRouter := state == membership.Suspect && !record.DeclaredGone &&
			s.store.Nodes.Get(name).GetRole() == clusterv1.NodeRole_NODE_ROLE_ROUTER
		if isSilentRouter && s.config.CountRouterSessions != nil && time.Since(sessionQueryTime) >= sessionQueryInterval {
			sessionError, sessionQueryTime = s.declareRouterGone(ctx, name), time.Now()
		}
		if state != membership.Active {
			timeout += timing.DeathDelay()
		}
		isCopying := state == membership.Active && record.RemovalRequested && record.Phase == membership.Running && s.hasUncopiedReplicas(name)
		if isCopying && time.Now().Before(copyDeadline) {
			startTime = time.Now()
		}
		if time.Since(startTime) < timeout && waitForTimeout(ctx, timing.InspectInterval/4) {
			continue
		}
		if isSilentRouter && sessionError != nil {
			return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(
				"router %q is silent but may still have streams (%w); it drains if it returns, or use --force if it is gone", name, sessionError))
		}
		reason := "the routers have not confirmed that it is silent"
		if isCopying {
			reason = "other hosts are still copying its snapshots (stop it with SIGTERM to skip that)"
		} else if state == membership.Active {
			reason = "it is waiting for its open streams to end, or no witness confirms that it is silent"
		} else if !record.DeclaredGone {
			reason = "it is silent but may still run (use --force if it is gone)"
		}
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("node %q is not removed yet, because %s; the removal continues in the background", name, reason))
	}
}

// computeFenceTimeout returns the time within which a silent host is fenced if its witnesses answer.
func (s *Service) computeFenceTimeout() time.Duration {
	return 2 * (s.config.Timing.SuspectTimeout + s.config.Timing.FenceDelay())
}

// retryWhileOnlyCopy repeats updateNode while update returns errOnlyCopy, for up to replicaCopyTimeout or until
// the node's drain is cancelled after the store revision startRevision, which is the current one if zero.
// It fails earlier for a silent host that the witnesses do not confirm as dead. operation names the request in the error.
func (s *Service) retryWhileOnlyCopy(ctx context.Context, name, operation string, startRevision int64, update func(*store.Transaction, *membership.Record) error) error {
	deadline := time.Now().Add(replicaCopyTimeout)
	currentRevision, err := s.store.Sync(ctx)
	if err != nil {
		return convertError(err)
	}
	if startRevision <= 0 || startRevision > currentRevision {
		startRevision = currentRevision
	}
	request := func() error {
		return s.updateNode(ctx, name, func(txn *store.Transaction, record *membership.Record) error {
			cancellation, err := s.store.DrainCancellations.Read(ctx, name)
			if err != nil {
				return err
			}
			if cancellation.GetStoreRevision() > startRevision {
				return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("the %s of node %q was cancelled before it began", operation, name))
			}
			s.store.DrainCancellations.Expect(txn, name, cancellation.GetStoreRevision())
			return update(txn, record)
		})
	}
	err = request()
	silenceTimeout := s.computeFenceTimeout() + s.config.Timing.DeathDelay()
	for silenceStart := time.Now(); errors.Is(err, errOnlyCopy); {
		if !isSilent(s.store.Nodes.Get(name)) {
			silenceStart = time.Now()
		}
		if time.Now().After(deadline) || time.Since(silenceStart) > silenceTimeout || !waitForTimeout(ctx, s.config.Timing.InspectInterval) {
			return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(
				"the %s of node %q has not begun, because %w; repeat the command (to skip the copies, first stop the node with SIGTERM, or remove it with --force if it is gone)", operation, name, err))
		}
		err = request()
		if errors.Is(err, ErrLastInService) && slices.ContainsFunc(s.store.Nodes.List(), mayHostReturn) {
			err = errOnlyCopy // The successor may be restarting.
		}
	}
	return err
}

// newRemovalUpdate returns the update that stores the request, which starts the node's drain. It fails like expectSuccessors and checkFailedRebuilds.
func (s *Service) newRemovalUpdate(ctx context.Context, name string, isGone bool) func(*store.Transaction, *membership.Record) error {
	return func(txn *store.Transaction, record *membership.Record) error {
		if !isGone || store.IsInService(s.store.Nodes.Get(name)) {
			if err := s.expectSuccessors(txn, name); err != nil {
				return err
			}
			if err := s.checkFailedRebuilds(ctx, name); err != nil {
				return err
			}
		}
		record.RequestRemoval(isGone)
		return nil
	}
}

// expectSuccessors makes txn conditional on the nodes that take over from the named one.
// It fails with ErrLastInService or errOnlyCopy if a drain of that node would cause an outage.
func (s *Service) expectSuccessors(txn *store.Transaction, name string) error {
	if record := s.store.Nodes.Get(name); !store.IsInService(record) {
		if s.mayReturnWithOnlyCopy(record) {
			return errOnlyCopy
		}
		return nil
	}
	other := s.FindOtherInService(name)
	if other == nil {
		return ErrLastInService
	}
	successors, err := s.findSuccessors(name)
	if err != nil {
		return err
	}
	successors[other.Name] = other.StoreRevision
	for successor, revision := range successors {
		s.store.Nodes.Expect(txn, successor, revision) // A concurrent call may drain or remove it.
	}
	return nil
}

// updateNode applies an operator's change to the record of a node.
func (s *Service) updateNode(ctx context.Context, name string, update func(*store.Transaction, *membership.Record) error) error {
	if _, err := s.store.Sync(ctx); err != nil {
		return convertError(err)
	}
	_, err := s.store.Update(ctx, func(txn *store.Transaction) error {
		previous := wire.DecodeRecord(s.store.Nodes.Get(name))
		if previous.State == membership.Unregistered {
			return connect.NewError(connect.CodeNotFound, fmt.Errorf("no host or router is named %q", name))
		}
		record := previous
		err := update(txn, &record)
		// Rewriting a Suspect record restarts the wait before the host is fenced.
		if record.DrainRequested != previous.DrainRequested || record.RemovalRequested != previous.RemovalRequested || record.DeclaredGone != previous.DeclaredGone {
			s.nodes.putRecord(txn, record)
		}
		return err
	})
	return convertError(err)
}
