package quorum

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/cluster/node"
)

// pollBeforeStart is PollPeers for a controller that has not started. It fails while
// another process runs under the same name, so a clone never evicts its original.
func (m *Member) pollBeforeStart(ctx context.Context, confirmLeadership bool) (map[string]*PeerStatus, error) {
	statuses := m.requestStatuses(ctx, &controllerv1.GetStatusRequest{ConfirmLeadership: confirmLeadership, StartingProcessId: m.processID})
	for _, status := range statuses {
		if status.IsCallerRemoved {
			return nil, node.ErrRemoved
		}
		if status.DuplicateAddress != "" {
			return nil, fmt.Errorf("another controller named %q runs at %s; a cloned machine needs an empty data directory and its own cirrus join", m.config.Name, status.DuplicateAddress)
		}
	}
	return statuses, nil
}

// findDuplicate returns the registered address of the named controller if a process
// other than processID answers there under that name, and otherwise "".
func (m *Member) findDuplicate(ctx context.Context, name string, processID uint64) string {
	address := m.getRegisteredAddress(name)
	if address == "" {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout/2)
	defer cancel()
	response, err := m.newClient(address).GetStatus(ctx, connect.NewRequest(&controllerv1.GetStatusRequest{}))
	if err != nil || response.Msg.Name != name || response.Msg.ProcessId == processID {
		return ""
	}
	return address
}

// getRegisteredAddress returns the cluster address of the named member, or "".
func (m *Member) getRegisteredAddress(name string) string {
	for _, member := range m.ListMembers() {
		if member.Name == name {
			return member.ClusterAddress
		}
	}
	return ""
}
