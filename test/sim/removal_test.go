package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/membership"
)

// The host keeps its streams until its survival deadline, whatever the operator believes.
func TestRemovalOfSilentHostKeepsTheCap(t *testing.T) {
	for index := range max(1, *scheduleCount/25) {
		seed := *firstSeed + index
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := startScriptWithOptions(t, newSettings(1), func(o *options) { o.seed, o.routerCount = seed, 1+int(seed%3) })
			require.Len(t, s.openStreams(1, s.home), 1)
			if s.drawBool(0.5) {
				s.home.pausedUntil = s.now + time.Minute
			} else {
				s.isolateHost(s.home, s.listMachines(true, true, true))
			}
			s.runFor(s.drawDuration(12 * time.Second))
			record := *s.store.current.findNode(s.home.name)
			record.RequestRemoval(seed%2 == 0)
			s.store.swapNode(record)
			s.waitForState(s.home, membership.Removed)
			s.checkHost(s.home)
			s.measureOutage()

			s.runFor(time.Minute)
			s.home.crash()
			s.home.isDecommissioned = true
		})
	}
}

// The host reaches its witnesses throughout, and no controller can ask them.
func TestRemovalDuringAPartitionOfTheControllersKeepsTheCapAndTheStream(t *testing.T) {
	for index := range max(1, *scheduleCount/50) {
		seed := *firstSeed + index
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := startScriptWithOptions(t, newSettings(1), func(o *options) { o.seed, o.routerCount = seed, 1+int(seed%3) })
			streams := s.openStreams(1, s.home)
			require.Len(t, streams, 1)
			unblock := blockPaths(s.listMachines(true, false, false), s.listMachines(false, true, true), false)
			s.runFor(time.Second + s.drawDuration(20*time.Second))
			record := *s.store.current.findNode(s.home.name)
			record.RequestRemoval(false)
			s.store.swapNode(record)
			s.runFor(time.Minute)
			require.NotEqual(t, membership.Removed, s.store.current.findNode(s.home.name).State)

			unblock()
			s.runFor(10 * time.Second)
			require.Empty(t, s.openStreams(1))
			s.requireOpen(streams)

			s.home.crash()
			s.home.isDecommissioned = true
			s.waitForState(s.home, membership.Removed)
		})
	}
}

// Each change of the report rewrites the host's record, also while it is suspect.
func TestDiskSpaceReportsKeepTheCapAndTheStream(t *testing.T) {
	for index := range max(1, *scheduleCount/100) {
		seed := *firstSeed + index
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := startScriptWithOptions(t, newSettings(1), func(o *options) { o.seed, o.routerCount = seed, 1+int(seed%3) })
			streams := s.openStreams(1, s.home)
			require.Len(t, streams, 1)
			for range 6 {
				unblock := blockPaths(s.listMachines(true, false, false), s.listMachines(false, true, true), false)
				s.home.lacksDiskSpace = !s.home.lacksDiskSpace
				s.runFor(s.drawDuration(12 * time.Second))
				unblock()
				s.runFor(10 * time.Second)
				require.Equal(t, s.home.lacksDiskSpace, s.store.current.findNode(s.home.name).LacksDiskSpace)
				require.Empty(t, s.openStreams(1))
				s.requireOpen(streams)
			}
		})
	}
}
