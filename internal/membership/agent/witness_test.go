package agent

import (
	"context"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/wire"
)

// Each count visits every event loop of the router.
func TestInspectionOfALostZoneCountsRequestsOnce(t *testing.T) {
	callCount := 0
	agent := &Agent{config: Config{Timing: membership.DefaultTiming(), ReadClock: func() time.Duration { return 0 }}}
	witness := agent.NewWitness(func(_ context.Context, hostNames []string) (map[string]map[string]uint32, error) {
		callCount++
		counts := map[string]map[string]uint32{}
		for _, name := range hostNames {
			counts[name] = map[string]uint32{"service-on-" + name: 1}
		}
		return counts, nil
	})
	var request membership.InspectRequest
	for index := range 700 {
		request.Hosts = append(request.Hosts, membership.HostQuery{Host: fmt.Sprint("host-", index), SuspectRevision: 1, CountRequests: index%2 == 0})
	}

	response, err := witness.Inspect(t.Context(), connect.NewRequest(wire.EncodeInspectRequest(request)))

	require.NoError(t, err)
	require.Equal(t, 1, callCount)
	reports := wire.DecodeInspectReply(response.Msg).Hosts
	require.Len(t, reports, len(request.Hosts))
	for index, query := range request.Hosts {
		if query.CountRequests {
			require.Equal(t, map[string]uint32{"service-on-" + query.Host: 1}, reports[index].OpenRequests)
		} else {
			require.Empty(t, reports[index].OpenRequests)
		}
	}
}
