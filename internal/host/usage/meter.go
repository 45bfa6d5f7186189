// Package usage accumulates what services consume on this host and reports the
// increments to a controller. A service without activity has no entry.
package usage

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/model/naming"
)

// Limits of clusterv1.ReportUsageRequest.
const (
	maxServicesPerReport = 1000
	maxWakeSampleCount   = 16
)

// Meter is safe for concurrent use.
type Meter struct {
	// CollectUsage, if set, adds the usage that the meter has yet to receive. It runs before each save during a pending report.
	CollectUsage func()

	send func(context.Context, *clusterv1.ReportUsageRequest) error
	// backlogPath is empty if the meter stores nothing.
	backlogPath string

	reportMutex sync.Mutex
	reporterID  string
	sequence    uint64
	// The reports in unconfirmed may have been counted, so they are repeated unchanged. All have reporterID.
	unconfirmed []*clusterv1.ReportUsageRequest
	// isResumed means that reporterID is that of an earlier process.
	isResumed bool
	// isBacklogOutdated means that the file may have the usage of unconfirmed under another ID or sequence number.
	isBacklogOutdated bool

	mutex      sync.Mutex
	increments map[naming.ServiceIdentity]*clusterv1.ServiceUsage
}

// NewMeter returns a meter that reports through send.
func NewMeter(send func(context.Context, *clusterv1.ReportUsageRequest) error) *Meter {
	return &Meter{send: send, reporterID: rand.Text(), increments: map[naming.ServiceIdentity]*clusterv1.ServiceUsage{}}
}

func (m *Meter) getIncrementLocked(service naming.ServiceIdentity) *clusterv1.ServiceUsage {
	increment := m.increments[service]
	if increment == nil {
		increment = &clusterv1.ServiceUsage{ServiceKey: string(service)}
		m.increments[service] = increment
	}
	return increment
}

// AddConsumption records the lifetime and the requests of an instance.
func (m *Meter) AddConsumption(service naming.ServiceIdentity, instanceTime time.Duration, requestCount uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	increment := m.getIncrementLocked(service)
	increment.InstanceSeconds += instanceTime.Seconds()
	increment.RequestCount += requestCount
}

// AddWake records one restore.
func (m *Meter) AddWake(service naming.ServiceIdentity, latency time.Duration) {
	sample := &clusterv1.WakeSample{TimeUnixMillis: time.Now().UnixMilli(), LatencyMicros: uint32(latency.Microseconds())}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	increment := m.getIncrementLocked(service)
	increment.WakeCount++
	if increment.WakeSamples = append(increment.WakeSamples, sample); len(increment.WakeSamples) > maxWakeSampleCount {
		increment.WakeSamples = increment.WakeSamples[1:]
	}
}

// Report sends the increments. While a call is pending and after an error, it saves what remains. The next call sends that.
func (m *Meter) Report(ctx context.Context) error {
	m.reportMutex.Lock()
	defer m.reportMutex.Unlock()
	err := m.sendUnconfirmedLocked(ctx)
	if err == nil {
		if m.isResumed { // After a rollback of the disk, the next sequence numbers of that ID have already been used.
			m.reporterID, m.sequence, m.isResumed = rand.Text(), 0, false
		}
		m.mutex.Lock()
		m.unconfirmed = m.buildReportsLocked()
		clear(m.increments)
		m.mutex.Unlock()
		m.sequence += uint64(len(m.unconfirmed))
		m.isBacklogOutdated = m.hasBacklog()
		err = m.sendUnconfirmedLocked(ctx)
	}
	if err != nil {
		return errors.Join(err, m.saveBacklogLocked())
	}
	return m.removeBacklogLocked()
}

func (m *Meter) sendUnconfirmedLocked(ctx context.Context) error {
	if err := m.replaceOutdatedBacklogLocked(); err != nil {
		return err
	}
	for len(m.unconfirmed) > 0 {
		if err := m.sendAndSaveLocked(ctx, m.unconfirmed[0]); err != nil {
			return err
		}
		m.unconfirmed = slices.Delete(m.unconfirmed, 0, 1)
	}
	return nil
}

// buildReportsLocked copies the increments into the reports that follow sequence. It needs both mutexes.
func (m *Meter) buildReportsLocked() (reports []*clusterv1.ReportUsageRequest) {
	for services := range slices.Chunk(slices.Collect(maps.Values(m.increments)), maxServicesPerReport) {
		report := &clusterv1.ReportUsageRequest{ReporterId: m.reporterID, Sequence: m.sequence + uint64(len(reports)) + 1, Services: services}
		reports = append(reports, proto.CloneOf(report))
	}
	return reports
}
