package publicapi

import (
	"context"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	telemetryv1 "cirrus.example/cirrus/api/telemetry/v1"
	"cirrus.example/cirrus/internal/controller/access"
	"cirrus.example/cirrus/internal/controller/catalog"
	"cirrus.example/cirrus/internal/controller/hostpool"
	"cirrus.example/cirrus/internal/controller/metricsview"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/model/retention"
	"cirrus.example/cirrus/internal/util/quota"
)

const (
	defaultMetricsPeriod = time.Hour
	maxMetricsStep       = 24 * time.Hour
	// A scrape allocates about 45 KB for each active service, so a project has at most maxProjectScrapeCount open ones.
	maxProjectScrapeCount = 4
	scrapeWriteTimeout    = time.Minute
)

// GetMetrics returns the recent history of a service without waking it.
func (s *Server) GetMetrics(ctx context.Context, request *cirrusv1.GetMetricsRequest) (*cirrusv1.GetMetricsResponse, error) {
	record, err := s.readService(ctx, request)
	if err != nil {
		return nil, err
	}
	query, err := parseMetricsQuery(request, time.Now())
	if err != nil {
		return nil, err
	}
	hostRequest := &telemetryv1.ReadHistoryRequest{
		ServiceIdentity:  string(store.GetServiceIdentity(record)),
		StartUnixSeconds: query.StartTime.Unix(),
		StepSeconds:      int64(query.Step / time.Second),
	}
	startTime := slices.MaxFunc([]time.Time{query.StartTime, getCreateTime(record, record.FirstRevision).AsTime()}, time.Time.Compare)
	histories, unreachable := queryHosts(ctx, s.Hosts, s.listPastHosts(record.Key, startTime, retention.Metrics),
		func(ctx context.Context, _ string, client hostpool.Client) (*telemetryv1.ReadHistoryResponse, error) {
			return getMessage(client.ReadHistory(ctx, connect.NewRequest(hostRequest)))
		})
	for host, history := range histories {
		history.HasGap = history.HasGap || s.Store.LostDisks.Get(host).GetTimeUnixMillis() > startTime.UnixMilli()
	}
	response := query.MergeHistories(histories)
	response.UnreachableHosts = unreachable
	return response, nil
}

func parseMetricsQuery(request *cirrusv1.GetMetricsRequest, now time.Time) (query metricsview.Query, err error) {
	since, step := now.Add(-defaultMetricsPeriod), request.Step.AsDuration()
	if request.Since != nil {
		since = request.Since.AsTime()
	}
	if since.After(now.Add(time.Minute)) {
		return query, rpcerror.NewInvalidArgument("since %s is in the future", since.Format(time.RFC3339))
	}
	if step < 0 || step > maxMetricsStep {
		return query, rpcerror.NewInvalidArgument("step %s is outside the range 0s to %s", step, maxMetricsStep)
	}
	query = metricsview.NewQuery(slices.MinFunc([]time.Time{since, now}, time.Time.Compare), now, step)
	query.Revision, err = parseRevisionFilter(request.Revision)
	return query, err
}

// parseRevisionFilter returns zero for an empty text. The revision need not be retained: its history outlasts it.
func parseRevisionFilter(text string) (naming.Revision, error) {
	if text == "" {
		return 0, nil
	}
	revision, err := naming.ParseRevision(text)
	return revision, rpcerror.CheckArguments(err)
}

func getMessage[Message any](response *connect.Response[Message], err error) (*Message, error) {
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// listPastHosts returns the hosts that may have files which a service wrote after startTime, and which they keep for maxAge.
func (s *Server) listPastHosts(serviceKey string, startTime time.Time, maxAge time.Duration) []string {
	now := time.Now()
	startTime = slices.MaxFunc([]time.Time{startTime, now.Add(-maxAge)}, time.Time.Compare)
	hosts := append(store.ListHostsSince(s.Store.FindShard(serviceKey), startTime), s.Store.ListHostsBeforeRestore(startTime)...)
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// groupServicesByHost returns, for each host that may have totals of a project's services, the identities of those.
// It includes former and dead hosts, since counts stay where they were recorded.
func (s *Server) groupServicesByHost(project string) map[string][]string {
	identitiesByHost, totalsStartTime := map[string][]string{}, time.Now().Add(-retention.Totals)
	var identities []string
	earliestStartTime := time.Now()
	for _, key := range s.Catalog.Search(catalog.Query{Project: project, PageSize: math.MaxInt32 / 2}).Keys {
		record := s.Store.Services.Get(key)
		if !catalog.IsLive(record) {
			continue
		}
		identity := string(store.GetServiceIdentity(record))
		startTime := slices.MaxFunc([]time.Time{totalsStartTime, getCreateTime(record, record.FirstRevision).AsTime()}, time.Time.Compare)
		for _, host := range store.ListHostsSince(s.Store.FindShard(key), startTime) {
			identitiesByHost[host] = append(identitiesByHost[host], identity)
		}
		if identities = append(identities, identity); startTime.Before(earliestStartTime) {
			earliestStartTime = startTime
		}
	}
	for _, host := range s.Store.ListHostsBeforeRestore(earliestStartTime) {
		identitiesByHost[host] = identities
	}
	return identitiesByHost
}

// serveScrape answers GET /v1/metrics with the totals of a project's services, in Prometheus's formats.
func (s *Server) serveScrape(w http.ResponseWriter, r *http.Request) {
	project, err := s.AuthorizeProject(r.Context(), r.URL.Query().Get("project"), access.ScopeRead)
	var identitiesByHost map[string][]string
	if err == nil {
		identitiesByHost = s.groupServicesByHost(project)
		err = s.Reauthenticate(r.Context()) // The names are those of another project if this one has been deleted since.
	}
	if err != nil {
		_ = connect.NewErrorWriter().Write(w, r, err)
		return
	}
	s.writeScrape(w, r, project, identitiesByHost)
}

func (s *Server) writeScrape(w http.ResponseWriter, r *http.Request, project string, identitiesByHost map[string][]string) {
	var charge quota.Charge
	if !charge.TryAcquire(&s.openScrapes, project, maxProjectScrapeCount) {
		err := rpcerror.New(connect.CodeResourceExhausted, "project %q has the maximum of %d open scrapes", project, maxProjectScrapeCount)
		_ = connect.NewErrorWriter().Write(w, r, err)
		return
	}
	defer charge.Release()
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(scrapeWriteTimeout)) // A stalled reader releases its charge.
	totals, unreachable := queryHosts(r.Context(), s.Hosts, slices.Collect(maps.Keys(identitiesByHost)),
		func(ctx context.Context, host string, client hostpool.Client) (*telemetryv1.ReadTotalsResponse, error) {
			return getMessage(client.ReadTotals(ctx, connect.NewRequest(&telemetryv1.ReadTotalsRequest{ServiceIdentities: identitiesByHost[host]})))
		})
	registry := prometheus.NewRegistry()
	registry.MustRegister(metricsview.Scrape{Totals: totals, UnreachableHostCount: len(unreachable)})
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(w, r)
}
