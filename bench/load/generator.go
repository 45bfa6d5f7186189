// Package load runs a workload's schedule against routers and verifies every response.
package load

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/util/gcpacer"
)

const (
	defaultTimeout = time.Minute
	maxSleep       = 100 * time.Millisecond
	// heapHeadroomPerCPU is large, because the generator's garbage collection is counted as latency.
	heapHeadroomPerCPU = 64 << 20
)

// Handler runs an operation and keeps its result itself.
type Handler func(operation workload.Operation, scheduledTime time.Time)

// Generator sends one part of a workload.
type Generator struct {
	Workload *workload.Workload
	// Routers holds plain-HTTP addresses. New connections use them in turn.
	Routers []string
	// TLSAddresses and ProxyAddresses hold the other endpoints of Routers, in the same order.
	TLSAddresses, ProxyAddresses []string
	// TLS, if set, makes Routers the addresses of TLS listeners.
	TLS    *tls.Config
	Domain string
	// Deployer runs the deploy operations. If it is nil, they are skipped.
	Deployer *Deployer
	// GroupHandlers, by group name, run operations in place of the generator.
	GroupHandlers map[string]Handler
	// The generator runs the operations whose index modulo PartCount is PartIndex. Zero means one part.
	PartIndex, PartCount int
	// Timeout bounds an operation beyond its scheduled duration. Zero means one minute.
	Timeout time.Duration

	// MessageCount counts the stream messages that have been verified so far.
	MessageCount atomic.Int64

	dialCount atomic.Int64
	pool      connectionPool
	http2Pool http2Pool
}

// Run starts each operation at start plus its offset, however slow the earlier
// ones are. When the schedule or ctx ends, it aborts open streams, waits for
// open requests and returns one record per operation.
func (g *Generator) Run(ctx context.Context, start time.Time) []*history.Record {
	gcpacer.Start(heapHeadroomPerCPU)
	reactor.GrowDescriptorTable()
	// Go's timers round up to a millisecond on an idle process, which would be counted as latency.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)
	g.dialCount.Store(int64(g.PartIndex))

	streamContext, abortStreams := context.WithCancel(ctx)
	var operations sync.WaitGroup
	var records, sequenceRecords []*history.Record
	var sequenceRecordsMutex sync.Mutex
	addSequence := func(added []*history.Record) {
		sequenceRecordsMutex.Lock()
		defer sequenceRecordsMutex.Unlock()
		sequenceRecords = append(sequenceRecords, added...)
	}
	limits := map[string]chan struct{}{}
	for _, traffic := range g.Workload.Traffic {
		if traffic.MaxConnections > 0 {
			limits[traffic.Name] = make(chan struct{}, traffic.MaxConnections)
		}
	}
	idPrefix := strconv.FormatInt(start.UnixMilli(), 36) + "-"
	for operation := range g.Workload.GenerateSchedule() {
		if operation.Index%cmp.Or(g.PartCount, 1) != g.PartIndex || (operation.Traffic.Kind == workload.KindDeploy && g.Deployer == nil) {
			continue
		}
		record := &history.Record{
			ID:            idPrefix + strconv.Itoa(operation.Index),
			Traffic:       operation.Traffic.Name,
			Kind:          operation.Traffic.Kind,
			Endpoint:      operation.Traffic.Endpoint,
			Protocol:      operation.Traffic.Protocol,
			Service:       operation.Group.FormatService(operation.ServiceIndex),
			IsWarmup:      operation.Offset < g.Workload.Warmup.Duration,
			ScheduledTime: start.Add(operation.Offset).UnixNano(),
		}
		if !sleepUntil(ctx, start.Add(operation.Offset)) {
			break
		}
		if handler := g.GroupHandlers[operation.Group.Name]; handler != nil {
			operations.Go(func() { handler(operation, start.Add(operation.Offset)) })
			continue
		}
		if operation.Traffic.Arrival.IsClosedLoop() {
			operations.Go(func() { addSequence(g.runClient(streamContext, start, operation, *record)) })
			continue
		}
		if operation.Group.RunsRealApps() {
			operations.Go(func() { addSequence(g.runRealWake(streamContext, operation, *record)) })
			continue
		}
		records = append(records, record)
		limit := limits[operation.Traffic.Name]
		operations.Go(func() {
			if limit != nil {
				limit <- struct{}{}
				defer func() { <-limit }()
			}
			g.runOperation(streamContext, operation, record)
		})
	}
	sleepUntil(ctx, start.Add(g.Workload.GetEnd()))
	abortStreams()
	operations.Wait()
	g.pool.closeIdle(0)
	g.http2Pool.closeAll()
	return append(records, sequenceRecords...)
}

// runClient runs a closed-loop client until ctx ends. Each record starts as a copy of template.
func (g *Generator) runClient(ctx context.Context, start time.Time, first workload.Operation, template history.Record) (records []*history.Record) {
	for operation := range g.Workload.GenerateClientOperations(first) {
		record := template
		record.ID += "-" + strconv.Itoa(len(records))
		record.ScheduledTime, record.IsWarmup = time.Now().UnixNano(), time.Since(start) < g.Workload.Warmup.Duration
		g.runOperation(ctx, operation, &record)
		records = append(records, &record)
		select {
		case <-time.After(first.Traffic.Arrival.ThinkTime.Duration):
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			break
		}
	}
	return records
}

func sleepUntil(ctx context.Context, deadline time.Time) bool {
	for remaining := time.Until(deadline); remaining > 0 && ctx.Err() == nil; remaining = time.Until(deadline) {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(min(remaining, maxSleep)))), nil)
	}
	return ctx.Err() == nil
}

func (g *Generator) runOperation(streamContext context.Context, operation workload.Operation, record *history.Record) {
	record.StartTime = time.Now().UnixNano()
	var err error
	if operation.Traffic.Kind == workload.KindDeploy {
		record.AppVersion = record.ID
		record.Outcome = history.Complete
		if record.Revision, err = g.Deployer.DeployVersion(context.WithoutCancel(streamContext), operation.Group, operation.ServiceIndex, record.ID); err != nil {
			record.Outcome = history.Broken
		}
	} else {
		record.Outcome, err = (&exchange{generator: g, Operation: operation, record: record}).run(streamContext)
	}
	record.EndTime = time.Now().UnixNano()
	if err != nil {
		record.Error = fmt.Sprint(err)
	}
}
