package suspension

import (
	"context"
	"fmt"
	"slices"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
)

// A start notice cannot cross a partition. So while the home has suspended instances, it probes each
// host that could start their services. There is one probe for each host, however many services it shares.

const probeInterval = time.Second

// maxProbeFailureCounts has the states in which a host may admit requests. Each count leaves the controllers time to move a
// failed host to the next state: otherwise the loss of a zone would make every other host resume and stop all its instances.
var maxProbeFailureCounts = map[clusterv1.NodeState]int{clusterv1.NodeState_NODE_STATE_ACTIVE: 5, clusterv1.NodeState_NODE_STATE_SUSPECT: 15}

// listStartingHosts returns the hosts that may start or build the service, including its home.
func (m *Manager) listStartingHosts(key string) []string {
	_, shard := m.config.Catalog.FindService(key)
	hostNames, sharedHolders := slices.Clone(shard.GetReplicas()), slices.Clone(shard.GetHolders())
	for _, spread := range shard.GetSpreads() {
		sharedHolders = slices.DeleteFunc(sharedHolders, func(name string) bool { return slices.Contains(spread.Holders, name) })
		if spread.ServiceKey == key {
			hostNames = append(hostNames, spread.Holders...)
		}
	}
	return append(hostNames, sharedHolders...)
}

// startProbesLocked takes an entry of the table, or nil.
func (m *Manager) startProbesLocked(e *entry) {
	if e == nil {
		return
	}
	for _, hostName := range m.refreshStartingHostsLocked(e) {
		if !m.probedHosts[hostName] {
			m.probedHosts[hostName] = true
			go m.probeHost(hostName)
		}
	}
}

func (m *Manager) dependsOnHostLocked(row *service, hostName string) bool {
	return row.entry != nil && slices.Contains(m.listStartingHosts(row.entry.ServiceKey), hostName)
}

// probeHost counts failures instead of elapsed time, so a pause of this process is no partition.
func (m *Manager) probeHost(hostName string) {
	for failureCount, isPartitioned := 0, false; m.continueProbing(hostName, isPartitioned); {
		ctx, cancel := context.WithTimeout(m.ctx, probeInterval)
		maxFailureCount, mayAdmit := maxProbeFailureCounts[m.config.GetHostState(hostName)]
		failureCount++
		if !mayAdmit || m.config.IsHostReachable(ctx, hostName) {
			failureCount = 0
		}
		isPartitioned = mayAdmit && failureCount >= maxFailureCount
		<-ctx.Done()
		cancel()
	}
}

// continueProbing reports whether an instance still depends on the host. If isPartitioned, it stops them all.
func (m *Manager) continueProbing(hostName string, isPartitioned bool) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, row := range m.services {
		switch {
		case !m.dependsOnHostLocked(row, hostName):
		case isPartitioned:
			m.stopEntryLocked(row, fmt.Errorf("host %s, which may start the service, is unreachable", hostName))
		case m.ctx.Err() == nil:
			return true
		}
	}
	delete(m.probedHosts, hostName)
	return false
}
