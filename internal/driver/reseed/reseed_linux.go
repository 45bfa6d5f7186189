// Package reseed keeps the restores of one snapshot from repeating random values.
//
// While an app is stopped for its checkpoint, the package finds the state of each
// runtime's generators in memory. The result is a list of patches, which every
// restore applies before any thread resumes. No code is added to the app.
package reseed

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/driver/reseed/hotspot"
	"cirrus.example/cirrus/internal/driver/reseed/memory"
	"cirrus.example/cirrus/internal/driver/reseed/nodejs"
	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// DisablingVariable turns reseeding off when it is in a service's environment. That
// lets a runtime whose generators cannot be found deploy, and its instances repeat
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

// FindPatches returns the patches that reseed the generators of processes.
func FindPatches(ctx context.Context, processes []checkpoint.StoppedProcess) ([]image.Patch, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, searchTimeout, fmt.Errorf("the search of its memory exceeded %s", searchTimeout))
	defer cancel()
	results := make([][]image.Patch, len(processes)*len(finders))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentFinders)
	for index := range results {
		process, find := processes[index/len(finders)], finders[index%len(finders)]
		group.Go(func() (err error) {
			if results[index], err = runFinder(ctx, process, find); err != nil {
				return fmt.Errorf("process %d: cannot reseed its random number generators: %w "+
					"(to deploy it anyway, and let its instances repeat random values, set %s)", process.PID, err, DisablingVariable)
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.Concat(results...), err
}

func runFinder(ctx context.Context, process checkpoint.StoppedProcess, find finder) ([]image.Patch, error) {
	space, err := memory.Open(ctx, process.HostPID)
	if err != nil {
		return nil, err
	}
	findErr := find(space)
	patches, err := space.Close()
	if err != nil {
		return nil, err // findErr may be only its consequence
	}
	for index := range patches {
		patches[index].PID = process.PID
	}
	return patches, findErr
}
