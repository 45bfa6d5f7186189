package promise

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (s *script) addChange(start, end int64, maxConcurrency int, revisions ...string) {
	s.Changes = append(s.Changes, Change{"app-0", time.Unix(0, convertTime(start)), time.Unix(0, convertTime(end)), maxConcurrency, revisions})
}

// Two streams stay open while the cap goes from 3 to 1, between 10 and 20, and back to 3, between 30 and 40.
func TestRequestIsCheckedAgainstTheChangesInForce(t *testing.T) {
	for _, test := range []struct {
		name string
		time int64
		// revision is empty for a 429.
		revision string
		expected []Rule
	}{
		{"admitted while the cap is lowered", 15, "r1", nil},
		{"admitted above the lower cap", 25, "r2", []Rule{OverAdmission}},
		{"admitted while the cap is raised", 35, "r2", nil},
		{"refused before the cap is lowered", 5, "", []Rule{RefusalBelowCap}},
		{"refused while the cap is lowered", 15, "", nil},
		{"refused while the cap is raised", 35, "", nil},
		{"refused below the higher cap", 45, "", []Rule{RefusalBelowCap}},
		{"older revision of the split", 45, "r1", nil},
		{"newer revision of the split", 45, "r3", nil},
		{"revision outside the split", 45, "r2", []Rule{StaleRevision}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newClusterScript(3)
			s.addStream(1, 50, "host-1")
			s.addStream(1, 50, "host-1")
			s.addChange(10, 20, 1, "r2")
			s.addChange(30, 40, 3, "r1", "r3")
			if test.revision == "" {
				s.addRefusal(test.time, "concurrency_limit")
			} else if record := s.addStream(test.time, test.time+1, "host-1"); test.revision != record.Revision {
				record.Revision, record.AppVersion = test.revision, test.revision
			}
			require.Equal(t, test.expected, s.listViolations(t))
		})
	}
}

func TestChangeOfServiceWithDeploysIsAnError(t *testing.T) {
	s := newScript()
	s.addDeploy(2, 3, "r2", "new")
	s.addChange(10, 20, 1, "r2")
	_, err := Check(s.Evidence)
	require.ErrorContains(t, err, `change of service "app-0"`)
}
