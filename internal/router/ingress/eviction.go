package ingress

import (
	"context"
	"time"

	"cirrus.example/cirrus/internal/router/eviction"
)

// Parts of the connection limit, as divisors.
const (
	// Eviction starts when less than 1/8 of the limit is free, so that connections are accepted meanwhile.
	evictionStartDivisor = 8
	// It frees a further 1/16, so that one scan of all connections serves many arrivals.
	evictionBatchDivisor = 16
	// Each project retains idle connections up to 1/256 of the limit.
	retainedIdleDivisor = 256
)

// emptyScanDelay follows a scan that found nothing to close, as when streams fill the router.
const emptyScanDelay = 250 * time.Millisecond

// runEviction closes idle connections whenever the router is near its connection limit.
func (i *Ingress) runEviction(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-i.config.Connections.evictionSignal:
		}
		for ctx.Err() == nil && i.config.Connections.needsEviction() {
			if i.evictIdleConnections() == 0 {
				select {
				case <-ctx.Done():
				case <-time.After(emptyScanDelay):
				}
			}
		}
	}
}

func (i *Ingress) evictIdleConnections() (selectedCount int) {
	loops, counter := i.config.Loops.Loops(), i.config.Connections
	var idle []eviction.IdleConnection
	for _, loop := range loops {
		loop.Call(func() {
			idle = i.http2Server.AppendIdleConnections(i.http1Server.AppendIdleConnections(idle, loop), loop)
		})
	}
	limit := counter.limit.Load()
	targetCount := limit - limit/evictionStartDivisor - limit/evictionBatchDivisor
	selected := eviction.SelectEvictions(idle, int(counter.GetCount()-targetCount), int(limit/retainedIdleDivisor)+1)
	for _, connection := range selected {
		loops[connection.LoopIndex].Post(connection.Close)
	}
	for _, loop := range loops {
		loop.Call(func() {}) // the next scan must see the new count
	}
	counter.evicted.Add(float64(len(selected)))
	return len(selected)
}
