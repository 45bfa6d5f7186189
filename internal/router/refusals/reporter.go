package refusals

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	telemetryv1 "cirrus.example/cirrus/api/telemetry/v1"
)

const (
	reportInterval  = 2 * time.Second
	shutdownTimeout = time.Second
	callTimeout     = 2 * time.Second
	// rowRetention is how long the counts of a service wait for one of its hosts, and gapRetention the notice of their loss.
	rowRetention       = 15 * time.Minute
	gapRetention       = 24 * time.Hour
	maxConcurrentCalls = 256
)

// Reporter sends each result to one replica of its service, at most once. Its methods must not run concurrently.
type Reporter struct {
	Collector *Collector
	// ListReplicas returns the hosts that may take the report on a service, best first.
	ListReplicas func(serviceKey string) []string
	Send         func(ctx context.Context, hostName string, report *telemetryv1.ReportRefusalsRequest) error

	// retained has the batches that no host has taken.
	retained map[string]*batch
}

// Run reports periodically until ctx ends, and then once more, within shutdownTimeout.
func (r *Reporter) Run(ctx context.Context) {
	callContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	context.AfterFunc(ctx, func() { time.AfterFunc(shutdownTimeout, cancel) })
	for ticks, isLast := time.Tick(reportInterval), false; !isLast; r.Report(callContext) {
		select {
		case <-ctx.Done():
			isLast = true
		case <-ticks:
		}
	}
}

// Report tries each service's replicas in order, and retains what none has taken.
func (r *Reporter) Report(ctx context.Context) {
	batches := r.Collector.takeBatches()
	for key, earlier := range r.retained {
		if later := batches[key]; later != nil {
			earlier.addLater(later)
		}
		batches[key] = earlier
	}
	hasFailed := map[string]bool{}
	for {
		keysByHost := map[string][]string{}
		for key := range batches {
			for _, host := range r.ListReplicas(key) {
				if !hasFailed[host] {
					keysByHost[host] = append(keysByHost[host], key)
					break
				}
			}
		}
		if len(keysByHost) == 0 {
			break
		}
		r.sendRound(ctx, batches, keysByHost, hasFailed)
	}
	r.retainBatches(batches)
}

// sendRound calls the hosts in parallel. It deletes the batches that they take, and marks the other hosts in hasFailed.
func (r *Reporter) sendRound(ctx context.Context, batches map[string]*batch, keysByHost map[string][]string, hasFailed map[string]bool) {
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	for host, keys := range keysByHost {
		mutex.Lock()
		report := buildReport(batches, keys)
		mutex.Unlock()
		calls.Go(func() error {
			// A report that fails may have been counted, and cannot be repeated. An empty one finds a dead host at no loss.
			isReachable := r.sendReport(ctx, host, &telemetryv1.ReportRefusalsRequest{})
			isConfirmed := isReachable && r.sendReport(ctx, host, report)
			mutex.Lock()
			defer mutex.Unlock()
			hasFailed[host] = !isConfirmed
			for _, key := range keys {
				if unconfirmed := batches[key]; isConfirmed {
					delete(batches, key)
				} else if isReachable {
					r.Collector.dropped.Add(float64(unconfirmed.discardRows(time.Now().Add(time.Minute))))
					unconfirmed.limitLines(0)
				}
			}
			return nil
		})
	}
	_ = calls.Wait()
}

func (r *Reporter) sendReport(ctx context.Context, host string, report *telemetryv1.ReportRefusalsRequest) (isConfirmed bool) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return r.Send(ctx, host, report) == nil
}

func buildReport(batches map[string]*batch, keys []string) *telemetryv1.ReportRefusalsRequest {
	report := &telemetryv1.ReportRefusalsRequest{}
	for _, key := range keys {
		source := batches[key]
		report.Services = append(report.Services, &telemetryv1.ServiceRefusals{
			ServiceKey: key, FirstUnixMillis: source.firstTime.UnixMilli(), Rows: source.rows.ListRows(), Lines: source.lines,
			OmittedLineCount: source.omittedLineCount, LastGapUnixSeconds: source.lastGapUnixSeconds,
		})
	}
	return report
}

// retainBatches applies the limits of the collector. Services that are already retained keep their entries.
func (r *Reporter) retainBatches(batches map[string]*batch) {
	previous, now, lineCount := r.retained, time.Now(), 0
	r.retained = map[string]*batch{}
	for _, selectsPrevious := range []bool{true, false} {
		for key, unsent := range batches {
			if (previous[key] != nil) != selectsPrevious {
				continue
			}
			isFull, endTime := len(r.retained) >= maxServiceCount, now.Add(-rowRetention)
			if isFull {
				endTime = now.Add(time.Minute)
			}
			r.Collector.dropped.Add(float64(unsent.discardRows(endTime)))
			if !isFull && (len(unsent.rows) > 0 || now.Sub(time.Unix(unsent.lastGapUnixSeconds, 0)) < gapRetention) {
				unsent.limitLines(maxLineCount - lineCount)
				r.retained[key], lineCount = unsent, lineCount+len(unsent.lines)
			}
		}
	}
}
