package promise

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/history"
)

// newOverloadScript declares an overload from 100 to 110.
func newOverloadScript() *script {
	s := newClusterScript(1000)
	s.addFault(Fault{IsOverload: true})
	return s
}

func TestOverloadExplainsNoErrorCodeExceptNoCapacity(t *testing.T) {
	for code, status := range errorStatuses {
		delivery, expectedRules := "none", []Rule{UnexplainedError}
		switch {
		case code == "no_capacity":
			expectedRules = nil
		case status == http.StatusTooManyRequests:
			expectedRules = []Rule{RefusalBelowCap}
		case status == http.StatusBadGateway:
			delivery = "unknown"
		}
		s := newOverloadScript()
		s.addError(105, status, code, delivery)
		require.Equal(t, expectedRules, s.listViolations(t), code)
	}
}

func TestOverloadExplainsNothingOutsideItsPeriod(t *testing.T) {
	for refusalTime, expectedRules := range map[int64][]Rule{99: {UnexplainedError}, 100: nil, 110: nil, 111: {UnexplainedError}} {
		s := newOverloadScript()
		s.addRefusal(refusalTime, "no_capacity")
		require.Equal(t, expectedRules, s.listViolations(t), "refusal at %d", refusalTime)
	}
}

func TestOverloadKeepsOtherRules(t *testing.T) {
	for expectedRule, addEvidence := range map[Rule]func(*script){
		CutStream:     func(s *script) { s.addResponse(90, 105, history.Broken) },
		MissingResult: func(s *script) { s.addOperation(104, 105, history.Broken) },
		InvalidError:  func(s *script) { s.addError(105, 503, "no_capacity", "none").RetryAfter = "" },
		FailedDeploy: func(s *script) {
			s.addDeploy(104, 105, "", "second")
			s.Records[len(s.Records)-1].Outcome = history.PlatformError
		},
		NoProgress: func(s *script) {
			for range 9 {
				s.addRefusal(105, "no_capacity")
			}
		},
	} {
		s := newOverloadScript()
		addEvidence(s)
		require.Equal(t, []Rule{expectedRule}, s.listViolations(t))
	}
}

func TestFaultDuringOverloadStillApplies(t *testing.T) {
	s := newOverloadScript()
	s.addFault(Fault{FailedRouters: []string{"router"}})
	s.addRefusal(105, "unavailable")
	require.Empty(t, s.listViolations(t))
}

func TestMalformedOverloadIsRejected(t *testing.T) {
	for expectedError, modifyFault := range map[string]func(*Fault){
		"fault 1: is_overload requires an end": func(f *Fault) { f.End = time.Time{} },
		"fault 1: is_overload allows only":     func(f *Fault) { f.FailedHosts = listHosts(1, 1) },
	} {
		s := newOverloadScript()
		modifyFault(&s.Faults[0])
		_, err := Check(s.Evidence)
		require.ErrorContains(t, err, expectedError)
	}
}
