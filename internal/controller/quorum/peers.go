package quorum

import (
	"context"
	"errors"
	"expvar"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"go.etcd.io/raft/v3"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/api/controller/v1/controllerv1connect"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/util/atomicfile"
	"cirrus.example/cirrus/internal/util/version"
)

const (
	peerStateVersion = 1
	pollInterval     = 500 * time.Millisecond
	pollTimeout      = time.Second
	reclaimInterval  = time.Minute
)

// PeerStatus is the answer of the controller at Address.
type PeerStatus struct {
	*controllerv1.Status
	Address string
}

func getPeerStatePath(dataDir string) string {
	return filepath.Join(dataDir, "peers.json")
}

// loadPeerState treats an unusable file as absent, because Run rebuilds it.
func loadPeerState(dataDir string) *controllerv1.PeerState {
	state := &controllerv1.PeerState{}
	data, err := os.ReadFile(getPeerStatePath(dataDir))
	if err == nil {
		err = protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, state)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("ignoring the stored list of controllers", "error", err)
	}
	if err != nil || state.FormatVersion != peerStateVersion {
		return &controllerv1.PeerState{FormatVersion: peerStateVersion}
	}
	return state
}

// Run records how far each peer's log has come, as evidence for that peer's next
// start. It returns nil when ctx ends, and an error if the etcd member stops.
func (m *Member) Run(ctx context.Context) error {
	var saved *controllerv1.PeerState
	var statuses map[string]*PeerStatus
	reclamation := rate.Sometimes{Interval: reclaimInterval}
	for {
		reclamation.Do(func() {
			if err := m.server.Load().reclaimSpace(ctx); err != nil {
				slog.Error("cannot reclaim space in the full store", "error", err)
			}
		})
		if state := m.mergeState(statuses); !proto.Equal(state, saved) {
			data, err := protojson.Marshal(state)
			if err = errors.Join(err, atomicfile.Write(getPeerStatePath(m.config.DataDir), data, 0o600)); err != nil {
				slog.Error("cannot store the list of controllers", "error", err)
			}
			saved = state
		}
		select {
		case <-ctx.Done():
			return nil
		case <-m.server.Load().etcd.Server.StopNotify():
			return errStopped
		case <-time.After(pollInterval):
			statuses = m.PollPeers(ctx, false)
		}
	}
}

// mergeState adds the local member's progress and that in statuses, and returns a copy of the result.
func (m *Member) mergeState(statuses map[string]*PeerStatus) *controllerv1.PeerState {
	members := m.ListMembers()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	indexes := map[uint64]uint64{}
	maps.Copy(indexes, m.state.DurableIndexes)
	if server := m.server.Load(); server != nil && server.isReady() {
		// etcd applies an entry only after it is committed and in the local log. An index
		// that is merely acknowledged would not do: a new leader may truncate it.
		id := uint64(server.etcd.Server.MemberID())
		indexes[id] = max(indexes[id], server.etcd.Server.AppliedIndex())
	}
	for _, status := range statuses {
		for id, index := range status.State.GetDurableIndexes() {
			if containsMember(members, id) {
				indexes[id] = max(indexes[id], index)
			}
		}
	}
	m.state = &controllerv1.PeerState{FormatVersion: peerStateVersion, Members: members, DurableIndexes: indexes}
	return proto.CloneOf(m.state)
}

// GetStatus implements controllerv1connect.QuorumServiceHandler.
func (m *Member) GetStatus(ctx context.Context, request *connect.Request[controllerv1.GetStatusRequest]) (*connect.Response[controllerv1.Status], error) {
	status := &controllerv1.Status{
		Name:     m.config.Name,
		Machine:  m.config.Machine,
		Zone:     m.config.Zone,
		Version:  version.Get(),
		HasStore: hasEverHadStore(m.config.DataDir),
	}
	if server := m.server.Load(); server != nil && server.isReady() && server.IsLeader() {
		status.IsLeader = !request.Msg.ConfirmLeadership || server.confirmQuorum(ctx) == nil
		if status.IsLeader {
			status.AcknowledgedIndexes = server.readAcknowledgedIndexes()
		}
	}
	status.State = m.mergeState(nil)
	return connect.NewResponse(status), nil
}

// readAcknowledgedIndexes uses expvar, the only way in which etcd exports the leader's view of its followers.
func (s *Server) readAcknowledgedIndexes() map[uint64]uint64 {
	indexes := map[uint64]uint64{}
	status, _ := expvar.Get("raft.status").(expvar.Func)().(raft.Status)
	// The variable describes the process's latest server, which in tests may be another one.
	if status.ID == uint64(s.etcd.Server.MemberID()) {
		for id, progress := range status.Progress {
			indexes[id] = progress.Match
		}
	}
	return indexes
}

// PollPeers returns, by name, the status of each controller that answers, including this one.
func (m *Member) PollPeers(ctx context.Context, confirmLeadership bool) map[string]*PeerStatus {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	addresses := slices.Concat(m.ListPeerAddresses(), m.config.Controllers, []string{m.config.ClusterAddress})
	slices.Sort(addresses)
	statuses := map[string]*PeerStatus{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, address := range slices.Compact(addresses) {
		group.Go(func() {
			response, err := m.newClient(address).GetStatus(ctx, connect.NewRequest(&controllerv1.GetStatusRequest{ConfirmLeadership: confirmLeadership}))
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				statuses[response.Msg.Name] = &PeerStatus{Status: response.Msg, Address: address}
			}
		})
	}
	group.Wait()
	return statuses
}

func (m *Member) newClient(address string) controllerv1connect.QuorumServiceClient {
	return controllerv1connect.NewQuorumServiceClient(m.httpClient, node.FormatRPCURL(address))
}

func findLeader(statuses map[string]*PeerStatus) *PeerStatus {
	for _, status := range statuses {
		if status.IsLeader {
			return status
		}
	}
	return nil
}

func containsMember(members []*controllerv1.Member, id uint64) bool {
	return slices.ContainsFunc(members, func(member *controllerv1.Member) bool { return member.Id == id })
}
