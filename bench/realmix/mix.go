package realmix

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/bench/load"
	"cirrus.example/cirrus/bench/realapps"
	"cirrus.example/cirrus/bench/report"
	"cirrus.example/cirrus/bench/target"
)

const (
	clientTimeout = 30 * time.Second
	// releaseDelay follows the idle timeout, and lets the host stop or suspend the instance.
	releaseDelay = 2 * time.Second
)

// Mix deploys the services and times their wakes.
type Mix struct {
	Apps                       []realapps.App
	AppsDirectory, DatabaseURL string
	IdleTimeout                time.Duration
	UsesWarmup                 bool
	// StartMode and Suspend are the settings of those names. Empty selects the default.
	StartMode, Suspend string
	// BaseImage, if set, is published as a base, and each app's directory is deployed on it.
	BaseImage string
	// HasUnseenRoute keeps each app's last route out of the warm-up and all requests, except for one wake under load.
	HasUnseenRoute bool
	// WakeLog gets one JSON object for each wake.
	WakeLog *slog.Logger
	// FollowUpCount requests to any route follow each wake.
	FollowUpCount int
	// Routers holds the addresses of TLS listeners.
	Routers []string
	// HostDirectories are the data directories of local hosts, whose page cache is evicted.
	HostDirectories []string

	dormant       chan *Service // longest asleep first
	openWakeCount atomic.Int64
	releases      sync.WaitGroup
	isUnderLoad   bool
	baseTree      string

	mutex    sync.Mutex
	series   map[string]*report.Series
	failures []error
}

// Start evicts the files of the deployed services and makes them available to Wake.
func (m *Mix) Start(services []*Service) {
	m.dormant, m.series = make(chan *Service, len(services)), map[string]*report.Series{}
	for _, service := range services {
		m.markDormant(service)
	}
}

func (m *Mix) markDormant(service *Service) {
	if err := m.evictFiles(service); err != nil {
		m.addFailure(err)
	}
	m.dormant <- service
}

// BeginLoad separates the earlier wakes from those under load. No wake may be in progress.
func (m *Mix) BeginLoad() { m.isUnderLoad = true }

// WaitUntilDormant returns when every service is dormant again.
func (m *Mix) WaitUntilDormant() { m.releases.Wait() }

// Wake sends a request to the service that has been dormant longest, and records its overhead under
// label: the time from scheduledTime to the first byte, minus that of the same request to the awake app.
// The seed determines the route and the parameters.
func (m *Mix) Wake(label string, seed uint64, scheduledTime time.Time) {
	var service *Service
	select {
	case service = <-m.dormant:
	default:
		m.addFailure(errors.New("no service is dormant: deploy more services or lower the rate of wakes"))
		return
	}
	if err := m.measureWake(label, service, rand.New(rand.NewPCG(seed, 0)), scheduledTime); err != nil {
		m.addFailure(err)
		m.addLatency(label, service, math.Inf(1))
	}
	m.releases.Go(func() {
		time.Sleep(m.IdleTimeout + releaseDelay)
		m.markDormant(service)
	})
}

func (m *Mix) measureWake(label string, service *Service, random *rand.Rand, scheduledTime time.Time) error {
	route := m.chooseRoute(service, random)
	if m.HasUnseenRoute && m.isUnderLoad && !service.hasUsedUnseenRoute {
		route, service.hasUsedUnseenRoute = service.App.Routes[len(service.App.Routes)-1], true
		label += " (unseen route)"
	}
	m.openWakeCount.Add(1)
	wakeMillis, header, err := m.timeRequest(service, route, random, scheduledTime)
	m.openWakeCount.Add(-1)
	if err != nil {
		return err
	}
	instance := header.Get("Cirrus-Instance")
	host := strings.TrimRight(instance, "0123456789")
	switch {
	case header.Get("Cirrus-Wake") != "true":
		label += " (found awake)"
	case service.lastHost == "":
		label += " (first wake)"
	case service.lastHost != host:
		label += " (on a standby)"
	}
	service.lastHost = host
	// The follow-up requests come first, while the app's memory may still be on disk.
	if m.FollowUpCount > 0 {
		followUps, err := m.timeRequests(service, m.FollowUpCount, func() string { return m.chooseRoute(service, random) }, random)
		if err != nil {
			return err
		}
		m.addLatency(label+" (slowest follow-up)", service, followUps.GetQuantile(1))
	}
	awake, err := m.timeRequests(service, load.AwakeSampleCount, func() string { return route }, random)
	if err != nil {
		return err
	}
	m.addLatency(label, service, wakeMillis-awake.GetQuantile(0.5))
	m.WakeLog.Info(label, "service", service.Name, "class", service.Class, "route", route, "instance", instance,
		"scheduled_unix_ns", scheduledTime.UnixNano(), "wake_ms", wakeMillis, "awake_ms", awake.GetQuantile(0.5))
	return nil
}

func (m *Mix) listUsualRoutes(service *Service) []string {
	if m.HasUnseenRoute {
		return service.App.Routes[:len(service.App.Routes)-1]
	}
	return service.App.Routes
}

func (m *Mix) chooseRoute(service *Service, random *rand.Rand) string {
	usual := service.Service
	usual.App.Routes = m.listUsualRoutes(service)
	return usual.ChooseRoute(random)
}

func (m *Mix) timeRequests(service *Service, count int, getRoute func() string, random *rand.Rand) (series report.Series, err error) {
	series.Latencies = make([]float64, count)
	for index := 0; index < count && err == nil; index++ {
		series.Latencies[index], _, err = m.timeRequest(service, getRoute(), random, time.Now())
	}
	return series, err
}

// timeRequest verifies one response on a new TLS connection, and returns the time from start to its head.
func (m *Mix) timeRequest(service *Service, route string, random *rand.Rand, start time.Time) (millis float64, header http.Header, err error) {
	seed, router := strconv.FormatUint(random.Uint64(), 10), m.Routers[random.IntN(len(m.Routers))]
	client := &http.Client{Timeout: clientTimeout, Transport: &http.Transport{
		DisableKeepAlives: true, ForceAttemptHTTP2: true, DisableCompression: true, TLSClientConfig: target.NewClientTLS(),
		DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return (&net.Dialer{}).DialContext(ctx, network, router)
		},
	}}
	return timeResponse(client, "https://"+service.HostName, service, route, seed, start)
}

// timeResponse requests route at origin, verifies the body, and returns the time from start to the response head.
func timeResponse(client *http.Client, origin string, service *Service, route, seed string, start time.Time) (millis float64, header http.Header, err error) {
	response, err := client.Get(origin + route + "?seed=" + seed)
	if err != nil {
		return 0, nil, err
	}
	millis = time.Since(start).Seconds() * 1000
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, nil, err
	}
	return millis, response.Header, service.Verify(route, seed, string(body))
}

func (m *Mix) addLatency(label string, service *Service, millis float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, name := range []string{label + ": all", label + ": " + service.Class} {
		if m.series[name] == nil {
			m.series[name] = &report.Series{Name: name}
		}
		m.series[name].Latencies = append(m.series[name].Latencies, millis)
	}
}

func (m *Mix) addFailure(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.failures = append(m.failures, err)
}

// Report prints the overheads, and returns an error if any request failed. Call it after WaitUntilDormant.
func (m *Mix) Report(output io.Writer) error {
	var allSeries []*report.Series
	for _, name := range slices.Sorted(maps.Keys(m.series)) {
		allSeries = append(allSeries, m.series[name])
	}
	report.PrintSeries(output, allSeries)
	if len(m.failures) > 0 {
		return fmt.Errorf("%d failures, starting with: %w", len(m.failures), errors.Join(m.failures[:min(5, len(m.failures))]...))
	}
	return nil
}
