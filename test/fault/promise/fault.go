package promise

import (
	"regexp"
	"slices"
	"time"
)

const (
	// sessionRecoveryTime is how long after a fault a session can still time out because of it.
	sessionRecoveryTime = 2 * time.Second
	// RecoveryTime is how long after a fault a request can still be refused because of it.
	RecoveryTime = 15 * time.Second
)

// Fault is a period in which something was broken on purpose. A fault that
// names no node, such as a controller's, explains only failed deploys.
type Fault struct {
	Description string    `json:"description"`
	Start       time.Time `json:"start"`
	// End is when the nodes were connected and ready again. Zero means never.
	End time.Time `json:"end"`
	// FailedRouters holds client addresses of routers that were dead, paused or cut off from clients.
	FailedRouters []string `json:"failed_routers"`
	// FailedHosts holds names of hosts that were dead, paused or cut off from both quorums.
	FailedHosts []string `json:"failed_hosts"`
	// Packets were lost between each of PartitionedHosts and each of
	// PartitionedRouters. Without routers, the hosts lost only other nodes,
	// which explains refusals but no cut stream.
	PartitionedRouters []string `json:"partitioned_routers"`
	PartitionedHosts   []string `json:"partitioned_hosts"`
}

// hasFault reports whether a matching fault, extended by recoveryTime, overlaps the period from start to end.
func (c *checker) hasFault(start, end int64, recoveryTime time.Duration, matches func(*Fault) bool) bool {
	for index := range c.Faults {
		fault := &c.Faults[index]
		hasStarted := fault.Start.Add(-c.ClockSkew).UnixNano() <= end
		if hasStarted && (fault.End.IsZero() || start <= fault.End.Add(recoveryTime+c.ClockSkew).UnixNano()) && matches(fault) {
			return true
		}
	}
	return false
}

// hasRouterFailed counts from the opening of the connection, since a client finds a dead pooled one only by using it.
func (c *checker) hasRouterFailed(r *request) bool {
	start := r.StartTime
	if r.ConnectTime != 0 && r.FirstByteTime == 0 {
		start = r.ConnectTime
	}
	return c.hasFault(start, r.EndTime, 0, func(f *Fault) bool { return slices.Contains(f.FailedRouters, r.Router) })
}

// instanceSuffixPattern matches what follows the host's name in Cirrus-Instance.
var instanceSuffixPattern = regexp.MustCompile(`-[^-]+-\d+$`)

// hasPathFailed assumes that any host may have had a request whose response names no instance.
func (c *checker) hasPathFailed(r *request) bool {
	host := instanceSuffixPattern.ReplaceAllString(r.Instance, "")
	containsHost := func(hosts []string) bool { return slices.Contains(hosts, host) || (host == "" && len(hosts) > 0) }
	return c.hasFault(r.StartTime, r.EndTime, sessionRecoveryTime, func(f *Fault) bool {
		return slices.Contains(f.FailedRouters, r.Router) || containsHost(f.FailedHosts) ||
			(slices.Contains(f.PartitionedRouters, r.Router) && containsHost(f.PartitionedHosts))
	})
}

// mayBeUnavailable reports whether a fault of a host, or of the request's own router, explains a 503.
func (c *checker) mayBeUnavailable(r *request) bool {
	return c.hasFault(r.StartTime, r.EndTime, RecoveryTime, func(f *Fault) bool {
		isPartitioned := len(f.PartitionedHosts) > 0 && (len(f.PartitionedRouters) == 0 || slices.Contains(f.PartitionedRouters, r.Router))
		return isPartitioned || len(f.FailedHosts) > 0 || slices.Contains(f.FailedRouters, r.Router)
	})
}

// mayHaveChargedSlots reports whether a failed node may hold slots that no client is using.
func (c *checker) mayHaveChargedSlots(r *request) bool {
	return c.hasFault(r.StartTime, r.EndTime, RecoveryTime, func(f *Fault) bool { return len(f.FailedRouters)+len(f.FailedHosts)+len(f.PartitionedHosts) > 0 })
}
