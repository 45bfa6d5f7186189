package promise

import (
	"regexp"
	"slices"
	"time"

	"cirrus.example/cirrus/bench/workload"
)

const (
	// sessionRecoveryTime is how long after a fault a session can still time out because of it.
	sessionRecoveryTime = 2 * time.Second
	// RecoveryTime is how long after a fault a request can still be refused because of it.
	RecoveryTime = 15 * time.Second
	// deathDelay is how long working controllers take to declare a silent host dead, which frees its slots.
	deathDelay = 38 * time.Second
	// fenceDelay is how long the cluster takes to free the slots that a silent host was not using.
	fenceDelay = 9 * time.Second
	// TimeTolerance is added to each duration that the guarantees state, for polling and scheduling delays.
	TimeTolerance = 5 * time.Second
	// ProxyIdleTimeout is the longest time for which a proxy may keep an idle connection to a router.
	ProxyIdleTimeout = 5 * time.Second
)

// Fault is a period in which something was broken on purpose. A fault that
// names no node, such as a controller's, by itself explains only failed deploys.
type Fault struct {
	Description string    `json:"description"`
	Start       time.Time `json:"start"`
	// End is when the nodes were connected and ready again. Zero means never.
	End time.Time `json:"end"`
	// RepairTime is when the repair began, which precedes End. Zero means Start, or never if End is zero.
	RepairTime time.Time `json:"repair_time"`
	// FailedRouters holds client addresses of routers that were dead, paused or cut off from clients.
	FailedRouters []string `json:"failed_routers"`
	// FailedHosts holds names of hosts that were dead, paused or cut off from both quorums.
	FailedHosts []string `json:"failed_hosts"`
	// CorruptHosts holds names of running hosts whose images had flipped bits. That explains only the failure of instances.
	CorruptHosts []string `json:"corrupt_hosts"`
	// Packets were lost between each of PartitionedHosts and each of
	// PartitionedRouters. Without routers, the hosts lost only other nodes,
	// which explains refusals but no cut stream.
	PartitionedRouters []string `json:"partitioned_routers"`
	PartitionedHosts   []string `json:"partitioned_hosts"`
	// LacksControllers is set if PartitionedHosts lost a majority of the controllers, so that they may be fenced.
	LacksControllers bool `json:"lacks_controllers"`
	// AffectsControllers is set if a controller was dead, paused or cut off from any node. It can delay the death of hosts.
	AffectsControllers bool `json:"affects_controllers"`
	// IsOverload declares that the load exceeded the hosts' capacity on purpose from Start to End.
	// That explains only no_capacity. It requires End, and excludes the fields that describe nodes.
	IsOverload bool `json:"is_overload"`
}

// overlaps reports whether fault, extended by recoveryTime, overlaps the period from start to end.
func (c *checker) overlaps(fault *Fault, start, end int64, recoveryTime time.Duration) bool {
	hasStarted := fault.Start.Add(-c.ClockSkew).UnixNano() <= end
	return hasStarted && (fault.End.IsZero() || start <= fault.End.Add(recoveryTime+c.ClockSkew).UnixNano())
}

func (c *checker) selectFaults(start, end int64, recoveryTime time.Duration) (faults []*Fault) {
	for index := range c.Faults {
		if fault := &c.Faults[index]; c.overlaps(fault, start, end, recoveryTime) {
			faults = append(faults, fault)
		}
	}
	return faults
}

func (c *checker) hasFault(start, end int64, recoveryTime time.Duration, matches func(*Fault) bool) bool {
	return slices.ContainsFunc(c.selectFaults(start, end, recoveryTime), matches)
}

// hasRouterFailed counts from the opening of the connection, since a client finds a dead pooled one only by using it.
func (c *checker) hasRouterFailed(r *request) bool {
	start := r.StartTime
	if r.ConnectTime != 0 && r.FirstByteTime == 0 {
		start = r.ConnectTime
		if r.Endpoint == workload.EndpointProxy {
			start -= int64(ProxyIdleTimeout)
		}
	}
	return c.hasFault(start, r.EndTime, 0, func(f *Fault) bool { return slices.Contains(f.FailedRouters, r.Router) })
}

// instanceSuffixPattern matches what follows the host's name in Cirrus-Instance.
var instanceSuffixPattern = regexp.MustCompile(`-[^-]+-\d+$`)

// hasPathFailed assumes that any host may have had a request whose response names no instance.
func (c *checker) hasPathFailed(r *request) bool {
	containsHost := func(hosts []string) bool { return slices.Contains(hosts, r.host) || (r.host == "" && len(hosts) > 0) }
	return c.hasFault(r.StartTime, r.EndTime, sessionRecoveryTime, func(f *Fault) bool {
		return slices.Contains(f.FailedRouters, r.Router) || containsHost(f.FailedHosts) || (containsHost(f.CorruptHosts) && r.ErrorCode != "host_lost") ||
			(slices.Contains(f.PartitionedRouters, r.Router) && containsHost(f.PartitionedHosts))
	})
}

// partitionAffects reports whether PartitionedHosts may be unable to admit requests from router.
func (f *Fault) partitionAffects(router string) bool {
	return len(f.PartitionedHosts) > 0 && (len(f.PartitionedRouters) == 0 || slices.Contains(f.PartitionedRouters, router))
}
