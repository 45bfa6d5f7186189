package deploy

import (
	"cmp"
	"slices"
	"time"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/model/retention"
)

const retainedRevisionCount = retention.RevisionCount

// FindRevision returns nil if record does not retain the revision.
func FindRevision(record *clusterv1.ServiceRecord, revision uint64) *clusterv1.RevisionRecord {
	for _, candidate := range record.GetRevisions() {
		if candidate.Revision == revision {
			return candidate
		}
	}
	return nil
}

// FindPrimaryRevision returns the revision with the most traffic, the newest one in a tie, or zero without traffic.
func FindPrimaryRevision(traffic []*clusterv1.TrafficTarget) uint64 {
	if len(traffic) == 0 {
		return 0
	}
	return slices.MaxFunc(traffic, func(a, b *clusterv1.TrafficTarget) int {
		return cmp.Or(cmp.Compare(a.Percent, b.Percent), cmp.Compare(a.Revision, b.Revision))
	}).Revision
}

// GetTrafficPercent returns the share of a revision.
func GetTrafficPercent(traffic []*clusterv1.TrafficTarget, revision uint64) uint32 {
	for _, target := range traffic {
		if target.Revision == revision {
			return target.Percent
		}
	}
	return 0
}

func newFullTraffic(revision uint64) []*clusterv1.TrafficTarget {
	return []*clusterv1.TrafficTarget{{Revision: revision, Percent: 100}}
}

// skipLostRevisions raises record.LastRevision to the Unix time of the last restore or recovery, in seconds. That exceeds the
// numbers that the store has lost, also those after an earlier restore of the same backup, unless the service has averaged
// more than one deploy a second since that one. Ten digits fit into the preview label of a name of naming.MaxNameLength.
func skipLostRevisions(record *clusterv1.ServiceRecord, cluster *clusterv1.ClusterRecord) {
	record.LastRevision = max(record.LastRevision, uint64(time.UnixMilli(cluster.GetRestoreTimeUnixMillis()).Unix()))
}

func appendRevision(record *clusterv1.ServiceRecord, spec *controllerv1.RevisionSpec, snapshotKey string) uint64 {
	record.LastRevision++
	record.Deleted = false
	record.Revisions = append(record.Revisions, &clusterv1.RevisionRecord{
		Revision:             record.LastRevision,
		SnapshotKey:          snapshotKey,
		ArtifactDigest:       spec.ArtifactDigest,
		IdleTimeoutNanos:     int64(spec.Settings.IdleTimeout.AsDuration()),
		InstanceConcurrency:  uint32(spec.Settings.GetInstanceConcurrency()),
		DeadlineNanos:        int64(spec.Settings.Deadline.AsDuration()),
		BootTimeoutNanos:     int64(spec.Settings.BootTimeout.AsDuration()),
		ShutdownTimeoutNanos: int64(spec.Settings.ShutdownTimeout.AsDuration()),
		SuspendMode:          resolveSuspendMode(spec.Settings),
		MemoryBytes:          spec.Settings.GetMemoryBytes(),
		CpuMillicores:        uint32(spec.Settings.GetCpuMillicores()),
		Protocol:             protocols[spec.Settings.GetProtocol()],
		ConnectsPerRequest:   spec.Settings.GetAppConnections() == connectionsPerRequest,
		AfterRestorePath:     spec.Settings.GetAfterRestorePath(),
		CreateTimeUnixMillis: time.Now().UnixMilli(),
	})
	return record.LastRevision
}

// assignTraffic takes the service-wide settings from those of the new primary revision.
func assignTraffic(record *clusterv1.ServiceRecord, traffic []*clusterv1.TrafficTarget, primarySettings *cirrusv1.Settings) {
	previous, primary := FindPrimaryRevision(record.Traffic), FindPrimaryRevision(traffic)
	record.RollbackStack = slices.DeleteFunc(append(record.RollbackStack, previous), func(revision uint64) bool {
		return revision == primary || revision == 0
	})
	// A revision that gains traffic keeps its preview only for as long as it has traffic.
	record.PreviewRevisions = slices.DeleteFunc(record.PreviewRevisions, func(revision uint64) bool {
		return GetTrafficPercent(record.Traffic, revision) == 0 && GetTrafficPercent(traffic, revision) > 0
	})
	record.Traffic = traffic
	limit := uint32(primarySettings.GetMaxConcurrency())
	if limit < record.MaxConcurrency || record.CapVersion == 0 {
		record.PreviousCapVersion, record.PreviousMaxConcurrency = record.CapVersion, record.MaxConcurrency
		record.CapVersion++
	}
	record.MaxConcurrency, record.QueueTimeoutNanos = limit, int64(primarySettings.QueueTimeout.AsDuration())
}

// pruneRevisions keeps the latest revisions, those with traffic and the target of a rollback. It returns the others.
func pruneRevisions(record *clusterv1.ServiceRecord) (pruned []uint64) {
	if len(record.Revisions) <= retainedRevisionCount {
		return nil
	}
	minRetained := record.Revisions[len(record.Revisions)-retainedRevisionCount].Revision
	record.Revisions = slices.DeleteFunc(record.Revisions, func(candidate *clusterv1.RevisionRecord) bool {
		revision := candidate.Revision
		if revision >= minRetained || GetTrafficPercent(record.Traffic, revision) > 0 || revision == findRollbackTarget(record) {
			return false
		}
		pruned = append(pruned, revision)
		return true
	})
	isPruned := func(revision uint64) bool { return slices.Contains(pruned, revision) }
	record.RollbackStack, record.PreviewRevisions = slices.DeleteFunc(record.RollbackStack, isPruned), slices.DeleteFunc(record.PreviewRevisions, isPruned)
	return pruned
}

// findRollbackTarget returns zero if no other revision has served.
func findRollbackTarget(record *clusterv1.ServiceRecord) uint64 {
	if len(record.Traffic) > 1 {
		return record.Traffic[0].Revision
	}
	if len(record.RollbackStack) == 0 {
		return 0
	}
	return record.RollbackStack[len(record.RollbackStack)-1]
}

func parseRevision(text string) (uint64, error) {
	revision, err := naming.ParseRevision(text)
	return uint64(revision), rpcerror.CheckArguments(err)
}

func resolveRevision(record *clusterv1.ServiceRecord, text string) (uint64, error) {
	revision, err := parseRevision(text)
	if err != nil {
		return 0, err
	}
	if FindRevision(record, revision) == nil {
		var retained []naming.Revision
		for _, candidate := range record.Revisions {
			retained = append(retained, naming.Revision(candidate.Revision))
		}
		return 0, rpcerror.NewNotFound("service %q has no revision %s; its revisions are %v", record.Key, naming.Revision(revision), retained)
	}
	return revision, nil
}

// resolveTraffic returns the targets with a positive share, in ascending order of revision.
func resolveTraffic(targets []*cirrusv1.TrafficTarget, resolveNumber func(text string) (uint64, error)) ([]*clusterv1.TrafficTarget, error) {
	var traffic []*clusterv1.TrafficTarget
	isListed, totalPercent := map[uint64]bool{}, int32(0)
	for _, target := range targets {
		revision, err := resolveNumber(target.Revision)
		if err != nil {
			return nil, err
		}
		if isListed[revision] {
			return nil, rpcerror.NewInvalidArgument("traffic lists revision %s twice", naming.Revision(revision))
		}
		if err := rpcerror.CheckArguments(checkRange("traffic percent", target.Percent, 0, 100)); err != nil {
			return nil, err
		}
		isListed[revision], totalPercent = true, totalPercent+target.Percent
		if target.Percent > 0 {
			traffic = append(traffic, &clusterv1.TrafficTarget{Revision: revision, Percent: uint32(target.Percent)})
		}
	}
	if totalPercent != 100 {
		return nil, rpcerror.NewInvalidArgument("traffic percentages sum to %d, expected 100", totalPercent)
	}
	slices.SortFunc(traffic, func(a, b *clusterv1.TrafficTarget) int { return cmp.Compare(a.Revision, b.Revision) })
	return traffic, nil
}
