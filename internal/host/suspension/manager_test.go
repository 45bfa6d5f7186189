package suspension

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/catalog"
	"cirrus.example/cirrus/internal/host/logs"
	"cirrus.example/cirrus/internal/util/quota"
)

const (
	serviceKey = "project/web"
	digest     = "0000000000000000000000000000000000000000000000000000000000000000"
)

// fakeApp is the driver, snapshot and suspended instance of one service. It records their calls.
type fakeApp struct {
	driver.Driver
	driver.Suspended
	start                     driver.StartDecision
	cost                      driver.SuspensionCost
	suspendError, resumeError error
	isBusy                    bool   // WaitUntilIdle blocks until its context ends
	sleepOmissions            []bool // the arguments of PrepareIdleResume
	bootDuration              time.Duration
	shutdownDuration          time.Duration
	reportedStartDelay        time.Duration

	mutex                sync.Mutex
	calls, notifiedHomes []string
	onPeerEvent          func(string)
	requiresUrgentStop   bool // other stops have reserved the free memory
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
}

func (a *fakeApp) recordCall(name string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.calls = append(a.calls, name)
}

func (a *fakeApp) recordNotice(homeName string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.notifiedHomes = append(a.notifiedHomes, homeName)
}

func (a *fakeApp) startProcess(call string) *fakeProcess {
	a.recordCall(call)
	return &fakeProcess{app: a, exited: make(chan struct{})}
}

func (a *fakeApp) Restore(context.Context, driver.RestoreSpec) (driver.Instance, error) {
	time.Sleep(a.bootDuration)
	return a.startProcess("start"), nil
}

func (a *fakeApp) Resume(ctx context.Context, spec driver.RestoreSpec) (driver.Suspender, error) {
	a.mutex.Lock()
	err := errors.Join(a.resumeError, ctx.Err())
	if a.requiresUrgentStop && !spec.IsUrgentStop {
		err = driver.ErrIdleResumeLimit
	}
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
	time.Sleep(100 * time.Millisecond)
	if ctx.Err() != nil {
		return nil, driver.ErrSuspensionAborted
	}
	if err := errors.Join(p.app.suspendError, spec.Admit(p.app.cost)); err != nil {
		return nil, err
	}
	p.app.recordCall("suspend")
	p.app.mutex.Lock()
	defer p.app.mutex.Unlock()
	p.app.onPeerEvent = spec.OnPeerEvent
	return p.app, nil
}

func (p *fakeProcess) Stop(gracePeriod time.Duration) {
	time.Sleep(p.app.shutdownDuration)
	p.app.recordCall("stop within " + gracePeriod.String())
	close(p.exited)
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

type fixture struct {
	*testing.T
	*Manager
	app *fakeApp
}

func runTest(t *testing.T, name string, test func(*fixture)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			logStore, err := logs.Open(t.TempDir())
			require.NoError(t, err)
			app := &fakeApp{start: driver.StartDecision{Mode: driver.StartBoot}, cost: driver.SuspensionCost{DiskBytes: 60, ConnectionCount: 6}}
			startTime := time.Now()
			f := &fixture{t, New(Config{
				HostName: "host", Driver: app, Catalog: catalog.New("host"), Logs: logStore, DiskBytes: quota.NewPool(100), Connections: quota.NewPool(10),
				ReadClock:           func() time.Duration { return time.Since(startTime) },
				SendStartNotice:     func(homeName, _ string, _ uint64) { app.recordNotice(homeName) },
				SendShutdownReport:  func(string, string, bool) {},
				AnswersStartQueries: func(hostName string) bool { return hostName == "host" || hostName == "other" },
				IsHostReachable:     func(context.Context, string) bool { return true },
				ReadDiskSpace:       func() (int64, int64, error) { return 0, 1, nil },
			}), app}
			defer logStore.Flush()
			defer f.Close()
			f.SetAdmissionDeadline(2*maxSleep, true)
			f.applyRecords("host", 1)
			test(f)
		})
	})
}

func (f *fixture) applyRecords(home string, servingRevision uint64) {
	update := &clusterclient.Update{
		Cluster: &clusterv1.ClusterRecord{ShardCount: 1},
		Shards:  []*clusterv1.ShardRecord{{Home: home}},
		Services: []*clusterv1.ServiceRecord{{
			Key: serviceKey, Traffic: []*clusterv1.TrafficTarget{{Revision: servingRevision}},
			Revisions: []*clusterv1.RevisionRecord{{Revision: 1, SnapshotKey: digest, ArtifactDigest: digest}},
		}},
	}
	f.applyToCatalog(update)
}

func (f *fixture) applyToCatalog(update *clusterclient.Update) {
	f.config.Catalog.Apply(update)
	f.ApplyUpdate(update)
}

func (f *fixture) startInstance() *Instance {
	instance := f.Track(Identity{ServiceKey: serviceKey, ServiceIdentity: "web", Revision: 1, ShutdownTimeout: time.Second}, clusterv1.SuspendMode_SUSPEND_MODE_AUTO)
	instance.OnStartDelay = func(delay time.Duration) { f.app.reportedStartDelay = max(f.app.reportedStartDelay, delay) }
	_, err := instance.Start(f.Context(), driver.RestoreSpec{Snapshot: fakeSnapshot{app: f.app}})
	require.NoError(f, err)
	return instance
}

func endIdleInstance(instance *Instance) (isTakenOver bool) {
	instance.MarkIdle()
	return instance.End(func() {})
}

func (f *fixture) requireCalls(expected ...string) {
	f.Helper()
	synctest.Wait()
	f.app.mutex.Lock()
	defer f.app.mutex.Unlock()
	require.Equal(f, expected, f.app.calls)
}

func (f *fixture) getReason() string { return f.DescribeService(serviceKey, 1, f.app.start).Reason }

func TestEachCauseStopsASuspendedInstanceGracefully(t *testing.T) {
	for name, cause := range map[string]func(*fixture){
		"new home":        func(f *fixture) { f.applyRecords("other", 1) },
		"new revision":    func(f *fixture) { f.applyRecords("host", 2) },
		"build":           func(f *fixture) { f.BeginBoot(serviceKey)() },
		"remote start":    func(f *fixture) { f.RecordRemoteStart(serviceKey) },
		"drain":           func(f *fixture) { f.Drain(f.Context()) },
		"maximum sleep":   func(*fixture) { time.Sleep(maxConnectedSleep) },
		"new incarnation": func(f *fixture) { f.SetAdmissionDeadline(maxSleep, true) },
		"expired lease": func(f *fixture) {
			f.SetAdmissionDeadline(time.Second, false)
			time.Sleep(time.Second)
		},
	} {
		runTest(t, name, func(f *fixture) {
			for range 2 { // The budgets hold one instance.
				require.True(f, endIdleInstance(f.startInstance()))
			}
			cause(f)
			synctest.Wait()
			f.startInstance()
			f.requireCalls("start", "suspend", "resume", "suspend", "resume", "deliver", "stop within 1s", "start")
		})
	}
}

func TestDrainedHomeKeepsNoSuspendedInstance(t *testing.T) {
	runTest(t, "until the drain is canceled", func(f *fixture) {
		setDraining := func(hostName string, isDraining bool) {
			f.applyToCatalog(&clusterclient.Update{Nodes: []*clusterv1.NodeRecord{{
				Name: hostName, Role: clusterv1.NodeRole_NODE_ROLE_HOST, State: clusterv1.NodeState_NODE_STATE_ACTIVE, Draining: isDraining,
			}}})
		}
		require.True(f, endIdleInstance(f.startInstance()))
		setDraining("other", false)
		setDraining("host", true)
		f.requireCalls("start", "suspend") // The home is about to move.

		setDraining("other", true)
		f.requireCalls("start", "suspend", "resume", "deliver", "stop within 1s")
		require.False(f, endIdleInstance(f.startInstance()))
		require.Equal(f, errDrained.Error(), f.getReason())

		setDraining("host", false)
		require.True(f, endIdleInstance(f.startInstance()))
	})
}

func TestRefusedInstanceIsLeftToItsOwner(t *testing.T) {
	for expectedReason, prepare := range map[string]func(*fixture){
		"share of the host's disk": func(f *fixture) { f.app.cost.DiskBytes = 90 },
		"host's kept connections":  func(f *fixture) { f.app.cost.ConnectionCount = 9 },
		"file [redacted]":          func(f *fixture) { f.app.suspendError = errors.New("file hunter2") },
		"the service is awake":     func(f *fixture) { f.startInstance() },
		"starts a clone":           func(f *fixture) { f.app.start.Mode = driver.StartClone },
		"after a long sleep":       func(f *fixture) { f.app.start.FailsAfterSleep = true },
		"not the service's home":   func(f *fixture) { f.applyRecords("other", 1) },
		"no instance has":          func(f *fixture) { f.BeginBoot(serviceKey) },
	} {
		runTest(t, expectedReason, func(f *fixture) {
			prepare(f)
			require.False(f, endIdleInstance(f.startInstance()))
			require.Contains(f, f.getReason(), expectedReason)
		})
	}
}

func TestInstanceIsSavedAlthoughEverySaveSlotIsTaken(t *testing.T) {
	runTest(t, "after saveQueueTimeout", func(f *fixture) {
		for f.saveSlots.TryAcquire(1) {
			continue
		}
		require.True(f, endIdleInstance(f.startInstance()))
		f.startInstance()
		f.requireCalls("start", "suspend", "resume")
	})
}

func TestWake(t *testing.T) {
	runTest(t, "takes over an instance that is being saved", func(f *fixture) {
		idle := f.startInstance()
		idle.MarkIdle()
		go idle.End(func() {})
		f.startInstance().process.Stop(0)
		f.requireCalls("start", "reassign", "stop within 0s")
	})
	runTest(t, "starts a new instance after a failed resume", func(f *fixture) {
		require.True(f, endIdleInstance(f.startInstance()))
		f.app.resumeError = driver.ErrRestoreFailed
		require.False(f, endIdleInstance(f.startInstance()))
		time.Sleep(resumeFailureBackoff)
		require.True(f, endIdleInstance(f.startInstance()))
	})
}
