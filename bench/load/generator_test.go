package load

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
)

func runTraffic(t *testing.T, traffic workload.Traffic, handler http.HandlerFunc) []*history.Record {
	server := httptest.NewServer(handler)
	defer server.Close()
	traffic.Kind, traffic.Group = workload.KindRequest, "app"
	generator := &Generator{Routers: []string{server.Listener.Addr().String()}, Domain: "localhost", Workload: &workload.Workload{
		Duration: workload.Duration{Duration: 2 * time.Second},
		Groups:   []workload.Group{{Name: "app", Count: 1}},
		Traffic:  []workload.Traffic{traffic},
	}}
	return generator.Run(t.Context(), time.Now())
}

func TestClosedLoopClientsRunOneOperationAtATime(t *testing.T) {
	t.Parallel()
	const clientCount = 3
	arrival := workload.Arrival{Type: "closed", Count: clientCount, ThinkTime: workload.Duration{Duration: 5 * time.Millisecond}}
	records := runTraffic(t, workload.Traffic{Arrival: arrival}, func(http.ResponseWriter, *http.Request) {})
	require.Greater(t, len(records), clientCount)
	lastEndTimes := map[string]int64{}
	for _, record := range records {
		require.Equal(t, history.Complete, record.Outcome, record.Error)
		client := record.ID[:strings.LastIndex(record.ID, "-")]
		require.GreaterOrEqual(t, record.StartTime, lastEndTimes[client]+int64(arrival.ThinkTime.Duration))
		lastEndTimes[client] = record.EndTime
	}
	require.Len(t, lastEndTimes, clientCount)
}

func TestClientDisconnectsAtTrafficTimeout(t *testing.T) {
	t.Parallel()
	traffic := workload.Traffic{Arrival: workload.Arrival{Type: "burst", Count: 1}, Timeout: workload.Duration{Duration: 50 * time.Millisecond}}
	records := runTraffic(t, traffic, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	require.Equal(t, history.DeadlineExceeded, records[0].Outcome)
	require.True(t, records[0].HasFailed())
}
