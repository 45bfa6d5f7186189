package deploy

import (
	"context"
	"log/slog"
	"slices"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/model/dateset"
	"cirrus.example/cirrus/internal/model/naming"
)

// comparisonTimeout bounds the delay that addAmbiguousDates adds to a change.
const comparisonTimeout = 5 * time.Second

// addAmbiguousDates returns a copy of traffic, which is about to replace record.Traffic, with AmbiguousDates set.
// An unreadable artifact must not prevent its own replacement, so it makes every past date ambiguous.
func (d *Deployer) addAmbiguousDates(ctx context.Context, record *clusterv1.ServiceRecord, traffic []*clusterv1.TrafficTarget) (result []*clusterv1.TrafficTarget) {
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	for _, target := range traffic {
		ranges, err := d.compareArtifacts(ctx, record, slices.Concat(record.Traffic, traffic), target.Revision)
		if err != nil {
			slog.Warn("artifact comparison failed; hosts will remove If-Modified-Since with a date before this change", "service", record.Key, "error", err)
			ranges = append(ranges, &clusterv1.DateRange{LastUnixSeconds: time.Now().Unix()})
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
		result = append(result, &clusterv1.TrafficTarget{Revision: target.Revision, Percent: target.Percent, AmbiguousDates: dateset.MergeRanges(ranges)})
	}
	return result
}

// compareArtifacts returns the dates of the files of sources that are ambiguous in revision. If there
// are any, modification times do not increase, and it also examines the other retained revisions.
func (d *Deployer) compareArtifacts(ctx context.Context, record *clusterv1.ServiceRecord, sources []*clusterv1.TrafficTarget, revision uint64) (ranges []*clusterv1.DateRange, err error) {
	projectID, servingDigest := naming.ResolveProjectID(record.Key, record.ProjectId), FindRevision(record, revision).GetArtifactDigest()
	var candidates []*clusterv1.RevisionRecord
	for _, source := range sources {
		candidates = append(candidates, FindRevision(record, source.Revision))
	}
	isCompared := map[string]bool{servingDigest: true}
	for index, candidate := range slices.Concat(candidates, record.Revisions) {
		digest := candidate.GetArtifactDigest()
		if isCompared[digest] || index >= len(sources) && len(ranges) == 0 {
			continue
		}
		isCompared[digest] = true
		dates, err := d.config.Repository.ListAmbiguousDates(ctx, projectID, digest, servingDigest)
		if err != nil {
			return ranges, err
		}
		for _, date := range dates {
			ranges = append(ranges, &clusterv1.DateRange{FirstUnixSeconds: date, LastUnixSeconds: date})
		}
	}
	return ranges, nil
}
