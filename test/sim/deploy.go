package sim

import (
	"slices"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
)

const (
	retainedRevisionCount = 4
	pushInterval          = 250 * time.Millisecond
)

// settings are the parameters of one deploy.
type settings struct {
	maxConcurrency, instanceConcurrency int
	idleTimeout, queueTimeout           time.Duration
	// previousPercent is the traffic that stays on the previous revision.
	previousPercent uint32
	isDeleted       bool
}

// serviceHistory is the checker's record of one service.
type serviceHistory struct {
	key   string
	index int
	app   appModel
	// records holds every committed record, and acknowledgedCount how many of them are in force.
	records           []*clusterv1.ServiceRecord
	acknowledgedCount int
	// requests holds the client requests that have no result yet.
	requests []*request
}

func (s *serviceHistory) getLatestRecord() *clusterv1.ServiceRecord {
	return s.records[len(s.records)-1]
}
func (s *serviceHistory) isAcknowledged() bool { return s.acknowledgedCount == len(s.records) }

// listRecordsSince returns the records that may govern a request that arrived at acknowledgedCount.
func (s *serviceHistory) listRecordsSince(acknowledgedCount int) []*clusterv1.ServiceRecord {
	return s.records[max(0, acknowledgedCount-1):]
}

func (c *cluster) createService(key string, settings settings) *serviceHistory {
	service := &serviceHistory{key: key, index: len(c.services)}
	c.services = append(c.services, service)
	c.deployService(service, settings)
	return service
}

// deployService commits a record and starts its push.
func (c *cluster) deployService(service *serviceHistory, settings settings) {
	c.store.commit(func(next *storeState) {
		next.services = slices.Clone(next.services)
		if len(service.records) == 0 {
			next.services = append(next.services, &clusterv1.ServiceRecord{Key: service.key, CreateRevision: next.revision, CapVersion: 1})
		}
		record := buildRecord(next.services[service.index], settings, next.revision)
		next.services[service.index] = record
		service.records = append(service.records, record)
		c.logf("store %d: deploy %s r%d cap_version=%d %+v", next.revision, service.key, record.LastRevision, record.CapVersion, settings)
	})
	c.statistics[DeployCount]++
	members := c.store.current.findShard(service.key).listServiceHosts(service.key)
	(&push{cluster: c, service: service, recordCount: len(service.records), pendingHosts: members}).sendRecord()
}

func buildRecord(previous *clusterv1.ServiceRecord, settings settings, generation int64) *clusterv1.ServiceRecord {
	record := &clusterv1.ServiceRecord{
		Key: previous.Key, Generation: generation, CreateRevision: previous.CreateRevision, CapVersion: previous.CapVersion,
		LastRevision: previous.LastRevision, Deleted: settings.isDeleted, FirstRevision: previous.FirstRevision,
		PreviousCapVersion: previous.PreviousCapVersion, PreviousMaxConcurrency: previous.PreviousMaxConcurrency,
	}
	if previous.Deleted && !settings.isDeleted {
		record.CreateRevision, record.FirstRevision = generation, previous.LastRevision+1
	}
	if settings.isDeleted || uint32(settings.maxConcurrency) < previous.MaxConcurrency {
		record.PreviousCapVersion, record.PreviousMaxConcurrency = previous.CapVersion, previous.MaxConcurrency
		record.CapVersion++
	}
	if settings.isDeleted {
		return record
	}
	record.LastRevision++
	record.MaxConcurrency, record.QueueTimeoutNanos = uint32(settings.maxConcurrency), int64(settings.queueTimeout)
	retained := previous.Revisions[max(0, len(previous.Revisions)+1-retainedRevisionCount):]
	record.Revisions = append(slices.Clone(retained), &clusterv1.RevisionRecord{
		Revision: record.LastRevision, InstanceConcurrency: uint32(settings.instanceConcurrency), IdleTimeoutNanos: int64(settings.idleTimeout),
	})
	record.PreviewRevisions = []uint64{previous.LastRevision}
	record.Traffic = []*clusterv1.TrafficTarget{{Revision: record.LastRevision, Percent: 100}}
	if settings.previousPercent > 0 && len(retained) > 0 {
		record.Traffic[0].Percent -= settings.previousPercent
		record.Traffic = append(record.Traffic, &clusterv1.TrafficTarget{Revision: previous.LastRevision, Percent: settings.previousPercent})
	}
	return record
}

// push delivers one record until every host that the shard listed after the
// commit has applied it or has been seen fenced. Any controller continues it.
type push struct {
	cluster     *cluster
	service     *serviceHistory
	recordCount int
	// pendingHosts lists the names of the hosts that the acknowledgement waits for.
	pendingHosts []string
}

func (p *push) sendRecord() {
	c := p.cluster
	if p.service.acknowledgedCount >= p.recordCount {
		return
	}
	c.schedule(pushInterval, p.sendRecord)
	controller, record := drawElement(c, c.controllers...), p.service.records[p.recordCount-1]
	controller.accessStore(func(s *store) {
		p.confirmHosts()
		for _, name := range p.pendingHosts {
			node := s.current.findNode(name)
			if node.State.IsFenced() {
				p.confirmHosts(name)
				continue
			}
			target := c.findHost(node.ClusterAddress)
			controller.sendDatagram(target.machine, func() {
				if target.applyPush(p.service, record) {
					target.sendDatagram(controller.machine, func() { p.confirmHosts(name) })
				}
			})
		}
	})
}

func (p *push) confirmHosts(names ...string) {
	p.pendingHosts = removeNames(p.pendingHosts, names...)
	if len(p.pendingHosts) == 0 && p.service.acknowledgedCount < p.recordCount {
		p.service.acknowledgedCount = p.recordCount
		p.cluster.logf("deploy %d of %s is acknowledged", p.recordCount, p.service.key)
		p.cluster.checkEscrow(p.service)
	}
}
