package core

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/transport/session"
)

// The protocol between hosts is tested in test/sim.

const startTime = time.Minute

func buildUpdate(serviceCount int) Update {
	update := Update{
		Layout: naming.ShardLayout{InitialCount: 1, Count: 1},
		Hosts:  []escrow.Host{{Name: "home", Version: 1, Incarnation: 1}, {Name: "standby", Version: 1, Incarnation: 1}},
		Shards: []escrow.Shard{{Version: 2, Epoch: 2, Home: "home", Standby: "standby", Replicas: []string{"home", "standby"}}},
	}
	for index := range serviceCount {
		update.Services = append(update.Services, gate.Record{
			Key: fmt.Sprintf("service-%d.project", index), Generation: 3, CapVersion: 1, Cap: 1000,
			Revisions: []gate.Revision{{Number: 1}, {Number: 2}, {Number: 3, Weight: 100, InstanceConcurrency: 100, IdleTimeout: time.Minute}},
		})
	}
	return update
}

func newCore(t testing.TB, name string) *Core {
	core, err := New(NewDefaultConfig(name))
	require.NoError(t, err)
	core.SetIncarnation(1, startTime)
	core.SetAdmissionDeadline(24 * time.Hour)
	return core
}

// executeOutputs delivers all messages and completes all restores.
func executeOutputs(cores map[string]*Core, now time.Duration) {
	for hasOutput := true; hasOutput; {
		hasOutput = false
		for name, core := range cores {
			var output Output
			hasOutput = hasOutput || core.HasOutput()
			core.TakeOutput(&output, now)
			for _, envelope := range output.Messages {
				cores[envelope.To].Receive(name, envelope.Message, now)
			}
			for _, restore := range output.Restores {
				core.FinishRestore(restore.Instance, failure.None, now)
			}
		}
	}
}

func startCores(t testing.TB, update Update) map[string]*Core {
	cores := map[string]*Core{"home": newCore(t, "home"), "standby": newCore(t, "standby")}
	for _, core := range cores {
		core.Apply(update, startTime)
	}
	executeOutputs(cores, startTime)
	return cores
}

// prepareWarmRequest returns a function that does what the host does for one warm request.
func prepareWarmRequest(t testing.TB, name string, serviceCount int) func() {
	update := buildUpdate(serviceCount)
	cores := startCores(t, update)
	core := cores[name]
	for _, record := range update.Services {
		core.Release(core.Acquire(gate.Request{Acquire: session.Acquire{Service: record.Key}}, startTime).Lease, gate.Aborted, startTime)
		executeOutputs(cores, startTime)
	}
	var output Output
	now, index := startTime, 0
	return func() {
		now, index = now+1, (index+7919)%serviceCount
		decision := core.Acquire(gate.Request{Acquire: session.Acquire{Service: update.Services[index].Key}}, now)
		if decision.Status != gate.Leased {
			t.Fatalf("status is %d with code %v, expected Leased", decision.Status, decision.Code)
		}
		core.Release(decision.Lease, gate.Completed, now)
		if core.HasOutput() {
			core.TakeOutput(&output, now)
		}
	}
}

func TestWarmRequestDoesNotAllocate(t *testing.T) {
	for _, name := range []string{"home", "standby"} {
		require.Zero(t, testing.AllocsPerRun(1000, prepareWarmRequest(t, name, 3)), name)
	}
}

func BenchmarkWarmRequest(b *testing.B) {
	for _, serviceCount := range []int{1, 500, 10_000} {
		b.Run(fmt.Sprintf("services=%d", serviceCount), func(b *testing.B) {
			runRequest := prepareWarmRequest(b, "home", serviceCount)
			b.ReportAllocs()
			for b.Loop() {
				runRequest()
			}
		})
	}
}

func measureHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestDormantServiceIsSmallRowWithoutTimer(t *testing.T) {
	const serviceCount = 20_000
	baseline := measureHeap()
	homeCore := startCores(t, buildUpdate(serviceCount))["home"]
	var output Output
	homeCore.Tick(2 * startTime)
	homeCore.TakeOutput(&output, 2*startTime)
	require.Empty(t, output.Messages)
	require.Equal(t, 2*startTime+maxTickInterval, output.NextTick)

	rowBytes := (measureHeap() - baseline) / serviceCount
	t.Logf("%d bytes per service on its home", rowBytes)
	require.Less(t, rowBytes, 768, "the host needs the rest of 1 KB for its own part of the record")
	require.Equal(t, 750, homeCore.GetGrantedSlots("service-7.project"))
}

func TestOnlyCurrentMemberReportsUnknownService(t *testing.T) {
	core, request := newCore(t, "home"), gate.Request{Acquire: session.Acquire{Service: "unknown"}}
	require.Equal(t, failure.Unavailable, core.Acquire(request, startTime).Code, "before the records")
	core.Apply(buildUpdate(1), startTime)
	require.Equal(t, failure.ServiceNotFound, core.Acquire(request, startTime).Code)
	require.Equal(t, failure.Unavailable, core.Acquire(request, 24*time.Hour).Code, "after the admission lease")
	core.SetIncarnation(9, startTime)
	require.Equal(t, failure.Unavailable, core.Acquire(request, startTime).Code, "before the feed reaches the registration")
}

func TestNewRejectsInconsistentTimeouts(t *testing.T) {
	config := NewDefaultConfig("home")
	config.Gate.SlotTimeout = 2 * time.Second
	_, err := New(config)
	require.EqualError(t, err, "slot_timeout 2s must be above the failure timeout 3s of a holder")
}
