package promise

import (
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/test/fault/observe"
)

// script builds evidence about a service with a cap of 1 and an idle timeout of 10 s. Its times are seconds.
type script struct{ Evidence }

func convertTime(seconds int64) int64 { return (1e9 + seconds) * int64(time.Second) }

func (s *script) addOperation(start, end int64, outcome history.Outcome) *history.Record {
	id := strconv.Itoa(len(s.Records))
	record := &history.Record{
		ID: id, Kind: workload.KindRequest, Service: "app-0", Router: "router", Connection: id, Outcome: outcome,
		ConnectTime: convertTime(start), StartTime: convertTime(start), EndTime: convertTime(end),
	}
	s.Records = append(s.Records, record)
	return record
}

func (s *script) addEvent(kind observe.Kind, record *history.Record, time int64) {
	s.Observations = append(s.Observations, observe.Observation{Kind: kind, ID: record.ID, Time: convertTime(time)})
}

func (s *script) addResponse(start, end int64, outcome history.Outcome) *history.Record {
	record := s.addOperation(start, end, outcome)
	record.FirstByteTime, record.Revision, record.AppVersion, record.Instance = record.StartTime, "r1", "app-0", "host-1-abcd-7"
	s.addEvent(observe.Begin, record, start)
	return record
}

func (s *script) addError(time int64, status int, code, delivery string) *history.Record {
	record := s.addOperation(time, time, history.PlatformError)
	record.FirstByteTime, record.Status, record.ErrorCode, record.Delivery, record.RetryAfter = record.StartTime, status, code, delivery, "1"
	return record
}

func (s *script) addDeploy(start, end int64, revision, version string) {
	record := s.addOperation(start, end, history.Complete)
	record.Kind, record.Revision, record.AppVersion = workload.KindDeploy, revision, version
}

// addFault makes fault last from 100 to 110.
func (s *script) addFault(fault Fault) {
	fault.Start, fault.End = time.Unix(0, convertTime(100)), time.Unix(0, convertTime(110))
	s.Faults = append(s.Faults, fault)
}

func (s *script) addSample(time int64, version string) {
	s.Observations = append(s.Observations, observe.Observation{Kind: observe.Sample, Time: convertTime(time), Processes: []observe.Process{{AppVersion: version, StartTime: convertTime(0)}}})
}

func newScript() *script {
	return &script{Evidence{Groups: []workload.Group{{Name: "app", Count: 1, Images: 1, Settings: map[string]string{"max-concurrency": "1", "idle-timeout": "10s"}}}}}
}

func (s *script) listViolations(t *testing.T) []Rule {
	report, err := Check(s.Evidence)
	require.NoError(t, err)
	return slices.Sorted(maps.Keys(report.ViolationCounts))
}

func TestEachRule(t *testing.T) {
	cutStreamDuring := func(fault Fault) func(*script) {
		return func(s *script) { s.addFault(fault); s.addResponse(90, 105, history.Broken) }
	}
	refuseAfter := func(fault Fault, time int64) func(*script) {
		return func(s *script) { s.addFault(fault); s.addError(time, 503, "unavailable", "none") }
	}
	moveConnection := func(deployedRevision string, deployTime int64, targetRevision string) func(*script) {
		return func(s *script) {
			versions := map[string]string{"r1": "app-0", "r2": "second", "r11": "eleventh", "r12": "twelfth"}
			first, second := s.addResponse(2, 3, history.Complete), s.addResponse(4, 5, history.Complete)
			first.Revision, first.AppVersion = "r2", versions["r2"]
			second.Revision, second.AppVersion = targetRevision, versions[targetRevision]
			second.Connection, second.ConnectTime = first.Connection, first.ConnectTime
			s.addDeploy(deployTime, deployTime+1, deployedRevision, versions[deployedRevision])
		}
	}
	hosts, routers, others := []string{"host-1"}, []string{"router"}, []string{"other"}
	failCall := func(errorCode, delivery, grpcCode string) func(*script) {
		return func(s *script) {
			s.addFault(Fault{FailedHosts: hosts})
			call := s.addError(105, 200, errorCode, delivery)
			call.Protocol, call.GRPCCode = workload.ProtocolGRPC, grpcCode
		}
	}
	failAtProxy := func(time int64) func(*script) {
		return func(s *script) {
			s.addFault(Fault{FailedRouters: routers})
			s.addOperation(time, time, history.Broken).Endpoint = workload.EndpointProxy
		}
	}
	for _, test := range []struct {
		name     string
		extend   func(*script)
		expected []Rule
	}{
		{"second delivery", func(s *script) { s.addEvent(observe.Begin, s.Records[0], 1) }, []Rule{Replay}},
		{"delivered refusal", func(s *script) {
			refuseAfter(Fault{FailedHosts: hosts}, 105)(s)
			s.addEvent(observe.Begin, s.Records[1], 105)
		}, []Rule{WrongDelivery}},
		{"delivery after a failed connection", func(s *script) {
			s.addFault(Fault{FailedRouters: routers})
			s.addEvent(observe.Begin, s.addOperation(105, 105, history.ConnectFailed), 105)
		}, []Rule{WrongDelivery}},
		{"response without delivery", func(s *script) { s.addResponse(5, 6, history.Complete).ID = "other" }, []Rule{WrongDelivery}},
		{"deployed service not found", func(s *script) { s.addError(5, 404, "service_not_found", "none") }, []Rule{InvalidError}},
		{"no Retry-After", func(s *script) { s.addError(5, 503, "unavailable", "none").RetryAfter = "" }, []Rule{InvalidError}},
		{"502 without a fault", func(s *script) { s.addError(5, 502, "host_lost", "unknown") }, []Rule{UnexplainedError}},
		{"503 soon after a host fault", refuseAfter(Fault{FailedHosts: hosts}, 120), nil},
		{"503 long after a host fault", refuseAfter(Fault{FailedHosts: hosts}, 130), []Rule{UnexplainedError}},
		{"503 during a controller fault", refuseAfter(Fault{}, 105), []Rule{UnexplainedError}},
		{"503 during another router's fault", refuseAfter(Fault{FailedRouters: others}, 105), []Rule{UnexplainedError}},
		{"timeout during a host fault", func(s *script) { s.addFault(Fault{FailedHosts: hosts}); s.addOperation(100, 160, history.TimedOut) }, []Rule{MissingResult}},
		{"cut by its host", cutStreamDuring(Fault{FailedHosts: hosts}), nil},
		{"cut by its router", cutStreamDuring(Fault{FailedRouters: routers}), nil},
		{"cut by a partition of its path", cutStreamDuring(Fault{PartitionedHosts: hosts, PartitionedRouters: routers}), nil},
		{"cut by other machines", cutStreamDuring(Fault{FailedHosts: others, FailedRouters: others}), []Rule{CutStream}},
		{"cut by a partition from controllers", cutStreamDuring(Fault{PartitionedHosts: hosts}), []Rule{CutStream}},
		{"clean end during a fault", func(s *script) { s.addFault(Fault{FailedHosts: hosts}); s.addResponse(90, 105, history.Wrong) }, []Rule{WrongResponse}},
		{"old revision on a new connection", func(s *script) { s.addDeploy(2, 3, "r2", "new"); s.addResponse(4, 5, history.Complete) }, []Rule{StaleRevision}},
		{"old revision on an old connection", func(s *script) {
			s.addDeploy(2, 3, "r2", "new")
			s.addResponse(4, 5, history.Complete).ConnectTime = convertTime(2)
		}, nil},
		{"revision number reused", func(s *script) { s.addDeploy(2, 3, "r2", "lost"); s.addDeploy(4, 5, "r2", "new") }, []Rule{WrongRevision}},
		{"two revisions on a connection", func(s *script) {
			second := s.addResponse(4, 5, history.Complete)
			second.Connection, second.Revision, second.AppVersion = "0", "r2", "new"
		}, []Rule{ChangedRevision}},
		{"connection leaves a removed revision", moveConnection("r12", 2, "r12"), nil},
		{"connection leaves a revision during its removal", moveConnection("r12", 4, "r11"), nil},
		{"connection leaves a removed revision for a superseded one", moveConnection("r12", 2, "r11"), []Rule{ChangedRevision}},
		{"connection leaves a retained revision", moveConnection("r11", 2, "r11"), []Rule{ChangedRevision}},
		{"connection leaves a revision before its removal", moveConnection("r12", 6, "r11"), []Rule{ChangedRevision}},
		{"connection leaves a removed revision for an older one", moveConnection("r12", 2, "r1"), []Rule{ChangedRevision}},
		{"deploy failure", func(s *script) { s.addOperation(2, 3, history.Broken).Kind = workload.KindDeploy }, []Rule{FailedDeploy}},
		{"overlap in the app", func(s *script) {
			s.addEvent(observe.Open, s.addResponse(2, 3, history.Aborted), 6)
			s.addEvent(observe.Open, s.addResponse(4, 7, history.Complete), 5)
		}, []Rule{OverAdmission}},
		{"overlap at the clients", func(s *script) {
			s.addResponse(2, 7, history.Complete).OpenUntilTime = convertTime(6)
			s.addResponse(4, 7, history.Complete).OpenUntilTime = convertTime(5)
			s.Observations = nil
		}, []Rule{OverAdmission}},
		{"slow client overlaps only at the client", func(s *script) {
			s.addEvent(observe.Open, s.addResponse(2, 7, history.Complete), 3)
			s.addEvent(observe.Open, s.addResponse(4, 7, history.Complete), 5)
		}, nil},
		{"429 at the cap", func(s *script) {
			s.addResponse(2, 7, history.Complete)
			s.addError(5, 429, "concurrency_limit", "none")
		}, nil},
		{"429 below the cap", func(s *script) { s.addError(5, 429, "concurrency_limit", "none") }, []Rule{RefusalBelowCap}},
		{"client's own timeout", func(s *script) { s.addOperation(2, 3, history.DeadlineExceeded) }, nil},
		{"refused call is retryable", failCall("unavailable", "none", "Unavailable"), nil},
		{"lost call is not retryable", failCall("host_lost", "unknown", "Internal"), nil},
		{"lost call is retryable", failCall("host_lost", "unknown", "Unavailable"), []Rule{InvalidError}},
		{"cut call is retryable", func(s *script) {
			cutStreamDuring(Fault{FailedHosts: hosts})(s)
			s.Records[1].GRPCCode = "Unavailable"
		}, []Rule{InvalidError}},
		{"proxy's connection to a restarted router", failAtProxy(112), nil},
		{"proxy error long after a router fault", failAtProxy(120), []Rule{MissingResult}},
		{"clone in boot mode", func(s *script) {
			s.Groups[0].Settings["start-mode"] = "boot"
			second := s.addResponse(4, 5, history.Complete)
			s.Records[0].BootID, second.BootID, second.Instance = "boot", "boot", "host-1-abcd-8"
		}, []Rule{SharedBoot}},
		{"remaining lease", func(s *script) { s.RemainingLeases = map[string]int{"app-0": 1} }, []Rule{UnreleasedLease}},
		{"instance before its deadline", func(s *script) { s.addSample(70, "app-0") }, nil},
		{"instance after its deadline", func(s *script) { s.addSample(72, "app-0") }, []Rule{UnreleasedInstance}},
		{"instance of a superseded revision", func(s *script) { s.addResponse(2, 100, history.Complete); s.addSample(72, "old") }, []Rule{UnreleasedInstance}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newScript()
			s.addResponse(0, 1, history.Complete)
			test.extend(s)
			require.Equal(t, test.expected, s.listViolations(t))
		})
	}
}

func TestRefusingEverythingFailsEvenDuringAFault(t *testing.T) {
	s := newScript()
	require.Equal(t, []Rule{NoProgress}, s.listViolations(t))
	s.addFault(Fault{FailedHosts: []string{"host-1"}})
	s.addError(105, 503, "unavailable", "none")
	require.Equal(t, []Rule{NoProgress}, s.listViolations(t))
}

func TestMalformedEvidenceIsAnError(t *testing.T) {
	s := newScript()
	record := s.addResponse(0, 1, history.Complete)
	s.Records = append(s.Records, record)
	_, err := Check(s.Evidence)
	require.ErrorContains(t, err, "twice")
	record.Service = "unknown"
	_, err = Check(s.Evidence)
	require.ErrorContains(t, err, `service "unknown"`)
}
