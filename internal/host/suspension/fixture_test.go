package suspension

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/catalog"
	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/logs"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/util/quota"
)

const (
	serviceKey = "project/web"
	digest     = "0000000000000000000000000000000000000000000000000000000000000000"
)

// These are the documented limits of the state machine.
const (
	maxSleep, maxConnectedSleep          = 24 * time.Hour, 6 * time.Hour
	handoverTimeout, queuedStopDelay     = 2 * time.Second, 11 * time.Second
	capacityTimeout, maxResumeRetryDelay = time.Minute, 4 * time.Second
	noticeInterval, queryTimeout         = time.Second, time.Second
)

// fakeApp is the driver, snapshot and suspended instance of one service. It records their calls.
type fakeApp struct {
	driver.Driver
	driver.Suspended
	start                      driver.StartDecision
	cost                       driver.SuspensionCost
	suspendError, resumeError  error
	isBusy                     bool   // WaitUntilIdle blocks until its context ends
	sleepOmissions             []bool // the arguments of PrepareIdleResume
	bootDuration, saveDuration time.Duration
	shutdownDuration           time.Duration
	reportedStartDelay         time.Duration

	mutex       sync.Mutex
	calls       []string
	processes   []*fakeProcess
	suspendSpec driver.SuspendSpec
}

type fakeSnapshot struct {
	driver.Snapshot
	app *fakeApp
}

func (s fakeSnapshot) GetStartDecision() driver.StartDecision { return s.app.start }
func (fakeSnapshot) GetExtractedInodes() int64                { return 0 }
func (fakeSnapshot) GetExtractedBytes() int64                 { return 0 }
func (fakeSnapshot) ListSecrets() []string                    { return []string{"hunter2"} }

type fakeProcess struct {
	driver.Suspender
	app    *fakeApp
	exited chan struct{}
	exit   func() // idempotent
}

func (a *fakeApp) recordCall(name string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.calls = append(a.calls, name)
}

func (a *fakeApp) startProcess(call string) *fakeProcess {
	a.recordCall(call)
	started := &fakeProcess{app: a, exited: make(chan struct{})}
	started.exit = sync.OnceFunc(func() { close(started.exited) })
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.processes = append(a.processes, started)
	return started
}

func (a *fakeApp) setResumeError(err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.resumeError = err
}

func (a *fakeApp) getSuspendSpec() driver.SuspendSpec {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.suspendSpec
}

func (a *fakeApp) Restore(context.Context, driver.RestoreSpec) (driver.Instance, error) {
	time.Sleep(a.bootDuration)
	return a.startProcess("start"), nil
}

func (a *fakeApp) Resume(ctx context.Context, _ driver.RestoreSpec) (driver.Suspender, error) {
	a.mutex.Lock()
	err := errors.Join(a.resumeError, ctx.Err())
	a.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	return a.startProcess("resume"), nil
}

func (*fakeApp) ListConnections() []string { return nil }
func (a *fakeApp) PrepareIdleResume(omitsSleep bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.sleepOmissions = append(a.sleepOmissions, omitsSleep)
}

func (*fakeApp) Discard() {}

func (a *fakeApp) ShutDownConnections() { a.recordCall("disconnect") }

func (p *fakeProcess) Suspend(ctx context.Context, spec driver.SuspendSpec) (driver.Suspended, error) {
	time.Sleep(p.app.saveDuration)
	if ctx.Err() != nil {
		return nil, driver.ErrSuspensionAborted
	}
	if err := errors.Join(p.app.suspendError, spec.Admit(p.app.cost)); err != nil {
		return nil, err
	}
	p.app.recordCall("suspend")
	p.app.mutex.Lock()
	defer p.app.mutex.Unlock()
	p.app.suspendSpec = spec
	return p.app, nil
}

func (p *fakeProcess) Stop(gracePeriod time.Duration) {
	time.Sleep(p.app.shutdownDuration)
	p.app.recordCall("stop within " + gracePeriod.String())
	p.exit()
}

func (p *fakeProcess) WaitUntilIdle(ctx context.Context) {
	p.app.recordCall("deliver")
	if p.app.isBusy {
		<-ctx.Done()
	}
}

func (p *fakeProcess) Reassign(driver.RestoreSpec) { p.app.recordCall("reassign") }
func (p *fakeProcess) HasOutboundConnection() bool { return p.app.cost.ConnectionCount > 0 }
func (p *fakeProcess) Exited() <-chan struct{}     { return p.exited }

// fixture is one process of a host.
type fixture struct {
	*testing.T
	*Manager
	app *fakeApp

	networkMutex sync.Mutex
	sent         []escrow.Envelope
	forward      func(escrow.Envelope) // may be nil
	// promisedEpoch is set by a later home's message, which can precede its record.
	promisedEpoch int64
}

func newFixture(t *testing.T, hostName string) *fixture {
	logStore, err := logs.Open(t.TempDir())
	require.NoError(t, err)
	f, startTime := &fixture{T: t}, time.Now()
	f.app = &fakeApp{
		start: driver.StartDecision{Mode: driver.StartBoot}, cost: driver.SuspensionCost{DiskBytes: 60, ConnectionCount: 6}, saveDuration: 100 * time.Millisecond,
	}
	f.Manager = New(Config{
		HostName: hostName, ProcessID: rand.Uint64() | 1, Driver: f.app, Catalog: catalog.New(hostName), Logs: logStore,
		DiskBytes: quota.NewPool(100), Connections: quota.NewPool(10),
		ReadClock:     func() time.Duration { return time.Since(startTime) },
		ReadDiskSpace: func() (int64, int64, error) { return 0, 1, nil },
		FindPromise:   f.findPromise,
		SendMessage:   f.sendMessage,
	})
	t.Cleanup(func() {
		f.crash()
		logStore.Flush()
	})
	f.SetAdmissionDeadline(2*maxSleep, true)
	f.applyRecords("host", 1)
	return f
}

func runTest(t *testing.T, name string, test func(*fixture)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) { test(newFixture(t, "host")) })
	})
}

// crash ends the process without a message.
func (f *fixture) crash() {
	f.setForwarder(nil)
	synctest.Wait()
	f.app.mutex.Lock()
	f.app.resumeError = nil
	for _, process := range f.app.processes {
		process.exit()
	}
	f.app.mutex.Unlock()
	f.Close()
}

func (f *fixture) setForwarder(forward func(escrow.Envelope)) {
	f.networkMutex.Lock()
	defer f.networkMutex.Unlock()
	f.forward = forward
}

func (f *fixture) sendMessage(envelope escrow.Envelope) {
	f.networkMutex.Lock()
	defer f.networkMutex.Unlock()
	if f.sent = append(f.sent, envelope); f.forward != nil {
		f.forward(envelope)
	}
}

// takeMessages returns the messages that have been sent since its previous call.
func (f *fixture) takeMessages() (messages []escrow.Message) {
	synctest.Wait()
	f.networkMutex.Lock()
	defer f.networkMutex.Unlock()
	for _, envelope := range f.sent {
		messages = append(messages, envelope.Message)
	}
	f.sent = nil
	return messages
}

func (f *fixture) findPromise(key string) escrow.Promise {
	_, shard := f.config.Catalog.FindService(key)
	f.networkMutex.Lock()
	defer f.networkMutex.Unlock()
	epoch := max(shard.GetEpoch(), f.promisedEpoch)
	return escrow.Promise{Ballot: escrow.Ballot{Epoch: epoch}, IsHome: f.config.Catalog.IsHome(shard) && epoch == shard.Epoch}
}

func (f *fixture) applyRecords(home string, servingRevision uint64) {
	f.applyToCatalog(&clusterclient.Update{
		Cluster: &clusterv1.ClusterRecord{ShardCount: 1},
		Shards:  []*clusterv1.ShardRecord{{Home: home}},
		Services: []*clusterv1.ServiceRecord{{
			Key: serviceKey, Traffic: []*clusterv1.TrafficTarget{{Revision: servingRevision}},
			Revisions: []*clusterv1.RevisionRecord{{Revision: 1, SnapshotKey: digest, ArtifactDigest: digest}},
		}},
	})
}

// receiveNotice delivers the start notice of a host that is not in the shard.
func (f *fixture) receiveNotice() {
	f.Receive("former replica", escrow.Message{Kind: escrow.KindStart, StartingService: serviceKey})
}

func (f *fixture) beginBoot() (endBoot func()) {
	endBoot, err := f.BeginBoot(serviceKey)
	require.NoError(f, err)
	return endBoot
}

// offerBuild returns the booted process.
func (f *fixture) offerBuild(revision uint64) *fakeProcess {
	spec := &hostv1.BootSpec{SnapshotKey: digest}
	offerInstance := f.NewBuildCallback(&hostv1.BuildSnapshotRequest{ServiceKey: serviceKey, Revision: revision, SuspendsBoot: true, Spec: spec})
	process := f.app.startProcess("build")
	offerInstance(process, driver.RestoreSpec{}, logs.NewRedactor(nil), func() {})
	return process
}

func (f *fixture) applyToCatalog(update *clusterclient.Update) {
	f.config.Catalog.Apply(update)
	f.ApplyUpdate(update)
}

func (f *fixture) startInstance() *Instance {
	instance := f.Track(Identity{ServiceKey: serviceKey, ServiceIdentity: naming.FormatIdentity(serviceKey, 0), SnapshotKey: digest, Revision: 1, ShutdownTimeout: time.Second}, clusterv1.SuspendMode_SUSPEND_MODE_AUTO)
	instance.OnStartDelay = func(delay time.Duration) { f.app.reportedStartDelay = max(f.app.reportedStartDelay, delay) }
	_, err := instance.Start(f.Context(), driver.RestoreSpec{Snapshot: fakeSnapshot{app: f.app}})
	require.NoError(f, err)
	return instance
}

func (f *fixture) measureStartDelay() time.Duration {
	synctest.Wait()
	startTime := time.Now()
	f.startInstance()
	return time.Since(startTime)
}

// endIdleInstance lets a process that is not taken over exit at once.
func endIdleInstance(instance *Instance) (isTakenOver bool) {
	process := instance.app.process.(*fakeProcess)
	instance.MarkIdle()
	if isTakenOver = instance.End(func() {}); !isTakenOver {
		process.exit()
	}
	return isTakenOver
}

// stopRunningInstance returns after the app's shutdownDuration.
func stopRunningInstance(instance *Instance) {
	process := instance.app.process
	instance.End(nil)
	process.Stop(0)
}

func (f *fixture) isSuspended() bool {
	synctest.Wait()
	return f.DescribeService(serviceKey, 1, f.app.start).IsSuspended
}

func (f *fixture) requireCalls(expected ...string) {
	f.Helper()
	require.Equal(f, expected, f.listCalls())
}

func (f *fixture) getReason() string { return f.DescribeService(serviceKey, 1, f.app.start).Reason }

func (f *fixture) listCalls() []string {
	synctest.Wait()
	f.app.mutex.Lock()
	defer f.app.mutex.Unlock()
	return slices.Clone(f.app.calls)
}
