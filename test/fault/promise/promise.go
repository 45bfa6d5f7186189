// Package promise checks the record of a run against the five promises in
// docs/using/guarantees.md. It uses nothing that the platform reports about itself,
// except the headers of responses and the leases that remain at the end.
//
// A reported violation is certain, given the list of faults: where the evidence
// leaves a time open, each check assumes the time that favors the platform.
package promise

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"time"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/test/fault/observe"
)

// Evidence is the record of a run.
type Evidence struct {
	Groups []workload.Group
	// Records must hold the operations of every client.
	Records []*history.Record
	// Observations may lack app events, process samples or both. App events, if
	// there are any, must come from every host.
	Observations []observe.Observation
	Faults       []Fault
	// Changes of one service must be in order and not overlap. Such a service must have no deploy in Records.
	Changes []Change
	// RemainingLeases counts leases by service, ReleaseTimeout after the last client has disconnected.
	RemainingLeases map[string]int
	// Sessions are the connections of instances to the broker.
	Sessions []observe.Session
	// RemainingResources describes the sockets, images, FUSE files and orphaned processes that exist
	// at the deadline of RemainingLeases, or later if that is not empty. Services that can be suspended have been deleted since.
	RemainingResources []string
	// CloningEndTimes has the hosts that began with a release whose default start mode clones the test app,
	// each with the time of its upgrade, or zero if it had none.
	CloningEndTimes map[string]time.Time
	// ClockSkew bounds the difference between any two machines' clocks.
	ClockSkew time.Duration
}

// service is the evidence about one service.
type service struct {
	name            string
	maxConcurrency  int
	idleTimeout     time.Duration
	shutdownTimeout time.Duration
	initialVersion  string
	startMode       string
	brokerUse       workload.BrokerUse
	requests        []*request
	deploys         []*history.Record
	changes         []Change
	// reportsEvents is false for real apps and images, whose deliveries are not observed.
	reportsEvents bool
	// peakOpenCount is a lower bound, which checkCap sets.
	peakOpenCount int
}

// request is a request or stream, as its client and the app saw it.
type request struct {
	*history.Record
	// host is empty if the response names no instance.
	host             string
	deliveryCount    int
	deliveryTime     int64
	appOpenUntilTime int64
	// deliveryHost and bootStep come from the app's event, so they need no response.
	deliveryHost, bootStep string
}

type checker struct {
	Evidence
	report       *Report
	hasAppEvents bool
	// hosts and routers hold those that delivered a response.
	hosts, routers map[string]bool
	outages        map[outageKey]*outage
	overloads      []Fault
}

// Check returns an error if the evidence is malformed, and otherwise its verdict.
func Check(evidence Evidence) (*Report, error) {
	c := &checker{Evidence: evidence, report: newReport(), hosts: map[string]bool{}, routers: map[string]bool{}, outages: map[outageKey]*outage{}}
	if err := c.separateOverloads(); err != nil {
		return nil, err
	}
	services, err := c.groupByService()
	if err != nil {
		return nil, err
	}
	for _, service := range services {
		c.checkResults(service)
		c.checkDeploys(service)
		c.checkTraffic(service)
		c.checkBoots(service)
		c.checkLeases(service)
		c.checkSessions(service)
		c.checkSingleUse(service)
		c.checkFreshness(service)
		c.countResumes(service)
		c.checkCap(service)
		c.checkRefusals(service)
	}
	c.checkProgress(services)
	c.checkIdleInstances(services)
	c.checkResources()
	c.checkSteps()
	c.checkConnections()
	return c.report, nil
}

func (c *checker) groupByService() ([]*service, error) {
	var services []*service
	servicesByName := map[string]*service{}
	for _, group := range c.Groups {
		maxConcurrency, capError := strconv.Atoi(cmp.Or(group.Settings["max-concurrency"], "1000"))
		idleTimeout, timeoutError := time.ParseDuration(cmp.Or(group.Settings["idle-timeout"], "30s"))
		shutdownTimeout, shutdownError := time.ParseDuration(cmp.Or(group.Settings["shutdown-timeout"], "10s"))
		if err := errors.Join(capError, timeoutError, shutdownError); err != nil {
			return nil, fmt.Errorf("settings of group %q: %w", group.Name, err)
		}
		for index := range group.Count {
			added := &service{name: group.FormatService(index), maxConcurrency: maxConcurrency, idleTimeout: idleTimeout, initialVersion: group.FormatService(index % group.Images)}
			added.startMode, added.brokerUse = group.GetStartMode(index), group.Broker
			added.reportsEvents, added.shutdownTimeout = !group.RunsRealApps() && !group.UsesOCIImage, shutdownTimeout
			services, servicesByName[added.name] = append(services, added), added
		}
	}
	requests := make(map[string]*request, len(c.Records))
	for _, record := range c.Records {
		switch service := servicesByName[record.Service]; {
		case service == nil:
			return nil, fmt.Errorf("operation %s: service %q is not in the workload", record.ID, record.Service)
		case requests[record.ID] != nil:
			return nil, fmt.Errorf("operation %s is in the histories twice", record.ID)
		case record.Kind == workload.KindDeploy:
			service.deploys = append(service.deploys, record)
		default:
			added := &request{Record: record, host: instanceSuffixPattern.ReplaceAllString(record.Instance, "")}
			service.requests, requests[record.ID] = append(service.requests, added), added
			if added.hasAppResponse() {
				c.hosts[added.host], c.routers[added.Router] = true, true
			}
		}
	}
	for _, change := range c.Changes {
		service := servicesByName[change.Service]
		if service == nil || len(service.deploys) > 0 {
			return nil, fmt.Errorf("change of service %q: the service must be in the workload and have no deploy in the histories", change.Service)
		}
		service.changes = append(service.changes, change)
	}
	for _, event := range c.Observations {
		switch request := requests[event.ID]; {
		case request == nil: // a sample, or an event of another run
		case event.Kind == observe.Begin:
			c.hasAppEvents = true
			request.deliveryCount++
			request.deliveryTime, request.deliveryHost, request.bootStep = event.Time, event.Machine, event.BootStep
		case event.Kind == observe.Open:
			request.appOpenUntilTime = max(request.appOpenUntilTime, event.Time)
		}
	}
	return services, nil
}
