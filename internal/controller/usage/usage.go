// Package usage adds up the hosts' usage reports for each service, each project and the cluster.
package usage

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/catalog"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/naming"
)

// The numbers of latest wakes that are kept.
const (
	serviceSampleCount = 32
	projectSampleCount = 1000
)

// unattributedKey has the usage that is reported after its project's deletion.
// "-" is not a valid project name, so it counts only for the cluster.
const unattributedKey = "deleted.-"

type wakeSample struct {
	timeUnixMillis int64
	latencyMicros  uint32
}

// total is the usage of one service or the sum over several.
type total struct {
	requestCount, wakeCount int64
	instanceSeconds         float64
	samples                 []wakeSample
	// cutoffUnixMillis is, in a sum, a time from which samples has at least projectSampleCount entries, or zero.
	cutoffUnixMillis int64
}

func parseRecord(record *controllerv1.UsageRecord) total {
	result := total{requestCount: record.GetRequestCount(), wakeCount: record.GetWakeCount(), instanceSeconds: record.GetInstanceSeconds()}
	result.samples = make([]wakeSample, 0, len(record.GetWakeTimesUnixMillis()))
	for index, sampleTime := range record.GetWakeTimesUnixMillis() {
		result.samples = append(result.samples, wakeSample{sampleTime, record.WakeLatenciesMicros[index]})
	}
	return result
}

// selectLatest sorts samples in place.
func selectLatest(samples []wakeSample, count int) []wakeSample {
	slices.SortFunc(samples, func(a, b wakeSample) int { return cmp.Compare(a.timeUnixMillis, b.timeUnixMillis) })
	return samples[max(0, len(samples)-count):]
}

// Ledger is safe for concurrent use.
type Ledger struct {
	store *store.Store
	// totals, by project and under "" for the cluster, is accessed only by an observer and inside store.View.
	totals map[string]total
	// recordCounts, by project, is guarded like totals.
	recordCounts map[string]int
}

// NewLedger returns the ledger of the usage records in s.
func NewLedger(s *store.Store) *Ledger {
	l := &Ledger{store: s, totals: map[string]total{}, recordCounts: map[string]int{}}
	s.Usage.Observe(l.observeRecord)
	return l
}

func (l *Ledger) observeRecord(key string, previousRecord, currentRecord store.EncodedRecord[*controllerv1.UsageRecord]) {
	previous, current := parseRecord(previousRecord.Decode()), parseRecord(currentRecord.Decode())
	newSamples := slices.DeleteFunc(current.samples, func(sample wakeSample) bool { return slices.Contains(previous.samples, sample) })
	project, _ := naming.SplitKey(naming.ServiceIdentity(key).GetKey())
	for _, name := range []string{project, ""} {
		sum := l.totals[name]
		sum.requestCount += current.requestCount - previous.requestCount
		sum.wakeCount += current.wakeCount - previous.wakeCount
		sum.instanceSeconds += current.instanceSeconds - previous.instanceSeconds
		for _, sample := range newSamples {
			if sample.timeUnixMillis >= sum.cutoffUnixMillis {
				sum.samples = append(sum.samples, sample)
			}
		}
		if len(sum.samples) > 2*projectSampleCount {
			sum.samples = selectLatest(sum.samples, projectSampleCount)
			sum.cutoffUnixMillis = sum.samples[0].timeUnixMillis
		}
		l.totals[name] = sum
	}
	if previousRecord.GetStoreRevision() == 0 {
		l.recordCounts[project]++
	} else if currentRecord.GetStoreRevision() == 0 {
		l.observeDeletion(project)
	}
}

// observeDeletion keeps the wakes of a deleted project, and the rounding error of its
// instanceSeconds, from a later project with its name. Only a project's deletion deletes records.
func (l *Ledger) observeDeletion(project string) {
	sum := l.totals[project]
	sum.samples, sum.cutoffUnixMillis = nil, 0
	l.totals[project] = sum
	l.recordCounts[project]--
	if l.recordCounts[project] == 0 {
		delete(l.recordCounts, project)
		delete(l.totals, project)
	}
}

// AddReport counts a host's report once, however often the host repeats it.
func (l *Ledger) AddReport(ctx context.Context, host string, report *clusterv1.ReportUsageRequest) error {
	s := l.store
	_, err := s.Update(ctx, func(txn *store.Transaction) error {
		cursor, err := s.UsageCursors.Read(ctx, host)
		s.UsageCursors.Expect(txn, host, cursor.GetStoreRevision())
		nextCursor, isNew := AdvanceCursor(cursor, report)
		if err != nil || !isNew {
			return err
		}
		s.UsageCursors.Put(txn, host, nextCursor)
		records := map[string]*controllerv1.UsageRecord{}
		for _, increment := range report.Services {
			key, record := increment.ServiceKey, s.Usage.Get(increment.ServiceKey)
			if record == nil && !l.expectLiveService(txn, naming.ServiceIdentity(key)) {
				key, record = unattributedKey, s.Usage.Get(unattributedKey)
			}
			if records[key] == nil {
				s.Usage.Expect(txn, key, record.GetStoreRevision())
			}
			records[key] = addIncrement(parseRecord(cmp.Or(records[key], record)), increment)
		}
		for key, record := range records {
			s.Usage.Put(txn, key, record)
		}
		return nil
	})
	return err
}

// expectLiveService reports whether a service exists, and if so makes txn conditional on that.
// Only a live service gets a new record, so a late report cannot revive one of a deleted project.
func (l *Ledger) expectLiveService(txn *store.Transaction, identity naming.ServiceIdentity) bool {
	service := l.store.Services.Get(identity.GetKey())
	isLive := catalog.IsLive(service) && store.GetServiceIdentity(service) == identity
	if isLive {
		l.store.Services.Expect(txn, service.Key, service.StoreRevision)
	}
	return isLive
}

// RetainService gives a service that txn deletes a record, so that its remaining usage counts for its project.
func (l *Ledger) RetainService(txn *store.Transaction, identity naming.ServiceIdentity) {
	if key := string(identity); l.store.Usage.Get(key) == nil {
		l.store.Usage.Expect(txn, key, 0)
		l.store.Usage.Put(txn, key, &controllerv1.UsageRecord{})
	}
}

func addIncrement(previous total, increment *clusterv1.ServiceUsage) *controllerv1.UsageRecord {
	record := &controllerv1.UsageRecord{
		RequestCount:    previous.requestCount + int64(increment.RequestCount),
		WakeCount:       previous.wakeCount + int64(increment.WakeCount),
		InstanceSeconds: previous.instanceSeconds + increment.InstanceSeconds,
	}
	samples := previous.samples
	for _, sample := range increment.WakeSamples {
		samples = append(samples, wakeSample{sample.TimeUnixMillis, sample.LatencyMicros})
	}
	for _, sample := range selectLatest(samples, serviceSampleCount) {
		record.WakeTimesUnixMillis = append(record.WakeTimesUnixMillis, sample.timeUnixMillis)
		record.WakeLatenciesMicros = append(record.WakeLatenciesMicros, sample.latencyMicros)
	}
	return record
}

// CountServices returns how many services of project have a record. Every deleted one has.
func (l *Ledger) CountServices(project string) (count int) {
	l.store.View(func(int64) { count = l.recordCounts[project] })
	return count
}

// GetServiceUsage returns the total of one service.
func (l *Ledger) GetServiceUsage(identity naming.ServiceIdentity) *cirrusv1.GetUsageResponse {
	return describeTotal(parseRecord(l.store.Usage.Get(string(identity))))
}

// GetProjectUsage sums over a project, or over the cluster if project is empty. It includes deleted services.
func (l *Ledger) GetProjectUsage(project string) *cirrusv1.GetUsageResponse {
	var sum total
	l.store.View(func(int64) {
		sum = l.totals[project]
		sum.samples = slices.Clone(sum.samples)
	})
	return describeTotal(sum)
}

func describeTotal(sum total) *cirrusv1.GetUsageResponse {
	response := &cirrusv1.GetUsageResponse{RequestCount: sum.requestCount, WakeCount: sum.wakeCount, InstanceSeconds: max(0, sum.instanceSeconds)}
	for _, sample := range selectLatest(sum.samples, projectSampleCount) {
		response.WakeSamples = append(response.WakeSamples, &cirrusv1.WakeSample{
			Time:          timestamppb.New(time.UnixMilli(sample.timeUnixMillis)),
			LatencyMillis: float64(sample.latencyMicros) / 1000,
		})
	}
	return response
}
