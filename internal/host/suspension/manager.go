// Package suspension decides when a host suspends an idle instance, and keeps the
// table of suspended instances until each is resumed or stopped.
//
// Only a service's home suspends, and only its last instance. Whoever removes an
// entry from the table owns it, so an entry is used once. The table is a cache:
// without an entry, a wake clones or boots.
package suspension

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/catalog"
	"cirrus.example/cirrus/internal/host/logs"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/util/quota"
)

// Config holds the dependencies of a Manager.
type Config struct {
	HostName string
	Driver   driver.Driver
	Catalog  *catalog.Catalog
	Logs     *logs.Store
	// ReadClock returns the time on the clock of SetAdmissionDeadline.
	ReadClock func() time.Duration
	// SendStartNotice makes one attempt to call RecordRemoteStart on the host hostName, and then,
	// unless sequence is zero, RecordAcknowledgement on this one. It must not block.
	SendStartNotice func(hostName, serviceKey string, sequence uint64)
	// SendStopReport makes one attempt to call RecordRemoteStop on the host hostName. It must not block.
	SendStopReport func(hostName, serviceKey string, startDelay time.Duration)
	// SendShutdownReport makes one attempt to call RecordRemoteShutdown on the host hostName. It must not block.
	SendShutdownReport func(hostName, serviceKey string, isRunning bool)
	// SendStartQuery makes one attempt to call MayHaveRun on the host hostName, and then RecordStartAnswer on this one. It must not block.
	SendStartQuery func(hostName, serviceKey string, queryID uint64)
	// AnswersStartQueries is false for a host that has shut down, has been removed or reports another version. It must not block.
	AnswersStartQueries func(hostName string) bool
	// IsHostReachable reports whether the host accepts a connection before ctx ends.
	IsHostReachable func(ctx context.Context, hostName string) bool
	GetHostState    func(hostName string) clusterv1.NodeState
	// ReadDiskSpace describes the file system of the driver's images.
	ReadDiskSpace func() (usedBytes, freeBytes int64, err error)
	// DiskBytes and Connections are the budgets that the projects share.
	DiskBytes, Connections *quota.Pool
	Metrics                prometheus.Registerer // optional
}

// Manager is safe for concurrent use.
type Manager struct {
	config Config
	// ctx ends at Close, and kills the instances that are being stopped.
	ctx                  context.Context
	cancel               context.CancelFunc
	saveSlots, stopSlots *semaphore.Weighted
	homeProbes           singleflight.Group
	events               *prometheus.CounterVec
	writtenBytes         prometheus.Counter
	// retrySignal ends the delay of one stop that waits for memory.
	retrySignal chan struct{}
	// isDrainedWithoutSuccessor follows hosts. Unlike isDraining, it can become false again.
	isDrainedWithoutSuccessor atomic.Bool

	mutex             sync.Mutex
	services          map[string]*service              // has no row for which isEmpty is true
	probedHosts       map[string]bool                  // those for which probeHost runs
	noticeSequence    uint64                           // that of the latest notice to a home
	startQueries      map[uint64]*startQuery           // by ID
	unresponsiveHosts map[string]uint64                // by name, the ID of the query that repeatUnansweredQuery sends
	hosts             map[string]*clusterv1.NodeRecord // the active ones, by name
	isDraining        bool
	admissionDeadline time.Duration
	admissionTimer    *time.Timer
}

type service struct {
	entry *entry
	// connectedBuilds has the entries that suspendBuildProcess is saving.
	connectedBuilds []*entry
	// hasRunDuringBoot means that an instance, on any host, may have changed data that a boot in bootCount has loaded.
	hasRunDuringBoot bool
	// remoteStartCount counts the calls of RecordRemoteStart.
	remoteStartCount int
	// admittingHosts has the other hosts that could have run the service since its instance here started or resumed.
	admittingHosts []string
	// idleProcess is the service's last instance from MarkIdle or MarkUnhealthy until it has exited or is taken over.
	idleProcess driver.Suspender
	// stopping has the entries whose processes or connections have not ended yet.
	stopping         []*entry
	runningCount     int             // calls of Track without their Instance.End
	exitingCount     int             // processes that have left runningCount, and have neither exited nor been taken over
	slowExitCount    int             // calls of notifyUntilExit that send notices
	bootCount        int             // calls of BeginBoot without their end
	notices          *noticeState    // set while repeatNotices runs
	lastNoticeTime   time.Time       // that of the latest notice to the home
	notifiedHomeName string          // the receiver of that notice
	remoteStops      remoteStopTable // see RecordRemoteStop
	remoteShutdowns  remoteStopTable // see RecordRemoteShutdown
	refusal          refusal
}

// refusal is why the last instance of a revision was not resumed.
type refusal struct {
	revision naming.Revision
	reason   string
	// blockedUntil keeps the revision's instances from being suspended.
	blockedUntil time.Time
}

func (s *service) isEmpty() bool {
	return s.entry == nil && s.idleProcess == nil && s.notices == nil && len(s.stopping)+len(s.remoteStops)+len(s.remoteShutdowns)+len(s.connectedBuilds)+s.runningCount+s.exitingCount+s.slowExitCount+s.bootCount == 0 && s.refusal.reason == ""
}

func (s *service) isRunning() bool { return s.runningCount+s.bootCount > 0 }

func (s *service) isExiting() bool { return s.exitingCount+len(s.stopping) > 0 }

func (s *service) needsNotices() bool { return s.isRunning() || s.slowExitCount > 0 }

// New returns a manager that suspends nothing until it has an admission deadline.
func New(config Config) *Manager {
	factory := promauto.With(config.Metrics)
	m := &Manager{
		config:       config,
		services:     map[string]*service{},
		startQueries: map[uint64]*startQuery{},
		probedHosts:  map[string]bool{},
		hosts:        map[string]*clusterv1.NodeRecord{},
		retrySignal:  make(chan struct{}, 1),
		saveSlots:    semaphore.NewWeighted(int64(max(2, runtime.NumCPU()/2))),
		stopSlots:    semaphore.NewWeighted(int64(max(8, 2*runtime.NumCPU()))),
		events: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "cirrus_host_suspension_events_total",
			Help: "Idle instances that were suspended, aborted or refused, and suspended ones that were resumed, stopped or lost.",
		}, []string{"event"}),
		writtenBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "cirrus_host_suspension_written_bytes_total",
			Help: "Size of the images of suspended instances.",
		}),
	}
	m.unresponsiveHosts = map[string]uint64{}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.admissionTimer = time.AfterFunc(time.Hour, func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.stopAllIfFencedLocked()
	})
	return m
}

func (m *Manager) countEvent(event string) { m.events.WithLabelValues(event).Inc() }

// updateService calls update under the mutex.
func (m *Manager) updateService(key string, update func(*service)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	row := m.services[key]
	if row == nil {
		row = &service{}
		m.services[key] = row
	}
	update(row)
	if row.isEmpty() {
		delete(m.services, key)
	}
}

// DescribeService returns the status of a revision whose snapshot has the decision start.
func (m *Manager) DescribeService(key string, revision naming.Revision, start driver.StartDecision) *hostv1.Suspension {
	status := &hostv1.Suspension{Reason: "no instance has become idle on the service's home"}
	settings, _ := m.config.Catalog.FindRevision(key, revision)
	if err := checkStartDecision(settings.SuspendMode, start); err != nil {
		status.Reason = err.Error()
	}
	if err := m.checkRevision(key, revision); err != nil {
		return &hostv1.Suspension{Reason: err.Error()}
	}
	m.updateService(key, func(row *service) {
		switch found := row.entry; {
		case found != nil && found.suspended != nil:
			status = &hostv1.Suspension{IsSuspended: true, Connections: found.suspended.ListConnections(), ImageBytes: found.cost.DiskBytes}
		case found != nil:
			status.Reason = "the instance is being saved"
		case row.refusal.revision == revision:
			status.Reason = row.refusal.reason
		case row.runningCount > 0:
			status.Reason = "the service is awake"
		}
	})
	return status
}
