package quorum

import (
	"context"
	"errors"
	"expvar"
	"io/fs"
	"log/slog"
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
	"cirrus.example/cirrus/internal/util/checkedfile"
	"cirrus.example/cirrus/internal/util/version"
)

const (
	peerStateVersion = 1
	// featureLevel identifies what every controller must support before any uses it. Level 1 signs
	// join times, follows the deletion of a domain's tombstone, and checks the table UnverifiedStarts.
	featureLevel    = 1
	pollInterval    = 500 * time.Millisecond
	pollTimeout     = time.Second
	reclaimInterval = time.Minute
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
	data, err := checkedfile.ReadText(getPeerStatePath(dataDir))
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

// Run stores the member list and exchanges progress with the other controllers. It returns
// nil when ctx ends, and an error if the etcd member stops or its process was rolled back.
func (m *Member) Run(ctx context.Context) error {
	var saved *controllerv1.PeerState
	etcd := m.server.Load().etcd.Server
	reclamation := rate.Sometimes{Interval: reclaimInterval}
	for {
		reclamation.Do(func() {
			if err := m.server.Load().reclaimSpace(ctx); err != nil {
				slog.Error("cannot reclaim space in the full store", "error", err)
			}
		})
		if state := m.buildPeerState(); !proto.Equal(state, saved) {
			data, err := protojson.Marshal(state)
			if err = errors.Join(err, checkedfile.WriteText(getPeerStatePath(m.config.DataDir), data)); err != nil {
				slog.Error("cannot store the list of controllers", "error", err)
			} else {
				saved = state
			}
		}
		if err := m.progress.Flush(ctx); err != nil && ctx.Err() == nil {
			slog.Error("cannot store the controllers' progress", "error", err)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-etcd.StopNotify():
			return errStopped
		case <-time.After(pollInterval):
		}
		m.mergeProgress(m.PollPeers(ctx, false))
		if err := m.checkStartCount(uint64(etcd.MemberID()), m.startCount.Load()); err != nil {
			return err
		}
		if etcd.Lead() == raft.None {
			_ = m.readRecorders(ctx) // Any answer can reveal a rollback.
		}
		// A process that resumes from a memory image of its machine has passed checkDisk already.
		recorded := m.progress.Get()
		if err := checkPosition(logPosition{uint64(etcd.MemberID()), etcd.AppliedIndex()}, recorded); err != nil {
			return err
		}
	}
}

func (m *Member) buildPeerState() *controllerv1.PeerState {
	return &controllerv1.PeerState{FormatVersion: peerStateVersion, Members: m.ListMembers()}
}

func (m *Member) mergeProgress(statuses map[string]*PeerStatus) {
	for _, status := range statuses {
		m.progress.Merge(status.Progress)
	}
}

// GetStatus implements controllerv1connect.QuorumServiceHandler.
func (m *Member) GetStatus(ctx context.Context, request *connect.Request[controllerv1.GetStatusRequest]) (*connect.Response[controllerv1.Status], error) {
	status := &controllerv1.Status{
		Name:            m.config.Name,
		Machine:         m.config.Machine,
		Zone:            m.config.Zone,
		Version:         version.Get(),
		HasStore:        hasEverHadStore(m.config.DataDir),
		ProcessId:       m.processID,
		IsMemberRunning: m.server.Load() != nil,
		FeatureLevel:    featureLevel,

		StoreFormatVersion: version.StoreFormat,
	}
	for _, member := range m.ListMembers() {
		if member.Name == node.GetCaller(ctx).Name && member.Name != m.config.Name {
			status.HasCallerMoved = m.sources.observeCall(member.Id, request.Peer().Addr, request.Msg.StartingProcessId != 0)
		}
	}
	if processID := request.Msg.StartingProcessId; processID != 0 {
		status.DuplicateAddress = m.findDuplicate(ctx, node.GetCaller(ctx).Name, processID)
		// After an interrupted removal, the others may still need the member's vote.
		status.IsCallerRemoved = m.isRemoved(node.GetCaller(ctx)) && m.getRegisteredAddress(node.GetCaller(ctx).Name) == ""
	}
	if server := m.server.Load(); server != nil && server.isReady() && server.IsLeader() {
		status.IsLeader = !request.Msg.ConfirmLeadership || server.confirmQuorum(ctx) == nil
		if status.IsLeader {
			status.AcknowledgedIndexes = server.readAcknowledgedIndexes()
		}
	}
	status.State = m.buildPeerState()
	status.Progress = m.progress.Get()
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
	return m.requestStatuses(ctx, &controllerv1.GetStatusRequest{ConfirmLeadership: confirmLeadership})
}

// IsUpgradeComplete reports whether every member answers, and has this release's featureLevel.
func (m *Member) IsUpgradeComplete(ctx context.Context) bool {
	statuses := m.PollPeers(ctx, false)
	return !slices.ContainsFunc(m.ListMembers(), func(member *controllerv1.Member) bool {
		return statuses[member.Name] == nil || statuses[member.Name].FeatureLevel < featureLevel
	})
}

// ListOutdatedMembers returns the names of the members that do not answer, or do not support version.StoreFormat.
func (m *Member) ListOutdatedMembers(ctx context.Context) (names []string) {
	statuses := m.PollPeers(ctx, false)
	for _, member := range m.ListMembers() {
		if status := statuses[member.Name]; status == nil || status.StoreFormatVersion < version.StoreFormat {
			names = append(names, member.Name)
		}
	}
	return names
}

// requestStatuses polls the known controllers and, if none of them leads, the members that they
// list. The leader may have joined after --controllers and the stored member list were written.
func (m *Member) requestStatuses(ctx context.Context, request *controllerv1.GetStatusRequest) map[string]*PeerStatus {
	knownAddresses := slices.Concat(m.ListPeerAddresses(), m.config.Controllers, []string{m.config.ClusterAddress})
	statuses := map[string]*PeerStatus{}
	m.addStatuses(ctx, statuses, knownAddresses, request)
	if findLeader(statuses) != nil {
		return statuses
	}
	var listedAddresses []string
	for _, status := range statuses {
		for _, member := range status.State.GetMembers() {
			if member.ClusterAddress != "" && !slices.Contains(knownAddresses, member.ClusterAddress) {
				listedAddresses = append(listedAddresses, member.ClusterAddress)
			}
		}
	}
	m.addStatuses(ctx, statuses, listedAddresses, request)
	return statuses
}

func (m *Member) addStatuses(ctx context.Context, statuses map[string]*PeerStatus, addresses []string, request *controllerv1.GetStatusRequest) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		group.Go(func() {
			response, err := m.newClient(address).GetStatus(ctx, connect.NewRequest(request))
			if err != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			// A waiting duplicate must not hide the member of its name.
			if name := response.Msg.Name; statuses[name] == nil || address == m.getRegisteredAddress(name) {
				statuses[name] = &PeerStatus{Status: response.Msg, Address: address}
			}
		})
	}
	group.Wait()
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
