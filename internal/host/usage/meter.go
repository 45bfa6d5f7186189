// Package usage accumulates what services consume on this host and reports the
// increments to a controller. A service without activity has no entry.
package usage

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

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
	send       func(context.Context, *clusterv1.ReportUsageRequest) error
	reporterID string

	reportMutex sync.Mutex
	sequence    uint64
	// unconfirmed may have been counted, so it is repeated unchanged.
	unconfirmed *clusterv1.ReportUsageRequest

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

// Report sends the increments. After an error, the next call sends what remains.
func (m *Meter) Report(ctx context.Context) error {
	m.reportMutex.Lock()
	defer m.reportMutex.Unlock()
	for hasMore := true; ; {
		if m.unconfirmed != nil {
			if err := m.send(ctx, m.unconfirmed); err != nil {
				return err
			}
			m.unconfirmed = nil
		}
		if !hasMore {
			return nil
		}
		services := m.takeIncrements()
		if hasMore = len(services) == maxServicesPerReport; len(services) > 0 {
			m.sequence++
			m.unconfirmed = &clusterv1.ReportUsageRequest{ReporterId: m.reporterID, Sequence: m.sequence, Services: services}
		}
	}
}

func (m *Meter) takeIncrements() (services []*clusterv1.ServiceUsage) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for service, increment := range m.increments {
		if len(services) == maxServicesPerReport {
			break
		}
		services = append(services, increment)
		delete(m.increments, service)
	}
	return services
}
