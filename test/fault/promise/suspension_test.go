package promise

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/test/fault/observe"
)

// addSession adds a correct session on host-1 whose only request is at login.
func (s *script) addSession(start, login, end int64) *observe.Session {
	s.Sessions = append(s.Sessions, observe.Session{
		Service: "app-0", Machine: "host-1", Use: workload.BrokerLock, StartTime: convertTime(start),
		LoginTime: convertTime(login), LastRequestTime: convertTime(login), LogoutTime: convertTime(end), EndTime: convertTime(end),
	})
	return &s.Sessions[len(s.Sessions)-1]
}

func TestSuspensionRules(t *testing.T) {
	hosts := []string{"host-1"}
	addEvents := func(kind observe.Kind, ids ...string) func(*script) {
		return func(s *script) {
			for _, id := range ids {
				s.Observations = append(s.Observations, observe.Observation{Kind: kind, ID: id})
			}
		}
	}
	loseJobDuring := func(fault Fault) func(*script) {
		return func(s *script) { s.addFault(fault); s.addSession(90, 90, 105).JobCount = 1 }
	}
	waitForLock := func(start int64, fault Fault) func(*script) {
		return func(s *script) {
			s.addFault(fault)
			s.addSession(50, 50, 105)
			s.addSession(start, 105, 106).Machine = "host-2"
		}
	}
	// resumeAfter adds the responses of a boot at 10, of otherHost at otherTime, and of that boot's resume at 120.
	resumeAfter := func(otherHost string, otherTime int64, faults ...Fault) func(*script) {
		return func(s *script) {
			s.Groups[0].Settings["start-mode"] = "auto"
			s.addResponse(10, 11, history.Complete).BootID = "first"
			other := s.addResponse(otherTime, otherTime+1, history.Complete)
			other.BootID, other.Instance = "other", otherHost+"-abcd-8"
			wake := s.addResponse(120, 121, history.Complete)
			wake.BootID, wake.Instance, wake.IsWake = "first", "host-1-abcd-9", true
			for _, fault := range faults {
				s.addFault(fault)
			}
		}
	}
	// repeatStep adds two requests, at 10 and 20, with the same number in one boot.
	repeatStep := func(startMode string, cloningEndTimes map[string]time.Time) func(*script) {
		return func(s *script) {
			s.Groups[0].Settings["start-mode"], s.CloningEndTimes = startMode, cloningEndTimes
			for _, start := range []int64{10, 20} {
				id := s.addResponse(start, start+1, history.Complete).ID
				index := slices.IndexFunc(s.Observations, func(event observe.Observation) bool { return event.ID == id })
				s.Observations[index].Machine, s.Observations[index].BootStep = "host-1", "a/1"
			}
		}
	}
	upgradeAt := func(offset int64) map[string]time.Time {
		return map[string]time.Time{"host-1": time.Unix(0, convertTime(offset))}
	}
	for name, test := range map[string]struct {
		prepare       func(*script)
		expectedRules []Rule
	}{
		"distinct steps":                 {addEvents(observe.Step, "a/1", "a/2", "b/1"), nil},
		"repeated step":                  {addEvents(observe.Step, "a/1", "a/2", "a/2"), []Rule{RepeatedResume}},
		"repeated request number":        {repeatStep("auto", nil), []Rule{RepeatedResume}},
		"requested clones":               {repeatStep("clone", nil), nil},
		"clones before an upgrade":       {repeatStep("auto", upgradeAt(30)), nil},
		"clones after an upgrade":        {repeatStep("auto", upgradeAt(5)), []Rule{RepeatedResume}},
		"resume after a remote run":      {resumeAfter("host-2", 50), []Rule{StaleResume}},
		"resume after a partition":       {resumeAfter("host-2", 105, Fault{PartitionedHosts: hosts}), []Rule{StaleResume}},
		"resume after a local overlap":   {resumeAfter("host-1", 50), nil},
		"remote run before the boot":     {resumeAfter("host-2", 5), nil},
		"remote run during the resume":   {resumeAfter("host-2", 118), nil},
		"remote run during a pause":      {resumeAfter("host-2", 105, Fault{FailedHosts: hosts}), nil},
		"wrong message to the app":       {addEvents(observe.WrongMessage, "a"), []Rule{CorruptConnection}},
		"wrong message to the broker":    {func(s *script) { s.addSession(1, 1, 2).WrongMessage = "x" }, []Rule{CorruptConnection}},
		"job lost with its host":         {loseJobDuring(Fault{FailedHosts: hosts}), nil},
		"job lost with another host":     {loseJobDuring(Fault{FailedHosts: []string{"other"}}), []Rule{LostJob}},
		"job lost in a partition":        {loseJobDuring(Fault{PartitionedHosts: hosts}), []Rule{LostJob}},
		"no logout":                      {func(s *script) { s.addSession(1, 1, 2).LogoutTime = 0 }, []Rule{LostShutdown}},
		"short wait for a lock":          {waitForLock(100, Fault{}), nil},
		"lock on a partitioned host":     {waitForLock(90, Fault{PartitionedHosts: hosts}), []Rule{BlockingLock}},
		"waiter on a partitioned host":   {waitForLock(90, Fault{PartitionedHosts: []string{"host-2"}}), []Rule{BlockingLock}},
		"waiter on a fenced host":        {waitForLock(90, Fault{PartitionedHosts: []string{"host-2"}, LacksControllers: true}), nil},
		"lock on a fenced host":          {waitForLock(90, Fault{PartitionedHosts: hosts, LacksControllers: true}), []Rule{BlockingLock}},
		"lock on a host without routers": {waitForLock(90, Fault{PartitionedHosts: hosts, PartitionedRouters: []string{"router"}}), []Rule{BlockingLock}},
		"lock on a failed host":          {waitForLock(90, Fault{FailedHosts: hosts}), nil},
		"resource of a deleted service":  {func(s *script) { s.RemainingResources = []string{"image"} }, []Rule{UnreleasedResource}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript()
			s.addResponse(0, 1, history.Complete)
			test.prepare(s)
			require.Equal(t, test.expectedRules, s.listViolations(t))
		})
	}
}
