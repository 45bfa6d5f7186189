package deploy

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/model/dateset"
	"cirrus.example/cirrus/internal/model/naming"
)

// comparisonTimeout bounds the delay that addAmbiguousDates adds to a change.
const comparisonTimeout = 5 * time.Second

// openRangeEnd is the LastUnixSeconds of a range that applies until the next change of traffic, which does not inherit it.
const openRangeEnd = math.MaxInt64

// addAmbiguousDates returns a copy of traffic, which is about to replace record.Traffic, with AmbiguousDates set.
// An unreadable artifact must not prevent its own replacement, so it makes every past date ambiguous.
// newSpec is the spec of the revision that this change creates, or nil.
func (d *Deployer) addAmbiguousDates(ctx context.Context, record *clusterv1.ServiceRecord, traffic []*clusterv1.TrafficTarget, newSpec *controllerv1.RevisionSpec) (result []*clusterv1.TrafficTarget) {
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	for _, target := range traffic {
		sources := slices.Concat(record.Traffic, traffic)
		ranges, err := d.compareArtifacts(ctx, record, sources, target.Revision)
		if err != nil {
			slog.Warn("artifact comparison failed; hosts will remove If-Modified-Since with a date before this change", "service", record.Key, "error", err)
		}
		// The files of a deleted service and of a pruned revision can no longer be compared. The
		// target of a rollback needs no such comparison, because it inherits the dates below.
		replacesTombstone := len(record.Traffic) == 0 && record.StoreRevision != 0
		mayPrecedePrunedFiles := len(ranges) > 0 && target.Revision > FindPrimaryRevision(record.Traffic) && mayHavePrunedRevisions(record)
		now := time.Now().Unix()
		if err != nil || replacesTombstone || mayPrecedePrunedFiles || d.mayChangeCommand(ctx, record, sources, newSpec) {
			ranges = append(ranges, &clusterv1.DateRange{LastUnixSeconds: now})
		}
		// A file that another revision wrote at run time is in no artifact, and can be newer than target.
		firstDate := time.UnixMilli(FindRevision(record, target.Revision).GetCreateTimeUnixMillis()).Unix() + 1
		isOther := func(source *clusterv1.TrafficTarget) bool { return source.Revision != target.Revision }
		isCreatedNow := newSpec != nil && target.Revision == record.LastRevision
		if firstDate <= now && !isCreatedNow && slices.ContainsFunc(sources, isOther) {
			ranges = append(ranges, &clusterv1.DateRange{FirstUnixSeconds: firstDate, LastUnixSeconds: now})
		}
		// Clients can keep a copy for longer than record retains its revision.
		predecessor := target.Revision
		if GetTrafficPercent(record.Traffic, predecessor) == 0 {
			predecessor = FindPrimaryRevision(record.Traffic)
		}
		for _, previous := range record.Traffic {
			if previous.Revision == predecessor {
				ranges = append(ranges, previous.AmbiguousDates...)
			}
		}
		ranges = dateset.MergeRanges(slices.DeleteFunc(ranges, func(dates *clusterv1.DateRange) bool { return dates.LastUnixSeconds == openRangeEnd }))
		if slices.ContainsFunc(traffic, isOther) { // The other revision can write files for as long as the split lasts.
			ranges = append(ranges, &clusterv1.DateRange{FirstUnixSeconds: now + 1, LastUnixSeconds: openRangeEnd})
		}
		result = append(result, &clusterv1.TrafficTarget{Revision: target.Revision, Percent: target.Percent, AmbiguousDates: ranges})
	}
	return result
}

// mayHavePrunedRevisions reports whether record is at its retention limit and lacks a revision number.
func mayHavePrunedRevisions(record *clusterv1.ServiceRecord) bool {
	count := uint64(len(record.Revisions))
	return count >= retainedRevisionCount && record.LastRevision-max(record.FirstRevision, 1) >= count
}

// mayChangeCommand reports whether the commands of sources differ or are unreadable. Another command can map a URL to any other file.
func (d *Deployer) mayChangeCommand(ctx context.Context, record *clusterv1.ServiceRecord, sources []*clusterv1.TrafficTarget, newSpec *controllerv1.RevisionSpec) bool {
	var previousCommand []string
	for index, source := range sources {
		spec := newSpec
		if spec == nil || source.Revision != record.LastRevision {
			var err error
			if spec, err = d.readStoredSpec(ctx, record.Key, source.Revision); err != nil {
				return true
			}
		}
		if index > 0 && !slices.Equal(spec.Command, previousCommand) {
			return true
		}
		previousCommand = spec.Command
	}
	return false
}

// compareArtifacts returns the dates of the files of sources that are ambiguous in revision. If there
// are any, modification times do not increase, and it also examines the other retained revisions.
// So it does if revision adds a file that is old enough for a predecessor of a source to have had a newer one.
func (d *Deployer) compareArtifacts(ctx context.Context, record *clusterv1.ServiceRecord, sources []*clusterv1.TrafficTarget, revision uint64) (ranges []*clusterv1.DateRange, err error) {
	projectID, servingDigest := naming.ResolveProjectID(record.Key, record.ProjectId), FindRevision(record, revision).GetArtifactDigest()
	var candidates []*clusterv1.RevisionRecord
	for _, source := range sources {
		candidates = append(candidates, FindRevision(record, source.Revision))
	}
	isCompared := map[string]bool{servingDigest: true}
	var addsOldFile bool
	for index, candidate := range slices.Concat(candidates, record.Revisions) {
		digest := candidate.GetArtifactDigest()
		if isCompared[digest] || index >= len(sources) && len(ranges) == 0 && !addsOldFile {
			continue
		}
		isCompared[digest] = true
		dates, oldestAddedDate, err := d.config.Repository.CompareDates(ctx, projectID, digest, servingDigest)
		if err != nil {
			return ranges, err
		}
		addsOldFile = addsOldFile || oldestAddedDate <= time.UnixMilli(candidate.GetCreateTimeUnixMillis()).Unix()
		for _, date := range dates {
			ranges = append(ranges, &clusterv1.DateRange{FirstUnixSeconds: date, LastUnixSeconds: date})
		}
	}
	return ranges, nil
}
