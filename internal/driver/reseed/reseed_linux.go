// Package reseed keeps the restores of one snapshot from repeating random values.
//
// While an app is stopped for its checkpoint, the package finds the state of each
// runtime's generators in memory. The result is a list of patches, which every
// restore applies before any thread resumes.
// It also reports hazards: runtimes, layouts and libraries that the patches do not cover.
package reseed

import (
	"cmp"
	"context"
	"errors"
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
var finders = []finder{
	nodejs.PatchGenerators, hotspot.PatchGenerators, patchGo, patchPython, patchOpenSSL, patchSQLite,
	findKnownHazards, findNativeGenerators, findRustLibraries, findUnlistedLibraries, inspectPythonProgram,
}

var errUnknownRuntime = errors.New("its runtime is not one whose random number generators Cirrus reseeds (Node, CPython, HotSpot, Go 1.24 or later)")

// Result is what FindPatches found in all processes of an app.
type Result struct {
	Patches []image.Patch
	// Hazard is the first reason why clones would be wrong despite Patches, or nil.
	Hazard error
	// HasFixedRateTimer is set if a timer would replay the ticks that it misses during a sleep. It implies a Hazard.
	HasFixedRateTimer bool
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
	for index, process := range processes {
		result.addProcess(process, findings[index*len(finders):][:len(finders)])
	}
	return result, nil
}

func (r *Result) addProcess(process checkpoint.StoppedProcess, findings []memory.Findings) {
	var hazard error
	if !slices.ContainsFunc(findings, func(found memory.Findings) bool { return found.IsRuntimeKnown }) {
		hazard = errUnknownRuntime
	}
	for _, found := range findings {
		hazard = cmp.Or(hazard, found.Hazard)
		r.HasFixedRateTimer = r.HasFixedRateTimer || found.HasFixedRateTimer
		for _, patch := range found.Patches {
			patch.PID = process.PID
			r.Patches = append(r.Patches, patch)
		}
	}
	if hazard != nil && r.Hazard == nil {
		r.Hazard = fmt.Errorf("process %d %q cannot be cloned: %w", process.PID, process.Name, hazard)
	}
}
