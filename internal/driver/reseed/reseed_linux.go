// Package reseed keeps the restores of one snapshot from repeating random values.
//
// While an app is stopped for its checkpoint, the package finds the state of each
// runtime's generators in memory. The result is a list of patches, which every
// restore applies before any thread resumes.
//
// A generator that the app created or seeded keeps its state, because its seed may be a constant.
// No search can find a value that the app derived from a generator, so apps are cloned only on request.
package reseed

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/driver/reseed/hotspot"
	"cirrus.example/cirrus/internal/driver/reseed/memory"
	"cirrus.example/cirrus/internal/driver/reseed/nodejs"
	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// DisablingVariable turns reseeding off when it is in a service's environment. That
// lets a runtime whose generators cannot be found be cloned, and its instances repeat
// random values. See journal/100-reseeding.md.
const DisablingVariable = "CIRRUS_RESEED=false"

const (
	maxConcurrentFinders = 4
	// searchTimeout bounds the search of memory that is full of near matches.
	searchTimeout = 5 * time.Minute
)

// finder adds the patches for one family of generators to space. It fails if the
// process has such generators and their state cannot be found.
type finder func(space *memory.Space) error

// Every finder runs on every process, because a program can have any name and can embed several runtimes.
var finders = []finder{nodejs.PatchGenerators, hotspot.PatchGenerators, patchGo, patchPython, patchOpenSSL, patchSQLite}

// Result is what FindPatches found in all processes of an app.
type Result struct {
	Patches []image.Patch
	// Hazard describes the first generator of a supported runtime that Patches misses, or is nil.
	Hazard error
}

// FindPatches returns the patches that reseed the generators of processes.
func FindPatches(ctx context.Context, processes []checkpoint.StoppedProcess) (Result, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, searchTimeout, fmt.Errorf("the search of its memory exceeded %s", searchTimeout))
	defer cancel()
	findings := make([]memory.Findings, len(processes)*len(finders))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentFinders)
	for index := range findings {
		process, find := processes[index/len(finders)], finders[index%len(finders)]
		group.Go(func() (err error) {
			if findings[index], err = memory.Search(ctx, process.HostPID, find); err != nil {
				return fmt.Errorf("process %d %q: cannot reseed its random number generators: %w", process.PID, process.Name, err)
			}
			return nil
		})
	}
	var result Result
	if err := group.Wait(); err != nil {
		return result, err
	}
	for index, found := range findings {
		process := processes[index/len(finders)]
		if found.Hazard != nil && result.Hazard == nil {
			result.Hazard = fmt.Errorf("process %d %q may repeat random values: %w", process.PID, process.Name, found.Hazard)
		}
		for _, patch := range found.Patches {
			patch.PID = process.PID
			result.Patches = append(result.Patches, patch)
		}
	}
	return result, nil
}
