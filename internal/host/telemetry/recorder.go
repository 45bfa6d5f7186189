package telemetry

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	telemetryv1 "cirrus.example/cirrus/api/telemetry/v1"
	"cirrus.example/cirrus/internal/host/logs"
	"cirrus.example/cirrus/internal/model/metrics"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/model/requestlog"
)

// maxLinesPerFlush limits a service's successful requests in the log, and separately its
// failed ones, so that neither displaces the other. Metrics count every request.
const maxLinesPerFlush = 250

// noInstance is the source of a request that reached none.
const noInstance = "-"

// Source is what an event belongs to.
type Source struct {
	Service  naming.ServiceIdentity
	Revision naming.Revision
}

// activity is what a service has done in one period.
type activity struct {
	rows               metrics.Table
	lastGapUnixSeconds int64
	// requestLines has the results of logs.BufferedStore.AppendAndCopy.
	requestLines        []byte
	successes, failures lineBudget
}

func ensureActivity(activities map[naming.ServiceIdentity]*activity, service naming.ServiceIdentity) *activity {
	found := activities[service]
	if found == nil {
		found = &activity{rows: metrics.Table{}}
		activities[service] = found
	}
	return found
}

// addRows shares no memory with rows.
func (a *activity) addRows(rows []*telemetryv1.Row, lastGapUnixSeconds int64) {
	for _, row := range rows {
		a.rows.AddRow(row, time.Minute)
	}
	a.lastGapUnixSeconds = max(a.lastGapUnixSeconds, lastGapUnixSeconds)
}

type lineBudget struct{ loggedCount, omittedCount uint64 }

func (b *lineBudget) takeLine() (isLogged bool) {
	if isLogged = b.loggedCount < maxLinesPerFlush; isLogged {
		b.loggedCount++
	} else {
		b.omittedCount++
	}
	return isLogged
}

// instanceGroup is the running instances of one revision.
type instanceGroup struct {
	count        uint32
	meteredUntil time.Time
	secrets      *Secrets
}

// Recorder counts events in memory. Its methods never wait for I/O, and are safe for concurrent use.
type Recorder struct {
	requestLog logs.BufferedStore
	queue      *requestQueue

	mutex      sync.Mutex
	activities map[naming.ServiceIdentity]*activity
	instances  map[Source]instanceGroup
	// drained is the last result of queue.swapEvents.
	drained      requestEvents
	lastLineTime time.Time
}

func newRecorder(requestLog logs.BufferedStore) *Recorder {
	r := &Recorder{
		requestLog: requestLog,
		activities: map[naming.ServiceIdentity]*activity{},
		instances:  map[Source]instanceGroup{},
	}
	r.queue = newRequestQueue(func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.drainQueueLocked()
	})
	return r
}

// drainQueueLocked precedes every read of activities, and every other line of a request log.
func (r *Recorder) drainQueueLocked() {
	now := time.Now()
	r.drained = r.queue.swapEvents(r.drained)
	for _, event := range r.drained.responses {
		metrics.AddResponse(r.ensureRowLocked(event.source, now), event.status, event.latency)
	}
	for index := range r.drained.ends {
		event := &r.drained.ends[index]
		target := ensureActivity(r.activities, event.source.Service)
		budget := &target.successes
		if event.line.IsFailure() {
			budget = &target.failures
		}
		if budget.takeLine() {
			event.line.StartTime = event.endTime.Add(-event.line.Duration)
			event.line.Head = event.secrets.redactHead(event.line.Head)
			r.appendLineLocked(target, event.source, event.instance, event.line.Encode(), event.endTime)
		}
	}
}

func (r *Recorder) ensureRowLocked(source Source, now time.Time) *telemetryv1.Counts {
	key := metrics.NewRowKey(now.Unix(), time.Minute, uint64(source.Revision))
	return ensureActivity(r.activities, source.Service).rows.EnsureRow(key)
}

func (r *Recorder) updateRow(source Source, update func(*telemetryv1.Counts)) {
	now := time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(r.ensureRowLocked(source, now))
}

// CountResponse counts an app's final response head, which came latency after the request's arrival at the router.
func (r *Recorder) CountResponse(source Source, status int, latency time.Duration) {
	r.queue.addResponse(responseEvent{source, status, latency})
}

// CountCancellation counts a delivered request whose client left before the response.
func (r *Recorder) CountCancellation(source Source) {
	r.updateRow(source, func(counts *telemetryv1.Counts) { counts.CanceledCount++ })
}

// CountAbort counts a delivered request that the platform cut short, and that its router may be unable to report.
func (r *Recorder) CountAbort(source Source, cause string) {
	r.updateRow(source, func(counts *telemetryv1.Counts) { metrics.AddCause(&counts.Aborts, cause, 1) })
}

// CountWake counts the start of an instance for which a request waited.
func (r *Recorder) CountWake(source Source, kind metrics.WakeKind, duration time.Duration) {
	r.updateRow(source, func(counts *telemetryv1.Counts) { metrics.AddWake(counts, kind, duration) })
}

// CountCrash counts an instance that exited without being stopped.
func (r *Recorder) CountCrash(source Source) {
	r.updateRow(source, func(counts *telemetryv1.Counts) { counts.CrashCount++ })
}

// CountFailedStart counts an instance that never became ready.
func (r *Recorder) CountFailedStart(source Source) {
	r.updateRow(source, func(counts *telemetryv1.Counts) { counts.FailedStartCount++ })
}

// TrackInstance counts an instance as running until end is called, once.
// Meanwhile, secrets apply to the lines that routers report.
func (r *Recorder) TrackInstance(source Source, secrets *Secrets) (end func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.meterInstancesLocked(source, 1, time.Now())
	group := r.instances[source]
	group.secrets = cmp.Or(group.secrets, secrets)
	r.instances[source] = group
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.meterInstancesLocked(source, -1, time.Now())
	}
}

// listSecretsLocked returns the secrets of the running revisions of service.
func (r *Recorder) listSecretsLocked(service naming.ServiceIdentity) (knownSecrets []*Secrets) {
	for source, group := range r.instances {
		if source.Service == service && group.secrets != nil {
			knownSecrets = append(knownSecrets, group.secrets)
		}
	}
	return knownSecrets
}

// meterInstancesLocked adds the instance time up to now, and then changes the number of instances by delta.
func (r *Recorder) meterInstancesLocked(source Source, delta int, now time.Time) {
	group, counts := r.instances[source], r.ensureRowLocked(source, now)
	if group.count > 0 {
		elapsed := now.Sub(group.meteredUntil) * time.Duration(group.count)
		counts.InstanceMillis += uint64(elapsed.Round(time.Millisecond).Milliseconds())
	}
	newCount := uint32(int(group.count) + delta)
	counts.PeakInstanceCount = max(counts.PeakInstanceCount, group.count, newCount)
	if newCount == 0 {
		delete(r.instances, source)
	} else {
		r.instances[source] = instanceGroup{newCount, now, group.secrets}
	}
}

// LogRequest adds a request that has just ended to the request log, unless the service is over maxLinesPerFlush.
// It ignores line.StartTime.
func (r *Recorder) LogRequest(source Source, instance string, secrets *Secrets, line *requestlog.Line) {
	r.queue.addEnd(source, instance, secrets, line)
}

// appendLineLocked gives the entries increasing times, by which followers and the replay find their position.
func (r *Recorder) appendLineLocked(target *activity, source Source, instance, text string, lineTime time.Time) {
	if !lineTime.After(r.lastLineTime) {
		lineTime = r.lastLineTime.Add(time.Nanosecond)
	}
	r.lastLineTime = lineTime
	entry := logs.Entry{Time: lineTime, Revision: source.Revision, Source: instance, Text: text}
	target.requestLines = r.requestLog.AppendAndCopy(target.requestLines, source.Service, entry)
}

// AddRefusals adds a router's report on service.
func (r *Recorder) AddRefusals(service naming.ServiceIdentity, report *telemetryv1.ServiceRefusals) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.drainQueueLocked()
	target := ensureActivity(r.activities, service)
	target.addRows(report.Rows, report.LastGapUnixSeconds)
	target.failures.omittedCount += report.OmittedLineCount
	knownSecrets := r.listSecretsLocked(service)
	for _, line := range report.Lines {
		if target.failures.takeLine() {
			source, text := Source{service, naming.Revision(line.Revision)}, redactEncodedLine(line.Text, knownSecrets)
			r.appendLineLocked(target, source, cmp.Or(line.InstanceId, noInstance), text, time.Now())
		}
	}
}

// recordGap notes that counts of service from unixSeconds are lost.
func (r *Recorder) recordGap(service naming.ServiceIdentity, unixSeconds int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	ensureActivity(r.activities, service).addRows(nil, unixSeconds)
}

// logOmissions adds a notice to the request log if it lacks requests of service that no earlier notice has counted.
func (r *Recorder) logOmissions(service naming.ServiceIdentity) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.drainQueueLocked()
	r.logOmissionsLocked(service)
}

func (r *Recorder) logOmissionsLocked(service naming.ServiceIdentity) {
	if target := r.activities[service]; target != nil && target.successes.omittedCount+target.failures.omittedCount > 0 {
		r.appendLineLocked(target, Source{Service: service}, logs.PlatformSource, fmt.Sprintf(
			"sampling: omitted %d successful and %d failed requests, which the metrics count",
			target.successes.omittedCount, target.failures.omittedCount), time.Now())
		target.successes.omittedCount, target.failures.omittedCount = 0, 0
	}
}

// takeActivities returns everything since its last call. Nothing remains of a service without an instance.
func (r *Recorder) takeActivities() map[naming.ServiceIdentity]*activity {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.drainQueueLocked()
	now, taken := time.Now(), r.activities
	for source := range r.instances {
		r.meterInstancesLocked(source, 0, now)
	}
	for service := range taken {
		r.logOmissionsLocked(service)
	}
	r.activities = map[naming.ServiceIdentity]*activity{}
	return taken
}

// copyActivity returns the rows and the gap of service since the last takeActivities.
func (r *Recorder) copyActivity(service naming.ServiceIdentity) *activity {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.drainQueueLocked()
	copied := &activity{rows: metrics.Table{}}
	if found := r.activities[service]; found != nil {
		copied.addRows(found.rows.ListRows(), found.lastGapUnixSeconds)
	}
	return copied
}
