// Package usage accumulates what services consume on this host and reports the
// increments to a controller. A service without activity has no entry.
package usage

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/util/reservedfile"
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

	send    func(context.Context, *clusterv1.ReportUsageRequest) error
	backlog *reservedfile.File // nil if the meter stores nothing
	// legacyPath is the backlog of an earlier release, until backlog has replaced it.
	legacyPath string

	reportMutex sync.Mutex
	// The reports in unconfirmed may have been counted, so they are repeated unchanged. Those of earlier processes come first.
	unconfirmed []*clusterv1.ReportUsageRequest

	mutex      sync.Mutex
	reporterID string
	startTime  time.Time
	sequence   uint64
	// The reports in unsent still grow. Usage never moves to another reporter ID or sequence
	// number, so a saved copy of any age repeats nothing that a controller has counted.
	unsent []*clusterv1.ReportUsageRequest
	// increments indexes the services of unsent.
	increments map[naming.ServiceIdentity]*clusterv1.ServiceUsage
}

// NewMeter returns a meter that reports through send.
func NewMeter(send func(context.Context, *clusterv1.ReportUsageRequest) error) *Meter {
	return &Meter{send: send, reporterID: rand.Text(), startTime: time.Now(), increments: map[naming.ServiceIdentity]*clusterv1.ServiceUsage{}}
}

func (m *Meter) getIncrementLocked(service naming.ServiceIdentity) *clusterv1.ServiceUsage {
	if increment := m.increments[service]; increment != nil {
		return increment
	}
	if len(m.increments)%maxServicesPerReport == 0 {
		m.sequence++
		m.unsent = append(m.unsent, &clusterv1.ReportUsageRequest{
			ReporterId: m.reporterID, Sequence: m.sequence, ReporterStartUnixMillis: m.startTime.UnixMilli(),
		})
	}
	increment, report := &clusterv1.ServiceUsage{ServiceKey: string(service)}, m.unsent[len(m.unsent)-1]
	m.increments[service], report.Services = increment, append(report.Services, increment)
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
		m.mutex.Lock()
		m.unconfirmed, m.unsent = m.unsent, nil
		clear(m.increments)
		m.mutex.Unlock()
		err = m.sendUnconfirmedLocked(ctx)
	}
	if err != nil {
		return errors.Join(err, m.saveBacklogLocked())
	}
	return m.storeBacklogLocked(nil)
}

func (m *Meter) sendUnconfirmedLocked(ctx context.Context) error {
	for len(m.unconfirmed) > 0 {
		if err := m.sendAndSaveLocked(ctx, m.unconfirmed[0]); err != nil {
			return err
		}
		m.unconfirmed = slices.Delete(m.unconfirmed, 0, 1)
	}
	return nil
}
