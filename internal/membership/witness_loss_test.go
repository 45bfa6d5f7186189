package membership

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness/knownbug"
)

// The host cannot distinguish this from a partition whose other side declares it dead and reuses its slots.
func TestStreamSurvivesLossOfControllersAndHalfOfTheWitnesses(t *testing.T) {
	c := newTestCluster(t, 1, 1, 2)
	host := c.hosts[0]
	host.requests = []*testRequest{{router: c.routers[0]}}
	c.stopControllers()
	c.runFor(2 * c.timing.SurvivalTimeout)
	require.Len(t, host.requests, 1)

	c.killProcess(c.routers[1])
	c.runFor(2 * c.timing.SurvivalTimeout)
	var violation error
	if len(host.requests) == 0 {
		violation = errors.New("the survival deadline ended the stream")
	}
	knownbug.Expect(t, "a stream is cut without a controller majority and a witness majority", violation)
}
