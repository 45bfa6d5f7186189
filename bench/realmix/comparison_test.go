package realmix

import (
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"cirrus.example/cirrus/bench/realapps"
)

// recordingSystem records its calls, and fails the wakes of the service named "failing".
type recordingSystem struct {
	mutex sync.Mutex
	calls []string
}

func (r *recordingSystem) recordCall(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.calls = append(r.calls, name)
}

func (*recordingSystem) GetName() string                    { return "peer" }
func (*recordingSystem) preparePass([]*Service, bool) error { return nil }
func (r *recordingSystem) stopApp(*Service)                 { r.recordCall("stop") }
func (r *recordingSystem) waitUntilDormant()                { r.recordCall("wait") }

func (r *recordingSystem) prepareWake(*Service, bool) error {
	time.Sleep(time.Second)
	r.recordCall("prepare")
	return nil
}

func (r *recordingSystem) timeWake(service *Service, _ string, _ *rand.Rand, start time.Time) (float64, error) {
	time.Sleep(time.Duration(len(service.Name)) * time.Millisecond)
	r.recordCall("wake")
	if service.Name == "failing" {
		return 0, errors.New("wrong body")
	}
	return float64(time.Since(start).Milliseconds()), nil
}

func (r *recordingSystem) timeAwakeRequest(*Service, string, *rand.Rand) (float64, error) {
	r.recordCall("request")
	return 0, nil
}

func TestPassTimesOnlyWakesAndCountsFailuresAsInfinite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var services []*Service
		for _, name := range []string{"a", "failing", "abc"} {
			services = append(services, &Service{Service: realapps.Service{Name: name, App: realapps.MixApps[0]}})
		}
		mix, system := &Mix{WakeLog: slog.New(slog.DiscardHandler)}, &recordingSystem{}
		mix.Start(services)
		if err := mix.RunPass(t.Context(), system, services, Pass{Label: "burst", BatchSize: 2}); err != nil {
			t.Fatal(err)
		}
		const expectedCalls = "prepare wake request stop prepare wake request stop wait"
		if calls := strings.Join(slices.Compact(system.calls), " "); calls != expectedCalls {
			t.Errorf("calls are %q, expected %q", calls, expectedCalls)
		}
		latencies, expectedLatencies := slices.Sorted(slices.Values(mix.series["burst, peer: all"].Latencies)), []float64{1, 3, math.Inf(1)}
		if !slices.Equal(latencies, expectedLatencies) || len(mix.failures) != 1 {
			t.Errorf("latencies are %v with the failures %v, expected %v with one failure", latencies, mix.failures, expectedLatencies)
		}
	})
}

func TestParseCRIUConfig(t *testing.T) {
	expected := CRIUConfig{name: "criu lz4+prefetch", isCompressed: true, usesPrefetch: true}
	if config, err := ParseCRIUConfig("lz4+prefetch"); err != nil || config != expected {
		t.Errorf("lz4+prefetch gives %+v and the error %v, expected %+v", config, err, expected)
	}
	if _, err := ParseCRIUConfig("lazy+zstd"); err == nil || !strings.Contains(err.Error(), `"zstd"`) {
		t.Errorf("lazy+zstd gives the error %v, expected one that names zstd", err)
	}
}
