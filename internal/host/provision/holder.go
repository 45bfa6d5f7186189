package provision

import (
	"log/slog"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/host/catalog"
)

// PrefetchForSpread downloads, in the background, the files of a service that is spreading to this
// host. Requests are waiting, so each artifact and its snapshot are downloaded concurrently.
func (p *Provisioner) PrefetchForSpread(serviceKey string) {
	revisions, _ := p.config.Catalog.FindService(serviceKey)
	var downloads errgroup.Group
	for _, revision := range revisions {
		if request := newPrefetchRequest(serviceKey, revision); revision.HasTraffic() {
			downloads.Go(func() error { return p.PrefetchArtifact(p.ctx, serviceKey, request.ArtifactDigest) })
			downloads.Go(func() error {
				_, err := p.waitForSnapshot(p.ctx, request)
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

func newPrefetchRequest(serviceKey string, revision catalog.Revision) Request {
	settings := revision.GetSettings()
	return Request{ServiceKey: serviceKey, Revision: revision.Number, SnapshotKey: settings.SnapshotKey, ArtifactDigest: settings.ArtifactDigest}
}
