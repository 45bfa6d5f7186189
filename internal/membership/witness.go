package membership

import (
	"maps"
	"time"
)

// RenewLeaseRequest asks a witness to renew a host's lease.
type RenewLeaseRequest struct {
	Host string
	// Revision is that of the newest Active record that a controller showed the host.
	Revision int64
}

// RenewLeaseReply answers a RenewLeaseRequest. Any reply counts towards the survival deadline.
type RenewLeaseReply struct {
	// Admitted is false if the witness knows of a suspicion newer than the request's Revision.
	Admitted bool
	Uptime   time.Duration
}

// InspectRequest asks a router what it knows about silent hosts.
type InspectRequest struct {
	Hosts []HostQuery
}

// HostQuery is the part of an InspectRequest for one host.
type HostQuery struct {
	Host string
	// SuspectRevision, unless zero, tells the witness to withhold admission
	// until the host shows a newer revision.
	SuspectRevision int64
	// CountRequests is set once the host is Fenced.
	CountRequests bool
}

// InspectReply answers an InspectRequest.
type InspectReply struct {
	ProcessID uint64
	Uptime    time.Duration
	// Hosts is parallel to InspectRequest.Hosts.
	Hosts []HostReport
}

// HostReport is a router's knowledge of one host. No duration exceeds the router's uptime.
type HostReport struct {
	// WithheldFor is the time since the witness last admitted the host.
	WithheldFor time.Duration
	// SilentFor is the time since the witness last answered the host.
	SilentFor time.Duration
	// SuspectedFor is the time since the witness first saw the query's SuspectRevision,
	// or zero if it has seen a newer one.
	SuspectedFor time.Duration
	// OpenRequests counts, by service key, the router's requests that may be open on the host.
	OpenRequests map[string]uint32
}

// Witness is a router's side of the protocol. Every router runs one, whether or
// not it is in the witness set. It stores nothing and makes no claim about the
// time before its start, so the state of the router's disk is irrelevant.
type Witness struct {
	timing    Timing
	processID uint64
	startedAt time.Time
	hosts     map[string]*witnessedHost
}

type witnessedHost struct {
	suspectRevision int64
	suspectedAt     time.Time
	admittedAt      time.Time
	answeredAt      time.Time
	lostRequests    map[string]lostRequests
}

type lostRequests struct {
	count     uint32
	expiresAt time.Time
}

// NewWitness returns the witness of the router process that started at now.
func NewWitness(timing Timing, processID uint64, now time.Time) *Witness {
	return &Witness{timing: timing, processID: processID, startedAt: now, hosts: map[string]*witnessedHost{}}
}

// RenewLease answers a host.
func (w *Witness) RenewLease(request RenewLeaseRequest, now time.Time) RenewLeaseReply {
	host := w.getHost(request.Host)
	host.answeredAt = now
	admitted := request.Revision > host.suspectRevision
	if admitted {
		host.admittedAt = now
	}
	return RenewLeaseReply{Admitted: admitted, Uptime: now.Sub(w.startedAt)}
}

// RecordLostRequest notes that the router gave up on a request whose bytes it
// had sent to an unresponsive host. The instance may still be working on it, so
// it stays in the router's reports until that is impossible.
func (w *Witness) RecordLostRequest(hostName, service string, now time.Time) {
	host := w.getHost(hostName)
	if host.lostRequests == nil {
		host.lostRequests = map[string]lostRequests{}
	}
	lost := host.lostRequests[service]
	if !now.Before(lost.expiresAt) {
		lost.count = 0
	}
	host.lostRequests[service] = lostRequests{count: lost.count + 1, expiresAt: now.Add(w.timing.lostRequestLifetime())}
}

// Inspect answers the Detector. openRequests holds, by host name and service
// key, the requests that the router had open or awaiting a lease at some time
// after request arrived. Only hosts with CountRequests need an entry.
func (w *Witness) Inspect(request InspectRequest, openRequests map[string]map[string]uint32, now time.Time) InspectReply {
	reply := InspectReply{ProcessID: w.processID, Uptime: now.Sub(w.startedAt), Hosts: make([]HostReport, len(request.Hosts))}
	for index, query := range request.Hosts {
		host := w.getHost(query.Host)
		if query.SuspectRevision > host.suspectRevision {
			host.suspectRevision, host.suspectedAt = query.SuspectRevision, now
		}
		report := HostReport{WithheldFor: now.Sub(host.admittedAt), SilentFor: now.Sub(host.answeredAt)}
		if query.SuspectRevision == host.suspectRevision {
			report.SuspectedFor = now.Sub(host.suspectedAt)
		}
		if query.CountRequests {
			report.OpenRequests = map[string]uint32{}
			maps.Copy(report.OpenRequests, openRequests[query.Host])
			maps.DeleteFunc(host.lostRequests, func(_ string, lost lostRequests) bool { return !now.Before(lost.expiresAt) })
			for service, lost := range host.lostRequests {
				report.OpenRequests[service] += lost.count
			}
		}
		reply.Hosts[index] = report
	}
	return reply
}

func (w *Witness) getHost(name string) *witnessedHost {
	host := w.hosts[name]
	if host == nil {
		host = &witnessedHost{suspectedAt: w.startedAt, admittedAt: w.startedAt, answeredAt: w.startedAt}
		w.hosts[name] = host
	}
	return host
}
