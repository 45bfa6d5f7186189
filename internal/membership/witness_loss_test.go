package membership

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The host cannot distinguish this from a partition whose other side declares it dead and reuses its slots.
func TestHostWithoutAnyMajorityEndsItsStreams(t *testing.T) {
	c := newTestCluster(t, 1, 1, 2)
	host := c.hosts[0]
	host.requests = []*testRequest{{router: c.routers[0]}}
	c.stopControllers()
	c.runFor(2 * c.timing.SurvivalTimeout)
	require.Len(t, host.requests, 1)

	c.killProcess(c.routers[1])
	c.runFor(2 * c.timing.SurvivalTimeout)
	require.Empty(t, host.requests, "the cap needs the survival deadline to end the stream")
}
