package quorum

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/api/cluster/v1/clusterv1connect"
	"cirrus.example/cirrus/api/controller/v1/controllerv1connect"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/peer"
	"cirrus.example/cirrus/internal/membership/wire"
)

// Recorders are the few hosts and routers that store the controllers' progress before
// a change is acknowledged. A read quorum of them overlaps every write quorum, so it
// reveals a rolled-back disk even if the controller that has the change is down.

var errNoRecorders = errors.New("no host or router has recorded the store's progress")

// nameSet holds node names.
type nameSet map[string]bool

func (s nameSet) countNodes(nodes []*clusterv1.NodeEndpoint) int {
	return len(nodes) - len(s.listMissing(nodes))
}

func (s nameSet) listMissing(nodes []*clusterv1.NodeEndpoint) (names []string) {
	for _, endpoint := range nodes {
		if !s[endpoint.Name] {
			names = append(names, endpoint.Name)
		}
	}
	return names
}

// computeWriteQuorum returns a majority of recorderCount, but only one of two.
func computeWriteQuorum(recorderCount int) int {
	if recorderCount <= 2 {
		return min(recorderCount, 1)
	}
	return recorderCount/2 + 1
}

// computeReadQuorum overlaps a write quorum in two recorders if there are at least three,
// because one may share the machine, and so the rollback, of a controller.
func computeReadQuorum(recorderCount int) int {
	return min(recorderCount, recorderCount-computeWriteQuorum(recorderCount)+2)
}

// hasQuorum reports whether answered has a quorum of both sets of record, which may be nil.
func hasQuorum(record *clusterv1.RecorderRecord, answered nameSet, computeQuorum func(recorderCount int) int) bool {
	return answered.countNodes(record.GetCurrent()) >= computeQuorum(len(record.GetCurrent())) &&
		answered.countNodes(record.GetPrevious()) >= computeQuorum(len(record.GetPrevious()))
}

func listRecorders(record *clusterv1.RecorderRecord) []*clusterv1.NodeEndpoint {
	return slices.Concat(record.GetCurrent(), record.GetPrevious())
}

// selectRecorders chooses like the selection of witnesses, but among hosts too. It returns
// current if no node is in service.
func selectRecorders(nodes []*clusterv1.NodeRecord, current []*clusterv1.NodeEndpoint) []*clusterv1.NodeEndpoint {
	var candidates []membership.Identity
	roles := map[string]clusterv1.NodeRole{}
	isSingleMachine := !slices.ContainsFunc(nodes, func(record *clusterv1.NodeRecord) bool { return record.Machine != nodes[0].Machine })
	for _, record := range nodes {
		// Most suspicions pass, and a smaller set tolerates fewer lost machines after a power loss.
		isSuspectRecorder := record.State == clusterv1.NodeState_NODE_STATE_SUSPECT &&
			slices.ContainsFunc(current, func(recorder *clusterv1.NodeEndpoint) bool { return recorder.Name == record.Name })
		if !store.IsInService(record) && !isSuspectRecorder {
			continue
		}
		candidate := wire.DecodeRecord(record).Identity
		if isSingleMachine {
			candidate.Machine = candidate.Name // Its nodes still restart one by one.
		}
		candidates, roles[record.Name] = append(candidates, candidate), record.Role
	}
	if len(candidates) == 0 {
		return current
	}
	var currentSet membership.WitnessSet
	for _, recorder := range current {
		currentSet.Members = append(currentSet.Members, membership.WitnessMember{Endpoint: membership.Endpoint{Name: recorder.Name}})
	}
	var selected []*clusterv1.NodeEndpoint
	for _, member := range membership.SelectWitnesses(candidates, currentSet) {
		selected = append(selected, &clusterv1.NodeEndpoint{Name: member.Name, Role: roles[member.Name], ClusterAddress: member.Address})
	}
	return selected
}

// recorderReplaceTimeout is how long a suspect node stays a recorder. A silent host is fenced
// after about that time, but a silent router stays suspect until an operator removes it.
const recorderReplaceTimeout = 10 * time.Second

// minTolerantRecorderCount is the smallest set whose read quorum tolerates the loss of a recorder.
const minTolerantRecorderCount = 4

// replaceSilentRecorders is selectRecorders without the nodes whose suspicion has expired, as long as
// minTolerantRecorderCount remain. The silent ones may be the first victims of a power loss, and return.
func replaceSilentRecorders(nodes []*clusterv1.NodeRecord, current []*clusterv1.NodeEndpoint, hasExpired func(name string) bool) []*clusterv1.NodeEndpoint {
	selected := selectRecorders(nodes, current)
	for _, recorder := range current {
		if !hasExpired(recorder.Name) {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(nodes), func(node *clusterv1.NodeRecord) bool { return node.Name == recorder.Name })
		if replaced := selectRecorders(others, current); len(replaced) >= min(len(selected), minTolerantRecorderCount) {
			nodes, selected = others, replaced
		}
	}
	return selected
}

// retainCrashedRecorders is replaceSilentRecorders for which a crashed host is silent too. It keeps
// none in a set below minTolerantRecorderCount, whose read quorum would need that host. A dead host may
// never return, and raises the write quorum, so it stays only while a single recorder would be left.
func retainCrashedRecorders(nodes []*clusterv1.NodeRecord, current []*clusterv1.NodeEndpoint, hasExpired func(name string) bool) []*clusterv1.NodeEndpoint {
	withoutCrashed := replaceSilentRecorders(nodes, current, hasExpired)
	candidates, hasCrashed := slices.Clone(nodes), nameSet{}
	for index, record := range nodes {
		isDown := record.State == clusterv1.NodeState_NODE_STATE_FENCED || (record.State == clusterv1.NodeState_NODE_STATE_DEAD && len(withoutCrashed) == 1)
		if isDown && !record.Draining { // A graceful stop is a drain.
			candidates[index], hasCrashed[record.Name] = proto.CloneOf(record), true
			candidates[index].State = clusterv1.NodeState_NODE_STATE_SUSPECT
		}
	}
	selected := replaceSilentRecorders(candidates, current, func(name string) bool { return hasCrashed[name] || hasExpired(name) })
	if len(selected) >= minTolerantRecorderCount {
		return selected
	}
	return withoutCrashed
}

// suspicionTimes has, by node name, when this controller first saw the node's current suspicion.
type suspicionTimes struct{ sync.Map }

func (s *suspicionTimes) observeNode(name string, record *clusterv1.NodeRecord) {
	if record.GetState() == clusterv1.NodeState_NODE_STATE_SUSPECT {
		s.LoadOrStore(name, time.Now())
	} else {
		s.Delete(name)
	}
}

func (s *suspicionTimes) hasExpired(name string) bool {
	since, isSuspect := s.Load(name)
	return isSuspect && time.Since(since.(time.Time)) >= recorderReplaceTimeout
}

// readRecorders merges the recorders' progress into m.progress, and returns nil if a read quorum has answered.
func (m *Member) readRecorders(ctx context.Context) error {
	known := m.progress.Get()
	if len(known.Recorders.GetCurrent()) == 0 {
		return errNoRecorders
	}
	answered := callNodes(ctx, listRecorders(known.Recorders), func(recorder *clusterv1.NodeEndpoint) error {
		recorded, err := m.readProgress(ctx, recorder)
		if err == nil && recorded.ClusterId != known.ClusterId {
			return errors.New("the recorder has an empty disk or belongs to another cluster")
		}
		m.progress.Merge(recorded)
		return err
	}, func(nameSet) bool { return false })
	if m.progress.Get().Recorders.GetStoreRevision() != known.Recorders.StoreRevision {
		return m.readRecorders(ctx) // The set has changed, and later writes went to its successor.
	}
	if !hasQuorum(known.Recorders, answered, computeReadQuorum) {
		return fmt.Errorf("nodes %v do not report the store's progress", answered.listMissing(listRecorders(known.Recorders)))
	}
	return nil
}

func (m *Member) readProgress(ctx context.Context, target *clusterv1.NodeEndpoint) (recorded *clusterv1.LogProgress, err error) {
	err = m.getNodeClient(target).Call(ctx, pollTimeout, func(ctx context.Context, services nodeServices) error {
		response, err := services.GetProgress(ctx, connect.NewRequest(&clusterv1.GetProgressRequest{}))
		if err == nil {
			recorded = response.Msg
		}
		return err
	})
	return recorded, err
}

// nodeServices calls one node. Only a controller serves the QuorumService.
type nodeServices struct {
	clusterv1connect.ProgressServiceClient
	controllerv1connect.QuorumServiceClient
}

type clientKey struct {
	server  pki.Peer
	address string
}

func (m *Member) getNodeClient(target *clusterv1.NodeEndpoint) *peer.Client[nodeServices] {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	key := clientKey{wire.DecodePeer(target), target.ClusterAddress}
	if m.nodeClients[key] == nil {
		m.nodeClients[key] = peer.NewClient(m.config.Identity, key.server, key.address, func(client connect.HTTPClient, url string, _ ...connect.ClientOption) nodeServices {
			if key.server.Role == pki.RoleController && key.server.Name == m.config.Identity.Name {
				return nodeServices{m.progress, m}
			}
			noCompression := connect.WithAcceptCompression("gzip", nil, nil)
			return nodeServices{clusterv1connect.NewProgressServiceClient(client, url, noCompression), controllerv1connect.NewQuorumServiceClient(client, url, noCompression)}
		})
	}
	return m.nodeClients[key]
}

// callNodes runs call for all targets at once. It returns those for which it has succeeded
// as soon as isEnough accepts them, every call has ended, or ctx ends. The other calls continue.
func callNodes(ctx context.Context, targets []*clusterv1.NodeEndpoint, call func(*clusterv1.NodeEndpoint) error, isEnough func(nameSet) bool) nameSet {
	type result struct {
		name string
		err  error
	}
	results := make(chan result, len(targets))
	for _, target := range targets {
		go func() { results <- result{target.Name, call(target)} }()
	}
	succeeded := nameSet{}
	for pendingCount := len(targets); pendingCount > 0 && !isEnough(succeeded); pendingCount-- {
		select {
		case next := <-results:
			if next.err == nil {
				succeeded[next.name] = true
			} else {
				slog.Debug("a node did not confirm the store's progress", "name", next.name, "error", next.err)
			}
		case <-ctx.Done():
			return succeeded
		}
	}
	return succeeded
}
