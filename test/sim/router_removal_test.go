package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/membership"
)

// The fault begins before the router learns of the request, while its record is Active or already Suspect.
func TestRemovalOfBrieflySilentRouterKeepsTheCapAndTheStream(t *testing.T) {
	for index := range max(1, *scheduleCount/50) {
		seed := *firstSeed + index
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := startScriptWithOptions(t, newSettings(1), func(o *options) { o.seed, o.routerCount = seed, 2+int(seed%3) })
			streams := s.openStreams(1, s.home)
			require.Len(t, streams, 1)
			removed, faultDuration, unblock := streams[0].router, 5*time.Second+s.drawDuration(10*time.Second), func() {}
			removed.handleStatus = func() {
				if removed.lease.Status().RemovalRequested {
					removed.lease.AdvancePhase(membership.Stopping)
				}
			}
			if seed%2 == 0 {
				removed.pausedUntil = s.now + faultDuration
			} else {
				unblock = blockPaths([]*machine{removed.machine}, s.listMachines(true, false, false), false)
			}
			requestDelay := s.drawDuration(5 * time.Second)
			s.runFor(requestDelay)
			record := *s.store.current.findNode(removed.name)
			record.RequestRemoval(false)
			s.store.swapNode(record)
			s.runFor(faultDuration - requestDelay)
			unblock()
			s.runFor(time.Minute)
			s.requireOpen(streams)
			require.Empty(t, s.openStreams(1))
			require.Equal(t, membership.Stopping, s.store.current.findNode(removed.name).Phase)
		})
	}
}

func TestRemovalOfCrashedRouterEndsAndKeepsTheCap(t *testing.T) {
	s := startScript(t, newSettings(1))
	streams := s.openStreams(1, s.home)
	require.Len(t, streams, 1)
	removed := streams[0].router
	removed.crash()
	record := *s.store.current.findNode(removed.name)
	record.RequestRemoval(true)
	s.store.swapNode(record)
	s.waitUntil(time.Minute, func() bool { return s.store.current.findNode(removed.name).State == membership.Removed })
	require.Len(t, s.openStreams(2), 1)
	removed.eraseDisk()
	removed.start()
}

func TestRemovalOfPartitionedRouterKeepsItsStream(t *testing.T) {
	t.Parallel()
	s := startScriptWithOptions(t, newSettings(1), func(o *options) { o.routerCount = 3 })
	streams := s.openStreams(1, s.home)
	require.Len(t, streams, 1)
	removed := streams[0].router
	unblock := blockPaths([]*machine{removed.machine}, s.listMachines(true, false, false), false)
	s.runFor(time.Minute)
	s.requireOpen(streams)

	record := *s.store.current.findNode(removed.name)
	record.RequestRemoval(false)
	s.store.swapNode(record)
	s.runFor(time.Minute)
	s.requireOpen(streams)
	unblock()
	removed.crash()
	removed.eraseDisk()
	removed.start()
}
