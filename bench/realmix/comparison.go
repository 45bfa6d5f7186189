package realmix

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// batchPause precedes each batch of wakes, so that it starts on idle CPUs.
const batchPause = 50 * time.Millisecond

// System starts dormant services: Cirrus, or a peer to compare it with.
type System interface {
	// GetName returns the label of the system's results.
	GetName() string
	// preparePass and prepareWake do untimed work. One of them evicts the files unless isCached is set.
	preparePass(services []*Service, isCached bool) error
	prepareWake(service *Service, isCached bool) error
	// timeWake starts service, and returns the time from start to the head of its verified response.
	timeWake(service *Service, route string, random *rand.Rand, start time.Time) (millis float64, err error)
	timeAwakeRequest(service *Service, route string, random *rand.Rand) (millis float64, err error)
	// stopApp follows each prepareWake.
	stopApp(service *Service)
	// waitUntilDormant ends each pass, so that no work of the system overlaps the next one.
	waitUntilDormant()
}

// Pass is one wake of every service by one system.
type Pass struct {
	Label string
	// Round and Seed are the same for the passes that are compared. Seed selects the routes.
	Round     int
	Seed      uint64
	BatchSize int
	IsCached  bool
}

// RunPass wakes services in batches. It records whole times, without subtracting an awake request.
func (m *Mix) RunPass(ctx context.Context, system System, services []*Service, pass Pass) error {
	if err := system.preparePass(services, pass.IsCached); err != nil {
		return err
	}
	defer system.waitUntilDormant()
	seeds := rand.New(rand.NewPCG(pass.Seed, 0))
	for batch := range slices.Chunk(services, pass.BatchSize) {
		if err := errors.Join(m.runBatch(system, batch, pass, seeds), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (m *Mix) runBatch(system System, batch []*Service, pass Pass, seeds *rand.Rand) error {
	for _, service := range batch {
		defer system.stopApp(service)
		if err := system.prepareWake(service, pass.IsCached); err != nil {
			return fmt.Errorf("%s: prepare %s: %w", system.GetName(), service.Name, err)
		}
	}
	time.Sleep(batchPause)
	var wakes, followUps sync.WaitGroup
	wakes.Add(len(batch))
	label, start := pass.Label+", "+system.GetName(), time.Now()
	for _, service := range batch {
		random := rand.New(rand.NewPCG(seeds.Uint64(), 0))
		followUps.Go(func() {
			route := service.ChooseRoute(random)
			wakeMillis, err := system.timeWake(service, route, random, start)
			wakes.Done()
			wakes.Wait()
			// The first request to each route shows the work that a lazy restore has deferred. The second is its baseline.
			routes := service.App.Routes
			followUpMillis := make([]float64, 2*len(routes))
			for index := 0; index < len(followUpMillis) && err == nil; index++ {
				followUpMillis[index], err = system.timeAwakeRequest(service, routes[index%len(routes)], random)
			}
			if err != nil {
				m.addFailure(fmt.Errorf("%s: %s: %w", label, service.Name, err))
				m.addLatency(label, service, math.Inf(1))
				return
			}
			m.addLatency(label, service, wakeMillis)
			m.WakeLog.Info(pass.Label, "system", system.GetName(), "round", pass.Round, "service", service.Name, "class", service.Class,
				"route", route, "wake_ms", wakeMillis, "follow_up_ms", followUpMillis)
		})
	}
	followUps.Wait()
	return nil
}

type cirrusSystem struct{ mix *Mix }

// NewCirrusSystem returns the System that wakes the deployed services through a router.
func (m *Mix) NewCirrusSystem() System { return &cirrusSystem{mix: m} }

func (*cirrusSystem) GetName() string { return "cirrus" }

func (c *cirrusSystem) preparePass(services []*Service, isCached bool) (err error) {
	for _, directory := range c.mix.HostDirectories {
		err = errors.Join(err, syncFilesystem(directory))
	}
	for index := 0; index < len(services) && !isCached && err == nil; index++ {
		err = c.mix.evictFiles(services[index])
	}
	return err
}

func (*cirrusSystem) prepareWake(*Service, bool) error { return nil }

func (c *cirrusSystem) timeWake(service *Service, route string, random *rand.Rand, start time.Time) (float64, error) {
	millis, header, err := c.mix.timeRequest(service, route, random, start)
	if err == nil && header.Get("Cirrus-Wake") != "true" {
		return 0, errors.New("the response has no Cirrus-Wake header")
	}
	return millis, err
}

func (c *cirrusSystem) timeAwakeRequest(service *Service, route string, random *rand.Rand) (float64, error) {
	millis, _, err := c.mix.timeRequest(service, route, random, time.Now())
	return millis, err
}

func (*cirrusSystem) stopApp(*Service) {}

func (c *cirrusSystem) waitUntilDormant() { time.Sleep(c.mix.IdleTimeout + releaseDelay) }
