// Package suspension is the I/O shell around the state machine of package core/suspension. It serializes the calls to
// that under one mutex, keeps its one timer, and executes its actions with the driver. Nothing under the mutex waits
// for I/O.
package suspension

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	hostv1 "cirrus.example/cirrus/api/host/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/catalog"
	"cirrus.example/cirrus/internal/host/core"
	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/core/suspension"
	"cirrus.example/cirrus/internal/host/core/timerheap"
	"cirrus.example/cirrus/internal/host/logs"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/util/quota"
)

// Config holds the dependencies of a Manager.
type Config struct {
	HostName string
	// ProcessID is that of the host's node record.
	ProcessID uint64
	Driver    driver.Driver
	Catalog   *catalog.Catalog
	Logs      *logs.Store
	// ReadClock returns the time on the clock of SetAdmissionDeadline.
	ReadClock func() time.Duration
	// FindPromise is core.Core.FindPromise. It is not called by MarkIdle or MarkUnhealthy, nor under the manager's mutex.
	FindPromise func(serviceKey string) escrow.Promise
	// SendMessage runs under the mutex and must not block.
	SendMessage func(escrow.Envelope)
	// ReadDiskSpace describes the file system of the driver's images.
	ReadDiskSpace func() (usedBytes, freeBytes int64, err error)
	// DiskBytes and Connections are the budgets that the projects share.
	DiskBytes, Connections *quota.Pool
	Metrics                prometheus.Registerer // optional
}

// Manager is safe for concurrent use.
type Manager struct {
	config Config
	// ctx ends at Close.
	ctx                      context.Context
	cancel                   context.CancelFunc
	saveSlots, deliverySlots *semaphore.Weighted
	events                   *prometheus.CounterVec
	writtenBytes             prometheus.Counter

	mutex sync.Mutex
	// changed is signaled after each call to state.
	changed  sync.Cond
	state    *suspension.State
	timer    *time.Timer
	nextTick time.Duration // when timer is due
	starts   map[suspension.ID]*pendingStart
	apps     map[suspension.ID]*app
}

// New returns a manager that suspends nothing until it has an admission deadline.
func New(config Config) *Manager {
	factory, maxParallelStops := promauto.With(config.Metrics), max(8, 2*runtime.NumCPU())
	m := &Manager{
		config: config,
		state: suspension.New(suspension.Config{
			Name: config.HostName, ProcessID: config.ProcessID, Records: catalogRecords{config.Catalog}, MaxParallelStops: maxParallelStops,
		}),
		nextTick:      timerheap.Never,
		starts:        map[suspension.ID]*pendingStart{},
		apps:          map[suspension.ID]*app{},
		saveSlots:     semaphore.NewWeighted(int64(max(2, runtime.NumCPU()/2))),
		deliverySlots: semaphore.NewWeighted(int64(maxParallelStops)),
		events: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "cirrus_host_suspension_events_total",
			Help: "Idle instances that were suspended, aborted or refused, and suspended ones that were resumed, stopped or lost.",
		}, []string{"event"}),
		writtenBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "cirrus_host_suspension_written_bytes_total",
			Help: "Size of the images of suspended instances.",
		}),
	}
	m.changed.L = &m.mutex
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.timer = time.AfterFunc(timerheap.Never, func() {
		m.updateState(func(now time.Duration) {
			m.nextTick = timerheap.Never
			m.state.Tick(now)
		})
	})
	return m
}

func (m *Manager) countEvent(event string) { m.events.WithLabelValues(event).Inc() }

// updateState calls update under the mutex, and then executes the state's actions.
func (m *Manager) updateState(update func(now time.Duration)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.config.ReadClock()
	update(now)
	output := m.state.TakeOutput(now)
	for _, envelope := range output.Messages {
		m.config.SendMessage(envelope)
	}
	for _, action := range output.Actions {
		if action.Start != 0 {
			m.starts[action.Start].addActionLocked(action)
		} else {
			m.apps[action.Instance].executeLocked(action)
		}
	}
	if output.NextTick < m.nextTick && m.ctx.Err() == nil {
		m.nextTick = output.NextTick
		m.timer.Reset(output.NextTick - now)
	}
	m.changed.Broadcast()
}

// waitUntil returns when ctx ends, or when isDone, which runs under the mutex, is true.
func (m *Manager) waitUntil(ctx context.Context, isDone func() bool) {
	defer context.AfterFunc(ctx, func() { m.updateState(func(time.Duration) {}) })()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for ctx.Err() == nil && !isDone() {
		m.changed.Wait()
	}
}

// ApplyUpdate follows catalog.Catalog.Apply, and precedes core.Core.Apply.
func (m *Manager) ApplyUpdate(update *clusterclient.Update) {
	converted := suspension.Update{Nodes: update.Nodes, HasDroppedShards: len(update.DroppedShards) > 0}
	for _, record := range update.Shards {
		converted.Shards = append(converted.Shards, core.ConvertShard(record))
	}
	for _, record := range update.Services {
		converted.ServiceKeys = append(converted.ServiceKeys, record.Key)
	}
	m.updateState(func(now time.Duration) { m.state.ApplyUpdate(converted, now) })
}

// SetAdmissionDeadline is suspension.State.SetAdmissionDeadline.
func (m *Manager) SetAdmissionDeadline(deadline time.Duration, isNewIncarnation bool) {
	m.updateState(func(now time.Duration) { m.state.SetAdmissionDeadline(deadline, isNewIncarnation, now) })
}

// Receive handles a message from the authenticated host sender, and ignores the kinds of the escrow.
func (m *Manager) Receive(sender string, message escrow.Message) {
	if !suspension.IsOwnKind(message.Kind) {
		return
	}
	if message.Kind == escrow.KindMarkQuery && message.StartingService != "" {
		message.Ballot = m.config.FindPromise(message.StartingService).Ballot
	}
	m.updateState(func(now time.Duration) { m.state.Receive(sender, message, now) })
}

// Drain stops every suspended instance, and suspends no other. It returns when they have exited or ctx ends.
func (m *Manager) Drain(ctx context.Context) {
	m.updateState(m.state.StartDrain)
	m.waitUntil(ctx, m.state.IsDrained)
}

// ReportFinalMarks follows the exit of the last instance. It returns when the other hosts
// can keep their suspended instances across this process's exit, or ctx ends. Nothing starts afterwards.
func (m *Manager) ReportFinalMarks(ctx context.Context) {
	m.Drain(ctx)
	m.updateState(m.state.ReportFinalMarks)
	m.waitUntil(ctx, m.state.HasReportedFinalMarks)
}

// Close is Drain without a timeout, and then stops the manager's timer.
func (m *Manager) Close() {
	m.Drain(context.Background())
	m.updateState(func(time.Duration) {
		m.cancel()
		m.timer.Stop()
	})
}

// DescribeService returns the status of a revision whose snapshot has the decision start.
func (m *Manager) DescribeService(key string, revision naming.Revision, start driver.StartDecision) *hostv1.Suspension {
	settings, _ := m.config.Catalog.FindRevision(key, revision)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	status := m.state.GetStatus(key, revision)
	if found := m.apps[status.Suspended]; found != nil {
		return &hostv1.Suspension{IsSuspended: true, Connections: found.suspended.ListConnections(), ImageBytes: found.cost.DiskBytes}
	}
	if status.Reason != "" {
		return &hostv1.Suspension{Reason: status.Reason}
	}
	if err := checkStartDecision(settings.SuspendMode, start); err != nil {
		return &hostv1.Suspension{Reason: err.Error()}
	}
	return &hostv1.Suspension{Reason: "no instance has become idle on the service's home"}
}
