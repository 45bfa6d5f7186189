package sim

import (
	"fmt"
	"time"

	"cirrus.example/cirrus/internal/model/naming"
)

func (c *cluster) drawSettings() settings {
	return settings{
		maxConcurrency:      drawElement(c, 1, 1, 2, 4, 5, 8, 16, 32),
		instanceConcurrency: drawElement(c, 1, 2, 4, 100),
		idleTimeout:         drawElement(c, 10*time.Millisecond, 300*time.Millisecond, 3*time.Second),
		queueTimeout:        drawElement(c, 0, 0, 0, 500*time.Millisecond),
		previousPercent:     drawElement[uint32](c, 0, 0, 0, 30),
	}
}

func (c *cluster) deployRandomly() {
	if !c.store.hasPower {
		return
	}
	service, settings := drawElement(c, c.services...), c.drawSettings()
	switch previousCap := int(service.getLatestRecord().MaxConcurrency); {
	case c.drawBool(0.1) && len(c.services) < maxServiceCount:
		c.createService(fmt.Sprintf("service-%d", len(c.services)), settings)
		return
	case c.drawBool(0.1):
		settings.isDeleted = true
	case c.drawBool(0.4) && previousCap > 0:
		settings.maxConcurrency = previousCap
	}
	c.deployService(service, settings)
}

// startBurst starts closed-loop clients. Their number is at, around or well above the cap.
func (c *cluster) startBurst() {
	service := drawElement(c, c.services...)
	serviceCap := max(1, int(service.getLatestRecord().MaxConcurrency))
	maxDuration := drawElement(c, 2*time.Millisecond, 50*time.Millisecond, 2*time.Second, 40*time.Second)
	requestCount := 1
	if maxDuration < time.Second {
		requestCount += c.random.IntN(2 + 32/serviceCap)
	}
	arrivalWindow := drawElement(c, time.Millisecond, 30*time.Millisecond, time.Second)
	for range drawElement(c, 1, (serviceCap+1)/2, serviceCap, serviceCap, serviceCap+1, serviceCap+8) {
		c.schedule(c.drawDuration(arrivalWindow), func() { c.runClient(service, requestCount, maxDuration) })
	}
}

func (c *cluster) runClient(service *serviceHistory, requestCount int, maxDuration time.Duration) {
	router := drawElement(c, c.routers...)
	if requestCount == 0 || !router.isRunning() || c.now >= c.faultsEndAt {
		return
	}
	started := &request{service: service, duration: c.drawDuration(maxDuration), isEager: c.drawBool(0.5)}
	started.handleResult = func() {
		c.schedule(0, func() { c.runClient(service, requestCount-1, maxDuration) })
	}
	if c.drawBool(0.3) {
		started.hints = c.drawStaleHint(service)
	}
	if c.drawBool(0.1) && service.acknowledgedCount > 0 {
		started.pinnedRevision = naming.Revision(drawElement(c, service.records[:service.acknowledgedCount]...).LastRevision)
		started.isPreview = c.drawBool(0.3)
	}
	router.startRequest(started)
	if !c.isFaultFree && c.drawBool(0.1) {
		router.schedule(c.drawDuration(started.duration+10*time.Millisecond), func() { router.abortRequest(started) })
	}
}

func (c *cluster) drawStaleHint(service *serviceHistory) []string {
	return []string{drawElement(c, append(c.store.current.findShard(service.key).listMembers(), drawElement(c, c.hosts...).name)...)}
}
