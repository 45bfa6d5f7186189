package provision

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
)

const (
	prefetchWorkerCount = 2
	minPrefetchBackoff  = 2 * time.Second
	maxPrefetchBackoff  = 10 * time.Minute
)

// prefetchQueue holds the services whose files are not yet known to be present
// and verified. It has no memory and no goroutine while it is empty.
type prefetchQueue struct {
	mutex sync.Mutex
	// byPriority holds the services homed here, and then the others.
	byPriority  [2][]string
	workerCount int
	retries     map[string]*prefetchRetry
	// firstAttempts holds the services that are queued or in progress, and are not in retries.
	firstAttempts map[string]bool
	// attemptCounts has, by service, the number of attempts that are queued or in progress. Each deploy adds one.
	attemptCounts map[string]int
}

type prefetchRetry struct {
	timer   *time.Timer
	backoff time.Duration
	// isSnapshotPending means that only a snapshot is missing, and not because its app fails to boot.
	isSnapshotPending bool
}

// HandleCatalogChange takes the result of Catalog.Apply. In the background it
// obtains and verifies the files of the revisions that have traffic, so that no
// wake waits for that.
func (p *Provisioner) HandleCatalogChange(replicatedKeys []string) {
	p.mayHaveGarbage.Store(true)
	p.enqueuePrefetch(replicatedKeys...)
	if deleted := p.config.Catalog.TakeDeleted(); len(deleted) > 0 {
		go p.config.Logs.Delete(deleted)
		if p.config.DeleteTelemetry != nil {
			go p.config.DeleteTelemetry(deleted)
		}
	}
	select {
	case p.catalogChanged <- struct{}{}:
	default:
	}
}

func (p *Provisioner) enqueuePrefetch(serviceKeys ...string) {
	queue := &p.prefetchQueue
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for _, serviceKey := range serviceKeys {
		if queue.firstAttempts == nil {
			queue.firstAttempts = map[string]bool{}
		}
		if queue.retries[serviceKey] == nil {
			queue.firstAttempts[serviceKey] = true
		}
		if queue.attemptCounts == nil {
			queue.attemptCounts = map[string]int{}
		}
		queue.attemptCounts[serviceKey]++
		priority := 1
		if _, shard := p.config.Catalog.FindService(serviceKey); p.config.Catalog.IsHome(shard) {
			priority = 0
		}
		queue.byPriority[priority] = append(queue.byPriority[priority], serviceKey)
		if queue.workerCount < prefetchWorkerCount {
			queue.workerCount++
			go p.runPrefetchWorker()
		}
	}
}

// HasPendingSnapshots reports whether a service has not ended its first attempt, or must retry a snapshot that the platform
// has failed to obtain, as on a full disk. An app that no longer boots or a lost artifact does not count.
func (p *Provisioner) HasPendingSnapshots() bool {
	p.prefetchQueue.mutex.Lock()
	defer p.prefetchQueue.mutex.Unlock()
	for _, retry := range p.prefetchQueue.retries {
		if retry.isSnapshotPending {
			return true
		}
	}
	return len(p.prefetchQueue.firstAttempts) > 0
}

// HasPendingFirstAttempts reports whether a service has not ended its first attempt.
func (p *Provisioner) HasPendingFirstAttempts() bool {
	p.prefetchQueue.mutex.Lock()
	defer p.prefetchQueue.mutex.Unlock()
	return len(p.prefetchQueue.firstAttempts) > 0
}

// takeNext returns "" when the queue is empty, and the calling worker must then end.
func (q *prefetchQueue) takeNext() string {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for priority, serviceKeys := range q.byPriority {
		if len(serviceKeys) > 0 {
			q.byPriority[priority] = serviceKeys[1:]
			return serviceKeys[0]
		}
		q.byPriority[priority] = nil
	}
	q.workerCount--
	return ""
}

func (p *Provisioner) runPrefetchWorker() {
	for serviceKey := p.prefetchQueue.takeNext(); serviceKey != ""; serviceKey = p.prefetchQueue.takeNext() {
		if p.ctx.Err() == nil {
			isSnapshotPending, err := p.prefetchService(serviceKey)
			p.scheduleRetry(serviceKey, isSnapshotPending, err)
		}
	}
}

func (p *Provisioner) prefetchService(serviceKey string) (isSnapshotPending bool, lastError error) {
	revisions, shard := p.config.Catalog.FindService(serviceKey)
	for _, revision := range revisions {
		if !revision.HasTraffic() || !p.config.Catalog.IsReplica(shard) {
			continue
		}
		request := newPrefetchRequest(serviceKey, revision)
		files, err := p.Acquire(p.ctx, request)
		if err != nil {
			if !p.isRevisionLost(request, err) {
				lastError = err
			} else if lastError == nil {
				lastError = fmt.Errorf("%w: %w", errRevisionLost, err)
			}
			if DescribeBuildFailure(err) != nil {
				p.failedPrefetches.Store(serviceKey, request.SnapshotKey)
			}
			// A build needs the controllers' blobs also for an extracted artifact, if that is corrupt or has no local manifest.
			isArtifactUsable := p.hasArtifact(request) && connect.CodeOf(err) != connect.CodeNotFound
			isSnapshotPending = isSnapshotPending || (DescribeBuildFailure(err) == nil && isArtifactUsable)
			continue
		}
		files.Release()
	}
	if lastError == nil {
		p.failedPrefetches.Delete(serviceKey)
	}
	return isSnapshotPending, lastError
}

// ListMissingServices returns the keys of the replicated services that lack the files of a revision with traffic:
// in failedKeys if its app has failed to boot, and otherwise in uncopiedKeys.
func (p *Provisioner) ListMissingServices() (failedKeys, uncopiedKeys []string) {
	serviceKeys := p.prefetchQueue.listServices()
	for serviceKey := range p.failedPrefetches.Range {
		serviceKeys = append(serviceKeys, serviceKey.(string))
	}
	slices.Sort(serviceKeys)
	for _, serviceKey := range slices.Compact(serviceKeys) {
		// Since the last prefetch, a wake may have obtained the files, or the service may have been deleted.
		snapshotKeys := p.listUnusableSnapshots(serviceKey)
		if failedKey, hasFailed := p.failedPrefetches.Load(serviceKey); hasFailed && slices.Contains(snapshotKeys, failedKey.(string)) {
			failedKeys = append(failedKeys, serviceKey)
		} else if len(snapshotKeys) > 0 {
			uncopiedKeys = append(uncopiedKeys, serviceKey)
		}
	}
	return failedKeys, uncopiedKeys
}

func (q *prefetchQueue) listServices() []string {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.AppendSeq(slices.Collect(maps.Keys(q.retries)), maps.Keys(q.attemptCounts))
}

// listUnusableSnapshots returns the snapshot keys of a replicated service's revisions that have traffic, and lack the snapshot or the artifact.
func (p *Provisioner) listUnusableSnapshots(serviceKey string) (snapshotKeys []string) {
	revisions, shard := p.config.Catalog.FindService(serviceKey)
	for _, revision := range revisions {
		request := newPrefetchRequest(serviceKey, revision)
		if revision.HasTraffic() && p.config.Catalog.IsReplica(shard) && (!p.hasArtifact(request) || p.verifySnapshot(request.SnapshotKey) != nil) {
			snapshotKeys = append(snapshotKeys, request.SnapshotKey)
		}
	}
	return snapshotKeys
}

func (p *Provisioner) hasArtifact(request Request) bool {
	isMissing := func(key string) bool { return !p.config.Artifacts.Contains(key) }
	return !slices.ContainsFunc(p.listArtifactKeys(request.ServiceKey, request.ArtifactDigest), isMissing)
}

// scheduleRetry keeps one timer for a service whose prefetch failed, and none after a success.
func (p *Provisioner) scheduleRetry(serviceKey string, isSnapshotPending bool, err error) {
	queue := &p.prefetchQueue
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	delete(queue.firstAttempts, serviceKey)
	if len(queue.firstAttempts) == 0 {
		queue.firstAttempts = nil
	}
	if queue.attemptCounts[serviceKey] > 1 {
		queue.attemptCounts[serviceKey]--
	} else {
		delete(queue.attemptCounts, serviceKey)
	}
	if len(queue.attemptCounts) == 0 {
		queue.attemptCounts = nil
	}
	backoff := minPrefetchBackoff
	if previous := queue.retries[serviceKey]; previous != nil {
		previous.timer.Stop()
		backoff = min(2*previous.backoff, maxPrefetchBackoff)
		delete(queue.retries, serviceKey)
	}
	if err == nil || p.ctx.Err() != nil {
		return
	}
	slog.Warn("cannot prepare the snapshot of a service", "service", serviceKey, "retry_after", backoff, "error", OmitAppOutput(err))
	if queue.retries == nil {
		queue.retries = map[string]*prefetchRetry{}
	}
	timer := time.AfterFunc(backoff/2+rand.N(backoff), func() { p.enqueuePrefetch(serviceKey) })
	queue.retries[serviceKey] = &prefetchRetry{timer: timer, backoff: backoff, isSnapshotPending: isSnapshotPending}
}
