package promise

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/history"
)

// listHosts returns the names of the hosts from firstIndex to lastIndex.
func listHosts(firstIndex, lastIndex int) (names []string) {
	for index := firstIndex; index <= lastIndex; index++ {
		names = append(names, fmt.Sprint("host-", index))
	}
	return names
}

func (s *script) addStream(start, end int64, host string) *history.Record {
	record := s.addResponse(start, end, history.Complete)
	record.Instance, record.OpenUntilTime = host+"-abcd-7", record.EndTime
	return record
}

func (s *script) addRefusal(time int64, code string) {
	s.addError(time, errorStatuses[code], code, "none")
}

// newClusterScript has responses from 3 hosts through 3 routers, long before any fault.
func newClusterScript(maxConcurrency int) *script {
	s := newScript()
	s.Groups[0].Settings["max-concurrency"] = strconv.Itoa(maxConcurrency)
	for index, router := range []string{"router", "second", "third"} {
		s.addStream(0, 0, fmt.Sprint("host-", index+1)).Router = router
	}
	return s
}

func TestFaultExplainsOnlyRefusalsThatItCanCause(t *testing.T) {
	const unavailable, noCapacity, limit = "unavailable", "no_capacity", "concurrency_limit"
	allCodes := []string{unavailable, noCapacity, limit}
	failHosts := func(firstIndex, lastIndex int) Fault { return Fault{FailedHosts: listHosts(firstIndex, lastIndex)} }
	for _, test := range []struct {
		name           string
		maxConcurrency int
		// Each host from host-1 to host-hostCount admitted streamsPerHost streams just before the fault.
		hostCount, streamsPerHost int
		fault                     Fault
		explainedCodes            []string
	}{
		{"home of a small cap", 4, 1, 1, failHosts(1, 1), allCodes},
		{"other hosts", 4, 1, 1, failHosts(2, 50), nil},
		{"unknown placement", 4, 0, 0, failHosts(2, 2), allCodes},
		{"standby may hold the free slots", 16, 1, 12, failHosts(2, 2), []string{limit}},
		{"standby cannot hold the free slots", 16, 1, 11, failHosts(2, 2), nil},
		{"two replicas may hold the free slots", 16, 1, 10, failHosts(2, 50), []string{limit}},
		{"two replicas cannot hold the free slots", 16, 1, 9, failHosts(2, 50), nil},
		{"home and standby, with a standing grant", 1000, 1, 1, failHosts(1, 2), []string{noCapacity}},
		{"home and standby, with too small a standing grant", 16, 1, 2, failHosts(1, 2), allCodes},
		{"all replicas", 1000, 1, 1, failHosts(1, 3), allCodes},
		{"small part of a spread", 5000, 64, 1, failHosts(61, 160), nil},
		{"small part of a spread near its cap", 100, 64, 1, failHosts(61, 160), allCodes},
		{"large part of a spread", 5000, 64, 1, failHosts(41, 160), allCodes},
		{"witness majority", 4, 1, 1, Fault{FailedHosts: listHosts(2, 2), FailedRouters: []string{"second", "third"}}, allCodes},
		{"own router", 4, 1, 1, Fault{FailedRouters: []string{"router"}}, []string{unavailable, noCapacity}},
		{"router without requests of the service", 4, 1, 1, Fault{FailedRouters: []string{"second"}}, nil},
		{"partition from the home", 4, 1, 1, Fault{PartitionedHosts: listHosts(1, 1), PartitionedRouters: []string{"router"}}, allCodes},
		{"partition from other hosts", 4, 1, 1, Fault{PartitionedHosts: listHosts(2, 3), PartitionedRouters: []string{"router"}}, nil},
		{"partition of another router from the home", 4, 1, 1, Fault{PartitionedHosts: listHosts(1, 1), PartitionedRouters: []string{"second"}}, []string{limit}},
	} {
		t.Run(test.name, func(t *testing.T) {
			var explainedCodes []string
			for _, code := range allCodes {
				s := newClusterScript(test.maxConcurrency)
				s.addFault(test.fault)
				for _, host := range listHosts(1, test.hostCount) {
					s.addStream(92, 93, host)
					for range test.streamsPerHost {
						s.addStream(95, 106, host)
					}
				}
				if s.addRefusal(105, code); len(s.listViolations(t)) == 0 {
					explainedCodes = append(explainedCodes, code)
				}
			}
			require.Equal(t, test.explainedCodes, explainedCodes)
		})
	}
}

func TestFailedRouterKeepsOnlyTheSlotsOfItsRequests(t *testing.T) {
	for streamCount, expected := range [][]Rule{{RefusalBelowCap}, {RefusalBelowCap}, nil} {
		s := newClusterScript(2)
		s.addFault(Fault{FailedRouters: []string{"second"}})
		for range streamCount {
			s.addResponse(95, 100, history.Broken).Router = "second"
		}
		s.addRefusal(105, "concurrency_limit")
		require.Equal(t, expected, s.listViolations(t), "%d streams", streamCount)
	}
}

func TestRequestHoldsASlotUntilItsWakeTimesOut(t *testing.T) {
	for code, expected := range map[string][]Rule{"wake_timeout": {UnexplainedError}, "unavailable": {UnexplainedError, RefusalBelowCap}} {
		s := newClusterScript(1)
		s.addRefusal(100, code)
		s.Records[len(s.Records)-1].EndTime = convertTime(110)
		s.addRefusal(105, "concurrency_limit")
		require.ElementsMatch(t, expected, s.listViolations(t), code)
	}
}

func TestRestartedHomeDependsOnSilentHolder(t *testing.T) {
	s := newClusterScript(1)
	s.addStream(92, 93, "host-1")
	s.addStream(95, 96, "host-1")
	s.Faults = []Fault{{Start: time.Unix(0, convertTime(102)), FailedHosts: []string{"host-2"}}}
	s.addRefusal(135, "unavailable")
	require.Equal(t, []Rule{UnexplainedError}, s.listViolations(t))
	s.addFault(Fault{FailedHosts: []string{"host-1"}})
	require.Empty(t, s.listViolations(t))
	s.Faults[0].FailedHosts = nil // A controller's fault does not prolong the restart.
	require.Equal(t, []Rule{UnexplainedError}, s.listViolations(t))
}

func TestOneResponseDoesNotIdentifyTheHome(t *testing.T) {
	s := newClusterScript(1)
	s.addStream(95, 96, "host-1")
	s.addFault(Fault{FailedHosts: []string{"host-2"}})
	s.addRefusal(105, "unavailable")
	require.Empty(t, s.listViolations(t))
}

func TestDeadHostExplainsNoRefusal(t *testing.T) {
	for _, test := range []struct {
		name string
		// permanentFault starts at 100, and shortFault lasts from 100 to 110.
		permanentFault, shortFault Fault
		explainedTimes             []int64
	}{
		{"one host", Fault{FailedHosts: listHosts(1, 1)}, Fault{}, []int64{153}},
		{"controllers return", Fault{FailedHosts: listHosts(1, 1)}, Fault{AffectsControllers: true}, []int64{153, 154, 163}},
		{"controllers stay down", Fault{FailedHosts: listHosts(1, 1), AffectsControllers: true}, Fault{}, []int64{153, 154, 163, 164}},
		{"witnesses stay down", Fault{FailedHosts: listHosts(1, 1), FailedRouters: []string{"second", "third"}}, Fault{}, []int64{153, 154, 163, 164}},
		{"all hosts", Fault{FailedHosts: listHosts(1, 3)}, Fault{}, []int64{153, 154, 163, 164}},
		{"partitioned host", Fault{PartitionedHosts: listHosts(1, 1)}, Fault{}, []int64{153, 154, 163, 164}},
	} {
		for _, code := range []string{"unavailable", "concurrency_limit"} {
			var explainedTimes []int64
			for _, refusalTime := range []int64{153, 154, 163, 164} {
				s := newClusterScript(1)
				test.permanentFault.Start = time.Unix(0, convertTime(100))
				s.Faults = []Fault{test.permanentFault}
				s.addFault(test.shortFault)
				if s.addRefusal(refusalTime, code); len(s.listViolations(t)) == 0 {
					explainedTimes = append(explainedTimes, refusalTime)
				}
			}
			require.Equal(t, test.explainedTimes, explainedTimes, "%s: %s", test.name, code)
		}
	}
}
