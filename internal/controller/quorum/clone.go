package quorum

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"sync"

	"connectrpc.com/connect"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/util/checkedfile"
)

// A copy of a paused controller's disk can advertise the host name of its original. Raft is unsafe if both
// run one member. So a process with another source IP address rejoins as a new member, and
// any process that resumes a member raises its start count, which fences the earlier process.

// sourceTable has, by member ID, the IP addresses from which the member has called this process. It is not
// stored: after a restart of the whole cluster, new addresses must not make every member wait for a leader.
type sourceTable struct {
	mutex     sync.Mutex
	addresses map[uint64][]string
}

// observeCall records the address of a member that runs. For one that is starting, it reports whether it has moved.
func (t *sourceTable) observeCall(memberID uint64, remoteAddress string, isStarting bool) (hasMoved bool) {
	address, _, _ := net.SplitHostPort(remoteAddress)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	known := t.addresses[memberID]
	if slices.Contains(known, address) {
		return false
	}
	if isStarting {
		return len(known) > 0
	}
	t.addresses[memberID] = append(known, address)
	return false
}

// checkSourceAddress returns an error if a peer saw the member at position run at another IP address.
func checkSourceAddress(position logPosition, statuses map[string]*PeerStatus) error {
	for _, status := range statuses {
		if status.HasCallerMoved {
			return fmt.Errorf("member %x on this disk last called controller %q from another IP address", position.memberID, status.Name)
		}
	}
	return nil
}

// canPeersElect reports whether the members that run on other controllers are a majority.
func (m *Member) canPeersElect(statuses map[string]*PeerStatus) bool {
	members := m.ListMembers()
	running := slices.DeleteFunc(slices.Clone(members), func(member *controllerv1.Member) bool {
		return statuses[member.Name] == nil || !statuses[member.Name].IsMemberRunning
	})
	return 2*CountVoters(running) > CountVoters(members)
}

func (m *Member) getStartCountPath() string { return filepath.Join(m.config.DataDir, "start-count-v1") }

// loadStartCount returns the start count of the last process that used this disk, or zero if it is unknown.
func (m *Member) loadStartCount(memberID uint64) (count uint64) {
	content, _ := checkedfile.Read(m.getStartCountPath())
	var storedID uint64
	if _, err := fmt.Sscan(string(content), &storedID, &count); err != nil || storedID != memberID {
		return 0
	}
	return count
}

// checkStartCount returns an error if a process has resumed the member after the one that has count.
func (m *Member) checkStartCount(memberID, count uint64) error {
	if m.progress.Get().StartCounts[memberID] > count {
		return fmt.Errorf("member %x has since been started from another copy of this disk", memberID)
	}
	return nil
}

// raiseStartCount stores this process's start count on its disk, and then on the peers in statuses.
func (m *Member) raiseStartCount(ctx context.Context, memberID uint64, statuses map[string]*PeerStatus) error {
	count := max(m.loadStartCount(memberID), m.progress.Get().StartCounts[memberID]) + 1
	if err := checkedfile.Write(m.getStartCountPath(), fmt.Appendln(nil, memberID, count)); err != nil {
		return err
	}
	m.startCount.Store(count)
	update := &clusterv1.LogProgress{StartCounts: map[uint64]uint64{memberID: count}}
	m.progress.Merge(update)
	var peers []*clusterv1.NodeEndpoint
	for _, status := range statuses {
		peers = append(peers, &clusterv1.NodeEndpoint{Name: status.Name, Role: clusterv1.NodeRole_NODE_ROLE_CONTROLLER, ClusterAddress: status.Address})
	}
	// A peer that misses the call gets the count with its next poll.
	callNodes(ctx, peers, func(target *clusterv1.NodeEndpoint) error {
		return m.getNodeClient(target).Call(ctx, pollTimeout, func(ctx context.Context, services nodeServices) error {
			_, err := services.RecordProgress(ctx, connect.NewRequest(update))
			return err
		})
	}, func(nameSet) bool { return false })
	return nil
}
