package feed

import (
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/model/retention"
)

// recentRevisionCount leaves routers the time of three deploys to close a revision's connections before it is pruned.
const recentRevisionCount = retention.RevisionCount - 3

func (h *Hub) publishExpiringRevisions(service encodedService) {
	if len(h.routers) == 0 { // This spares the initial load from decoding every record.
		return
	}
	record := service.Decode()
	if len(record.Revisions) <= recentRevisionCount {
		return
	}
	notice := &clusterv1.ExpiringRevisions{
		ServiceKey:        record.Key,
		MinRecentRevision: record.Revisions[len(record.Revisions)-recentRevisionCount].Revision,
	}
	for _, target := range record.Traffic {
		notice.RevisionsWithTraffic = append(notice.RevisionsWithTraffic, target.Revision)
	}
	for _, target := range h.routers {
		enqueue(target, &target.pending.ExpiringRevisions, notice)
	}
}
