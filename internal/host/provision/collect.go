package provision

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"cirrus.example/cirrus/internal/host/catalog"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/model/retention"
)

const (
	// maxUnlistedLogBytes bounds a project's logs of services outside the catalog, such as those of failed first deploys.
	maxUnlistedLogBytes = 256 << 20
	// maxCollectInterval applies while no record and no file changes.
	maxCollectInterval = time.Hour
)

func (p *Provisioner) runCollector(ctx context.Context) {
	var lastPass time.Time
	for ticks := time.Tick(p.config.GarbageDelay / 2); ; {
		select {
		case <-ctx.Done():
			return
		case now := <-ticks:
			if p.mayHaveGarbage.Swap(false) || now.Sub(lastPass) >= maxCollectInterval {
				lastPass = now
				if err := p.collectGarbage(now); err != nil {
					slog.Warn("cannot delete unreferenced files", "error", err)
				}
			}
		}
	}
}

func (p *Provisioner) collectGarbage(now time.Time) error {
	snapshotKeys, artifactKeys := map[string]bool{}, map[string]bool{}
	identities := map[naming.ServiceIdentity]bool{}
	p.config.Catalog.VisitRevisions(func(serviceKey string, settings catalog.Settings) {
		identities[naming.FormatIdentity(serviceKey, settings.ServiceID)] = true
		snapshotKeys[settings.SnapshotKey] = true
		artifactKeys[formatArtifactKey(serviceKey, settings.ArtifactDigest)] = true
	})
	p.rebuildFailures.retainKeys(snapshotKeys)
	defer p.disk.expireEntries(now.Add(-p.config.GarbageDelay))
	isGarbage := func(isReferenced bool, lastUse time.Time) bool {
		if isReferenced {
			return false
		}
		p.mayHaveGarbage.Store(true) // The file stays if it is young or an instance uses it.
		return now.Sub(lastUse) >= p.config.GarbageDelay
	}
	var layerKeys map[string]bool
	var imageError error
	if p.config.Images != nil {
		layerKeys, imageError = p.config.Images.Collect(now.Add(-p.config.GarbageDelay))
	}
	return errors.Join(
		imageError,
		p.config.Snapshots.Collect(func(key string, lastUse time.Time) bool { return isGarbage(snapshotKeys[key], lastUse) }),
		p.config.Artifacts.Collect(func(key string, lastUse time.Time) bool {
			return isGarbage(artifactKeys[key] || layerKeys[key], lastUse)
		}),
		p.config.Checker.Collect(now.Add(-p.config.GarbageDelay/2)),
		// The log of a service outside the catalog stays: the service may have spilled to this host.
		p.config.Logs.Collect(func(_ naming.ServiceIdentity, modified time.Time) bool { return now.Sub(modified) > retention.Logs }),
		p.config.Logs.LimitProjects(maxUnlistedLogBytes, func(service naming.ServiceIdentity) bool { return !identities[service] }),
	)
}
