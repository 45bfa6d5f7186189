package provision

import (
	"log/slog"

	"golang.org/x/sync/errgroup"
)

// PrefetchForSpread downloads, in the background, the files of a service that is spreading to this
// host. Requests are waiting, so each artifact and its snapshot are downloaded concurrently.
func (p *Provisioner) PrefetchForSpread(serviceKey string) {
	revisions, _ := p.config.Catalog.FindService(serviceKey)
	var downloads errgroup.Group
	for _, revision := range revisions {
		if settings := revision.GetSettings(); revision.HasTraffic() {
			downloads.Go(func() error { return p.PrefetchArtifact(p.ctx, serviceKey, settings.ArtifactDigest) })
			downloads.Go(func() error {
				_, err := p.waitForSnapshot(p.ctx, Request{
					ServiceKey: serviceKey, Revision: revision.Number, SnapshotKey: settings.SnapshotKey, ArtifactDigest: settings.ArtifactDigest,
				})
				return err
			})
		}
	}
	go func() {
		if err := downloads.Wait(); err != nil { // The first restore tries again, and reports its failure.
			slog.Debug("cannot prefetch a spreading service", "service", serviceKey, "error", OmitAppOutput(err))
		}
	}()
}
