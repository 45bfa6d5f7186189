// Package instances is the I/O shell around core.Core. It serializes the
// calls to the core under one mutex, keeps its one timer, and executes its
// actions: it answers waiting requests, restores and stops instances, and
// passes messages on. Nothing that runs under the mutex waits for I/O.
package instances

import (
	"context"
	"crypto/rand"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/catalog"
	"cirrus.example/cirrus/internal/host/core"
	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/host/logs"
	"cirrus.example/cirrus/internal/host/provision"
	"cirrus.example/cirrus/internal/host/suspension"
	"cirrus.example/cirrus/internal/host/telemetry"
	"cirrus.example/cirrus/internal/host/usage"
)

// processTagSize is the number of random characters that make instance names differ across restarts.
const processTagSize = 6

// Config holds the dependencies of a Shell.
type Config struct {
	Core        core.Config
	Driver      driver.Driver
	Provisioner *provision.Provisioner
	Catalog     *catalog.Catalog
	Suspensions *suspension.Manager
	Logs        *logs.Store
	Usage       *usage.Meter
	Telemetry   *telemetry.Recorder
	Disk        DiskProber // optional
	// ReadClock returns the time on the clock of the admission deadline.
	ReadClock func() time.Duration
	// SendMessage and UpdateHolders run under the mutex and must not block.
	SendMessage   func(escrow.Envelope)
	UpdateHolders func(escrow.HolderUpdate)
	Metrics       prometheus.Registerer // optional
}

// Shell is safe for concurrent use.
type Shell struct {
	config         Config
	ctx            context.Context
	cancel         context.CancelFunc
	instancePrefix string
	metrics        metrics
	overlapSlots   *semaphore.Weighted
	wakes          wakeHistory
	failing        failingRevisions
	goroutines     sync.WaitGroup

	timerMutex sync.Mutex
	timer      *time.Timer
	nextTick   atomic.Int64 // when timer is due; zero after it has fired. Written under mutex.

	mutex     sync.Mutex
	coreTime  time.Duration // the latest result of lockCore
	core      *core.Core
	output    core.Output
	wakeUps   []func()
	waiters   map[gate.LeaseID]forwarder.Waiter
	instances map[gate.InstanceID]*instance
	// routerIndexes numbers the routers, so that a lease can name its owner in the core.
	routerIndexes    map[string]uint64
	isMonitoringLoad bool
}

// New returns a shell that admits nothing until its core has records and an admission deadline.
func New(config Config) (*Shell, error) {
	core, err := core.New(config.Core)
	if err != nil {
		return nil, err
	}
	s := &Shell{
		config:         config,
		instancePrefix: config.Core.Name + "-" + strings.ToLower(rand.Text()[:processTagSize]) + "-",
		overlapSlots:   semaphore.NewWeighted(int64(max(1, runtime.NumCPU()/2))),
		core:           core,
		waiters:        map[gate.LeaseID]forwarder.Waiter{},
		instances:      map[gate.InstanceID]*instance{},
		routerIndexes:  map[string]uint64{},
		failing:        failingRevisions{keys: map[revisionKey]bool{}},
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.timer = time.AfterFunc(time.Hour, s.runTick)
	s.metrics = newMetrics(config.Metrics, s.GetTotals)
	return s, nil
}

// Close kills every instance and waits until they have exited.
func (s *Shell) Close() {
	s.mutex.Lock()
	s.cancel()
	s.core.SetAdmissionDeadline(0)
	s.mutex.Unlock()
	s.resetTimer()
	s.goroutines.Wait()
}

// CallCore runs call with exclusive access to the core, and then executes the core's actions.
func (s *Shell) CallCore(call func(core *core.Core, now time.Duration)) {
	now := s.lockCore()
	defer s.unlockCore(now)
	call(s.core, now)
}

// lockCore locks the mutex and returns the time, which never decreases. The clock is read anew for
// each attempt: a process that is paused while it waits must not admit with the time from before the pause.
//
// It spins for up to about 0.1 ms, because parking an event loop costs far more than a critical
// section. The clock is a system call, so reading it before an attempt also shortens that section.
func (s *Shell) lockCore() (now time.Duration) {
	const maxSpinCount = 200
	for range maxSpinCount {
		now = s.config.ReadClock()
		if s.mutex.TryLock() {
			s.coreTime = max(s.coreTime, now)
			return s.coreTime
		}
	}
	s.mutex.Lock()
	s.coreTime = s.config.ReadClock()
	return s.coreTime
}

func (s *Shell) unlockCore(now time.Duration) {
	if s.core.HasOutput() {
		s.executeOutputLocked(now)
	}
	wakeUps := s.wakeUps
	s.wakeUps = nil
	s.mutex.Unlock()
	for _, wakeUp := range wakeUps {
		wakeUp()
	}
}

// deferWakeUpLocked runs wakeUp after the mutex is released. The kernel often runs
// a woken thread in place of its waker, and every event loop would then wait for the mutex.
func (s *Shell) deferWakeUpLocked(wakeUp func()) { s.wakeUps = append(s.wakeUps, wakeUp) }

func (s *Shell) resetTimer() {
	s.timerMutex.Lock()
	defer s.timerMutex.Unlock()
	if s.ctx.Err() != nil {
		s.timer.Stop()
	} else {
		s.timer.Reset(time.Duration(s.nextTick.Load()) - s.config.ReadClock())
	}
}

func (s *Shell) runTick() {
	s.CallCore(func(core *core.Core, now time.Duration) {
		s.nextTick.Store(0)
		core.Tick(now)
	})
}

func (s *Shell) executeOutputLocked(now time.Duration) {
	s.core.TakeOutput(&s.output, now)
	if s.ctx.Err() != nil {
		return
	}
	for index := range s.output.Decisions {
		s.deliverDecisionLocked(&s.output.Decisions[index])
	}
	for _, action := range s.output.Restores {
		s.startInstanceLocked(action)
	}
	for _, id := range s.output.Continuations {
		if continued := s.instances[id]; continued != nil {
			close(continued.wakeSlotGranted)
		}
	}
	for _, action := range s.output.Stops {
		s.stopInstanceLocked(action)
	}
	for _, envelope := range s.output.Messages {
		s.config.SendMessage(envelope)
	}
	for _, update := range s.output.HolderUpdates {
		s.config.UpdateHolders(update)
	}
	if nextTick := int64(s.output.NextTick); s.nextTick.Swap(nextTick) != nextTick {
		s.deferWakeUpLocked(s.resetTimer)
	}
	for _, request := range s.output.Samples { // Only runTick has any, so no event loop reads a file.
		if sampled := s.instances[request.Instance]; sampled != nil {
			s.deferWakeUpLocked(func() { s.sampleInstance(sampled, request) })
		}
	}
}
