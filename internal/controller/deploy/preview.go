package deploy

import (
	"context"
	"slices"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/catalog"
)

// HasPreview reports whether a revision answers at its preview URL.
func HasPreview(record *clusterv1.ServiceRecord, revision uint64) bool {
	return GetTrafficPercent(record.GetTraffic(), revision) > 0 || slices.Contains(record.GetPreviewRevisions(), revision)
}

// SetPreview enables or disables the preview of a revision, and returns its number.
func (d *Deployer) SetPreview(ctx context.Context, key string, request *cirrusv1.SetPreviewRequest) (uint64, error) {
	return d.applyChange(ctx, key, request, nil, func(a *attempt) (uint64, error) {
		if err := catalog.CheckLive(key, a.record); err != nil {
			return 0, err
		}
		revision, err := resolveRevision(a.record, request.Revision)
		if err != nil {
			return 0, err
		}
		a.record.PreviewRevisions = slices.DeleteFunc(a.record.PreviewRevisions, func(entry uint64) bool { return entry == revision })
		if !request.Disable {
			a.record.PreviewRevisions = append(a.record.PreviewRevisions, revision)
		}
		return revision, nil
	})
}
