package nodes

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	membershipv1 "cirrus.example/cirrus/api/membership/v1"
	"cirrus.example/cirrus/api/membership/v1/membershipv1connect"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/peer"
	"cirrus.example/cirrus/internal/membership/wire"
)

// maxPendingOperations is the number of pending operations beyond which node writes wait for a later tick.
const maxPendingOperations = 1024

// detectorLoop runs a membership.Detector for one term of leadership. The
// goroutine of run owns all fields. Operations run on their own goroutines and
// return a function that applies their result.
type detectorLoop struct {
	*Service
	detector *membership.Detector
	// observedRevision is the store revision of the records that detector has seen.
	observedRevision int64
	controllers      map[string]*polledController
	routers          map[membership.Endpoint]*inspectedRouter
	operations       sync.WaitGroup
	pending          map[operationKey]bool
	completions      chan func()
}

type operationKey struct{ kind, target string }

type polledController struct {
	client *peer.Controller
	// polledAt is the send time of the last successful poll.
	polledAt time.Time
}

type inspectedRouter struct {
	client *peer.Router
	usedAt time.Time
}

func newDetectorLoop(s *Service) *detectorLoop {
	return &detectorLoop{
		Service:     s,
		detector:    membership.NewDetector(s.config.Timing),
		controllers: map[string]*polledController{},
		routers:     map[membership.Endpoint]*inspectedRouter{},
		pending:     map[operationKey]bool{},
		completions: make(chan func()),
	}
}

func (l *detectorLoop) run(ctx context.Context) {
	ticker := time.NewTicker(l.config.Timing.InspectInterval / 2)
	defer ticker.Stop()
	for tickedAt := time.Now().Add(-l.config.Timing.SuspectTimeout); ; {
		select {
		case <-ctx.Done():
			l.operations.Wait()
			l.closeUnusedClients(nil, 0)
			return
		case complete := <-l.completions:
			complete()
		case <-ticker.C:
			now := time.Now()
			l.observeRecords()
			l.observeHeartbeats(l.heartbeats.listRecent(l.computeMaxAge(tickedAt)), now)
			tickedAt = now
			l.startActions(ctx, l.detector.Tick(time.Now()))
			peers := l.config.ListPeers()
			for _, address := range peers {
				l.pollController(ctx, address)
			}
			l.closeUnusedClients(peers, time.Minute)
		}
	}
}

func (l *detectorLoop) observeRecords() {
	previousRevision := l.observedRevision
	if l.store.GetRevision() == previousRevision {
		return
	}
	var nodes []*clusterv1.NodeRecord
	var witnesses *clusterv1.WitnessRecord
	var hasUnregisteredRouter bool
	l.store.View(func(revision int64) {
		hasUnregisteredRouter = slices.ContainsFunc(l.store.FormerNodes.List(), func(former *clusterv1.FormerNodeRecord) bool {
			record := l.store.Nodes.Get(former.Node.Name)
			return former.Node.Role == clusterv1.NodeRole_NODE_ROLE_ROUTER && (record == nil || record.State == clusterv1.NodeState_NODE_STATE_REMOVED)
		})
		l.observedRevision, nodes, witnesses = revision, l.store.Nodes.List(), l.store.Witnesses.Get(store.SingletonKey)
	})
	now := time.Now()
	for _, record := range nodes {
		if record.StoreRevision > previousRevision && record.Role != clusterv1.NodeRole_NODE_ROLE_CONTROLLER {
			l.detector.ObserveNode(wire.DecodeRecord(record), now)
		}
	}
	l.detector.ObserveUnregisteredRouters(hasUnregisteredRouter)
	l.detector.ObserveWitnesses(wire.DecodeWitnessRecord(witnesses))
}

// computeMaxAge returns the age of the oldest heartbeat that a poll needs. The
// overlap with the previous poll covers the delay of the request.
func (l *detectorLoop) computeMaxAge(previousPoll time.Time) time.Duration {
	return min(time.Since(previousPoll), heartbeatRetention) + l.config.Timing.InspectInterval/2
}

func (l *detectorLoop) observeHeartbeats(heartbeats []*membershipv1.Heartbeat, listedAt time.Time) {
	for _, message := range heartbeats {
		heartbeat := membership.Heartbeat{Name: message.Name, ProcessID: message.ProcessId, WitnessVersion: message.WitnessVersion}
		l.detector.ObserveHeartbeat(heartbeat, listedAt.Add(-time.Duration(message.AgeNanoseconds)))
	}
}

// startOperation runs operation unless one with the same key is pending, and
// then, if it succeeded, onSuccess. The Detector repeats failed operations.
func (l *detectorLoop) startOperation(ctx context.Context, key operationKey, operation func() error, onSuccess func()) {
	if l.pending[key] {
		return
	}
	l.pending[key] = true
	l.operations.Go(func() {
		err := operation()
		complete := func() {
			delete(l.pending, key)
			if err != nil {
				slog.Debug("failure detector operation failed", "operation", key.kind, "target", key.target, "error", err)
				return
			}
			onSuccess()
		}
		select {
		case l.completions <- complete:
		case <-ctx.Done():
		}
	})
}

func (l *detectorLoop) startActions(ctx context.Context, actions membership.Actions) {
	for _, inspection := range actions.Inspections {
		l.inspectRouter(ctx, inspection)
	}
	if record := actions.WitnessWrite; record != nil {
		l.startOperation(ctx, operationKey{kind: "write witnesses"}, func() error {
			txn := l.store.Begin()
			l.store.Witnesses.Expect(txn, store.SingletonKey, record.Revision)
			l.store.Witnesses.Put(txn, store.SingletonKey, wire.EncodeWitnessRecord(*record))
			_, err := txn.Commit(ctx)
			return err
		}, func() {
			slog.Info("witness sets changed", "members", record.Current.Members, "retired_sets", len(record.Retired))
		})
	}
	for _, record := range actions.Writes {
		if len(l.pending) >= maxPendingOperations {
			break
		}
		l.startOperation(ctx, operationKey{"write node", record.Name}, func() error { return l.nodes.writeRecord(ctx, record) }, func() {
			switch {
			case record.OpenRequestsKnown && record.Role == membership.RoleRouter:
				slog.Info("the requests of a removed router have ended", "name", record.Name)
			case record.OpenRequestsKnown:
				slog.Info("routers reported their requests on a fenced host", "name", record.Name, "services", len(record.OpenRequests))
			default:
				l.transitionCount.WithLabelValues(record.State.String()).Inc()
				slog.Warn("node state changed", "name", record.Name, "state", record.State)
			}
		})
	}
}

func (l *detectorLoop) inspectRouter(ctx context.Context, inspection membership.Inspection) {
	router := l.routers[inspection.Router]
	if router == nil {
		router = &inspectedRouter{client: peer.NewRouter(l.config.Identity, inspection.Router)}
		l.routers[inspection.Router] = router
	}
	router.usedAt = time.Now()
	var response *connect.Response[membershipv1.InspectResponse]
	l.startOperation(ctx, operationKey{"inspect router", inspection.Router.Name + "@" + inspection.Router.Address}, func() error {
		return router.client.Call(ctx, l.config.Timing.SuspectTimeout, func(ctx context.Context, client membershipv1connect.WitnessServiceClient) (err error) {
			response, err = client.Inspect(ctx, connect.NewRequest(wire.EncodeInspectRequest(inspection.Request)))
			return err
		})
	}, func() { l.detector.ApplyInspection(inspection, wire.DecodeInspectReply(response.Msg), time.Now()) })
}

func (l *detectorLoop) pollController(ctx context.Context, address string) {
	controller := l.controllers[address]
	if controller == nil {
		controller = &polledController{client: peer.NewController(l.config.Identity, address)}
		l.controllers[address] = controller
	}
	sentAt := time.Now()
	if sentAt.Sub(controller.polledAt) < l.config.Timing.InspectInterval {
		return
	}
	request := &membershipv1.ListHeartbeatsRequest{MaxAgeNanoseconds: l.computeMaxAge(controller.polledAt).Nanoseconds()}
	var response *connect.Response[membershipv1.ListHeartbeatsResponse]
	l.startOperation(ctx, operationKey{"poll controller", address}, func() error {
		return controller.client.Call(ctx, l.config.Timing.SuspectTimeout, func(ctx context.Context, client membershipv1connect.MembershipServiceClient) (err error) {
			response, err = client.ListHeartbeats(ctx, connect.NewRequest(request))
			return err
		})
	}, func() {
		controller.polledAt = sentAt
		l.observeHeartbeats(response.Msg.Heartbeats, time.Now())
	})
}

// closeUnusedClients closes the clients of controllers outside peers and of routers unused for idleTimeout.
func (l *detectorLoop) closeUnusedClients(peers []string, idleTimeout time.Duration) {
	for address, controller := range l.controllers {
		if !slices.Contains(peers, address) {
			controller.client.Close()
			delete(l.controllers, address)
		}
	}
	for endpoint, router := range l.routers {
		if time.Since(router.usedAt) >= idleTimeout {
			router.client.Close()
			delete(l.routers, endpoint)
		}
	}
}
