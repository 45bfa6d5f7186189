package load

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
)

func TestRealWakeIsVerifiedAndComparedWithTheAwakeApp(t *testing.T) {
	t.Parallel()
	var targetsByID sync.Map
	// The body is correct only for /query.
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		targetsByID.Store(r.FormValue("seed"), r.Host+r.URL.Path)
		fmt.Fprintf(w, "%x", md5.Sum([]byte(r.FormValue("seed"))))
	}))
	defer server.Close()
	generator := &Generator{Routers: []string{server.Listener.Addr().String()}, Domain: "localhost", Workload: &workload.Workload{}}
	outcomes := map[history.Outcome]bool{}
	for index := range 20 {
		operation := workload.Operation{Index: index, Traffic: &workload.Traffic{Kind: workload.KindRequest}, Group: &workload.Group{Name: workload.RealGroupName}, UsesNewConnection: true}
		records := generator.runRealWake(t.Context(), operation, history.Record{ID: fmt.Sprint(index), Service: "real-0"})
		wake := records[0]
		outcomes[wake.Outcome] = true
		if target, _ := targetsByID.Load(wake.ID); target != "real-0.express.localhost/query" {
			require.Equal(t, history.Wrong, wake.Outcome)
			require.Len(t, records, 1)
			continue
		}
		require.Equal(t, history.Complete, wake.Outcome, wake.Error)
		require.Len(t, records, 1+AwakeSampleCount)
		var latencies []int64
		for _, record := range records[1:] {
			latencies = append(latencies, record.FirstByteTime-record.ScheduledTime)
		}
		slices.Sort(latencies)
		require.EqualValues(t, latencies[AwakeSampleCount/2], wake.AppDelay)
	}
	require.Equal(t, map[history.Outcome]bool{history.Complete: true, history.Wrong: true}, outcomes)
}
