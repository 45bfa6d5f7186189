package provision

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"cirrus.example/cirrus/internal/host/catalog"
)

const (
	// scrubPassDelay precedes each pass.
	scrubPassDelay = 10 * time.Second
	// scrubIdleFactor is the ratio of the scrubber's idle time to its work. It bounds the load
	// on the disk and the page cache, so a pass takes longer on a host with more files.
	scrubIdleFactor = 1000
	// maxScrubDelay keeps one slow read, or a pause of the process, from suspending the scrubber for days.
	maxScrubDelay = 10 * time.Minute
)

// ArtifactChecker is the part of artifactcheck.Checker that provisioning uses.
type ArtifactChecker interface {
	RecordExtraction(key, directory string) error
	Check(ctx context.Context, key string) error
	CheckOnce(ctx context.Context, key string) error
	Collect(cutoff time.Time) error
}

// noChecker replaces a nil Config.Checker.
type noChecker struct{}

func (noChecker) RecordExtraction(string, string) error   { return nil }
func (noChecker) Check(context.Context, string) error     { return nil }
func (noChecker) CheckOnce(context.Context, string) error { return nil }
func (noChecker) Collect(time.Time) error                 { return nil }

// runScrubber finds corruption that appears between two deploys of a service while the host runs.
func (p *Provisioner) runScrubber(ctx context.Context) {
	for sleepFor(ctx, scrubPassDelay) {
		var serviceKeys []string
		p.config.Catalog.VisitRevisions(func(serviceKey string, _ catalog.Settings) {
			if len(serviceKeys) == 0 || serviceKeys[len(serviceKeys)-1] != serviceKey {
				serviceKeys = append(serviceKeys, serviceKey)
			}
		})
		// With a fixed order, frequent restarts would keep the last services from being read.
		rand.Shuffle(len(serviceKeys), func(i, j int) { serviceKeys[i], serviceKeys[j] = serviceKeys[j], serviceKeys[i] })
		isIntact := map[string]bool{}
		for _, serviceKey := range serviceKeys {
			startTime := time.Now()
			if err := p.scrubService(ctx, serviceKey, isIntact); err != nil && ctx.Err() == nil {
				slog.Warn("the files of a service failed verification", "service", serviceKey, "error", err)
				p.enqueuePrefetch(serviceKey) // It obtains them again, and retries.
			}
			if !sleepAfterScrub(ctx, startTime) {
				return
			}
		}
	}
}

// runActiveScrubber reads only the artifacts that have instances, whose corruption
// reaches clients. Its pass does not grow with the number of dormant services.
func (p *Provisioner) runActiveScrubber(ctx context.Context) {
	for sleepFor(ctx, scrubPassDelay) {
		for _, key := range p.config.Artifacts.ListKeysInUse() {
			startTime := time.Now()
			if err := p.config.Checker.Check(ctx, key); err != nil && ctx.Err() == nil {
				slog.Warn("an artifact in use failed verification", "error", err)
			}
			if !sleepAfterScrub(ctx, startTime) {
				return
			}
		}
	}
}

func sleepAfterScrub(ctx context.Context, startTime time.Time) bool {
	return sleepFor(ctx, min(scrubIdleFactor*time.Since(startTime), maxScrubDelay))
}

// scrubService omits revisions without traffic, which are checked when they gain some.
// isIntact has the keys of the artifacts that the pass has verified, because services share layers.
func (p *Provisioner) scrubService(ctx context.Context, serviceKey string, isIntact map[string]bool) (err error) {
	revisions, _ := p.config.Catalog.FindService(serviceKey)
	for _, revision := range revisions {
		if !revision.HasTraffic() {
			continue
		}
		settings := revision.GetSettings()
		for _, key := range p.listArtifactKeys(serviceKey, settings.ArtifactDigest) {
			if !isIntact[key] {
				checkError := p.config.Checker.Check(ctx, key)
				isIntact[key], err = checkError == nil, errors.Join(err, checkError)
			}
		}
		err = errors.Join(err, p.config.Snapshots.Scrub(settings.SnapshotKey))
	}
	return err
}

// sleepFor reports false if ctx ends first.
func sleepFor(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(delay):
		return true
	}
}
