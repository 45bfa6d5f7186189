package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/membership"
)

// The survivors have 24 of 64 slots. With a router down, the home may have the other 40 in use until it is dead.
func TestCapChangeWhileTheOldHomesRequestsAreUnknown(t *testing.T) {
	for name, test := range map[string]struct {
		changes       []settings
		expectedSlots int
	}{
		"lower cap":      {[]settings{newSettings(63)}, 22},
		"lowered twice":  {[]settings{newSettings(63), newSettings(60)}, 19},
		"much lower cap": {[]settings{newSettings(40)}, 0},
		"created again":  {[]settings{{isDeleted: true}, newSettings(10)}, 10},
	} {
		for _, waitsForFencing := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				s := startScript(t, newSettings(64))
				s.cutPower(s.home.machine, s.home.crash, s.home.start)
				s.cutPower(s.routers[2].machine, s.routers[2].crash, s.routers[2].start)
				if waitsForFencing {
					s.waitForState(s.home, membership.Fenced)
					s.runFor(2 * time.Second)
				}
				for _, change := range test.changes {
					s.deployAndWait(change)
					s.runFor(2 * time.Second)
				}
				openCount := len(s.openStreams(30))
				require.GreaterOrEqual(t, openCount, test.expectedSlots)
				require.LessOrEqual(t, openCount, test.expectedSlots+min(1, test.expectedSlots), "each survivor may subtract the reduction")
			})
		}
	}
}
