package publicapi

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	telemetryv1 "cirrus.example/cirrus/api/telemetry/v1"
	"cirrus.example/cirrus/api/telemetry/v1/telemetryv1connect"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
	"cirrus.example/cirrus/internal/controller/catalog"
	"cirrus.example/cirrus/internal/controller/hostpool"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/internal/model/metrics"
	"cirrus.example/cirrus/internal/model/naming"
)

const simulatedServiceCount, simulatedHostCount, simulatedShardCount = 200_000, 2000, 16_384

// simulatedHost has totals of each service whose home it is.
type simulatedHost struct {
	telemetryv1connect.UnimplementedMetricsServiceHandler
	name   string
	store  *store.Store
	totals *telemetryv1.Totals
}

func (h simulatedHost) ReadTotals(_ context.Context, request *connect.Request[telemetryv1.ReadTotalsRequest],
) (*connect.Response[telemetryv1.ReadTotalsResponse], error) {
	response := &telemetryv1.ReadTotalsResponse{Services: map[string]*telemetryv1.Totals{}}
	for _, identity := range request.Msg.ServiceIdentities {
		if h.store.FindShard(naming.ServiceIdentity(identity).GetKey()).Home == h.name {
			response.Services[identity] = h.totals
		}
	}
	return connect.NewResponse(response), nil
}

func formatHostName(index int) string { return fmt.Sprint("host-", index%simulatedHostCount) }

// startSimulatedHosts gives each host its own listener and certificate.
func startSimulatedHosts(b *testing.B, s *store.Store, issue func(pki.Role, string) *pki.Identity) {
	counts := &telemetryv1.Counts{}
	for index := range 1000 {
		metrics.AddResponse(counts, 200, time.Duration(index+1)*300*time.Microsecond)
		metrics.AddWake(counts, metrics.WakeResume, time.Duration(index+100)*100*time.Microsecond)
	}
	totals := &telemetryv1.Totals{Rows: []*telemetryv1.Row{{Revision: 1, Counts: counts}}}
	var servers sync.WaitGroup
	b.Cleanup(servers.Wait)
	storetest.WriteBatches(b, s, simulatedHostCount, func(s *store.Store, txn *store.Transaction, index int) {
		name, mux := formatHostName(index), http.NewServeMux()
		mux.Handle(telemetryv1connect.NewMetricsServiceHandler(simulatedHost{name: name, store: s, totals: totals}))
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		identity := issue(pki.RoleHost, name)
		servers.Go(func() { assert.NoError(b, node.ServeRPC(b.Context(), listener, identity, mux)) })
		s.Nodes.Put(txn, name, &clusterv1.NodeRecord{
			Name: name, Role: clusterv1.NodeRole_NODE_ROLE_HOST, State: clusterv1.NodeState_NODE_STATE_ACTIVE, ClusterAddress: listener.Addr().String(),
		})
	})
}

// BenchmarkScrape simulates the scrape of a project, all of whose services are active, in a cluster of the designed size.
// The store, the calls and the encoding are real. The hosts share the process, and read no file.
func BenchmarkScrape(b *testing.B) {
	projectSizes := []int{2500, 5000, 10_000}
	var projects []string
	for _, size := range projectSizes {
		projects = append(projects, slices.Repeat([]string{fmt.Sprint("project-", size)}, size)...)
	}
	s, issue := storetest.Open(b), pkitest.NewIssuer(b)
	server := &Server{Store: s, Catalog: catalog.New(s), Hosts: hostpool.New(s, issue(pki.RoleController, "controller"))}
	storetest.Put(b, s, s.Cluster, store.SingletonKey, &clusterv1.ClusterRecord{ShardCount: simulatedShardCount})
	startSimulatedHosts(b, s, issue)
	storetest.WriteBatches(b, s, simulatedShardCount, func(s *store.Store, txn *store.Transaction, index int) {
		replicas := []string{formatHostName(index), formatHostName(index + 1), formatHostName(index + 2)}
		s.Shards.Put(txn, store.FormatShardKey(uint32(index)), &clusterv1.ShardRecord{Index: uint32(index), Home: replicas[0], Replicas: replicas})
	})
	storetest.WriteBatches(b, s, simulatedServiceCount, func(s *store.Store, txn *store.Transaction, index int) {
		key := fmt.Sprint("service-", index)
		if index < len(projects) {
			key = naming.JoinKey(projects[index], key)
		}
		s.Services.Put(txn, key, &clusterv1.ServiceRecord{Key: key, ServiceId: uint64(index + 1)})
	})
	_, err := s.Sync(b.Context())
	require.NoError(b, err)

	scrapeProject := func(b *testing.B, size int) {
		request, response := httptest.NewRequestWithContext(b.Context(), http.MethodGet, "/v1/metrics", nil), httptest.NewRecorder()
		project := fmt.Sprint("project-", size)
		server.writeScrape(response, request, project, server.groupServicesByHost(project))
		b.StopTimer()
		defer b.StartTimer()
		require.Equal(b, size, bytes.Count(response.Body.Bytes(), []byte("\ncirrus_service_crashes_total{")))
		require.True(b, bytes.Contains(response.Body.Bytes(), []byte("\ncirrus_scrape_unreachable_hosts 0\n")))
		b.ReportMetric(float64(response.Body.Len())/1e6, "MB/scrape")
	}
	// The first scrape also opens a connection to each host.
	startTime := time.Now()
	scrapeProject(b, projectSizes[1])
	b.Logf("first scrape of %d services: %s", projectSizes[1], time.Since(startTime))
	for _, size := range projectSizes {
		b.Run(fmt.Sprint("services=", size), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				scrapeProject(b, size)
			}
		})
	}
}
