package deploy

import (
	"context"
	"maps"
	"slices"
	"strings"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/rpcerror"
)

// The first release recorded neither the removal of a secret nor a revision's base. Only its specs have no config_file.
// One that lacks a secret has removed it, or descends from a revision that predates it.
// A removal applies if every history implies it. Otherwise a deploy that would inherit the secret asks its user.

// findProvenRemovals returns, by revision of the first release and by name, a lower bound of the version of
// each removal that the revision made or inherited, whichever earlier revision was its base.
func findProvenRemovals(specs map[uint64]*controllerv1.RevisionSpec, record *clusterv1.ServiceRecord) map[uint64]map[string]uint64 {
	removals := map[uint64]map[string]uint64{}
	revisions := slices.Sorted(maps.Keys(specs))
	for index, revision := range revisions {
		// Only a deploy prunes revisions, and it retains its own base.
		isBaseRetained := revision == uint64(index+1) || revision == record.LastRevision
		if !isBaseRetained || specs[revision].ConfigFile != nil {
			continue
		}
		removals[revision] = map[string]uint64{}
		for name := range specs[revisions[0]].SealedSecrets {
			if specs[revision].SealedSecrets[name] != nil {
				continue
			}
			version := revision
			for _, base := range revisions[:index] {
				if specs[base].SealedSecrets[name] == nil {
					version = min(version, removals[base][name])
				}
			}
			if version > 0 {
				removals[revision][name] = version
			}
		}
	}
	return removals
}

// addPossibleRemovals extends current.PossiblyRemovedVersions with the secrets that
// a revision of the first release lacks, if that revision has served or is in newTraffic.
func addPossibleRemovals(
	current *controllerv1.RevisionSpec, specs map[uint64]*controllerv1.RevisionSpec, record *clusterv1.ServiceRecord,
	newTraffic []*clusterv1.TrafficTarget,
) {
	revisions := slices.DeleteFunc(slices.Sorted(maps.Keys(specs)), func(revision uint64) bool { return specs[revision].ConfigFile != nil })
	for index, revision := range revisions {
		hasTraffic := GetTrafficPercent(record.Traffic, revision) > 0 || GetTrafficPercent(newTraffic, revision) > 0
		if !hasTraffic && !slices.Contains(record.RollbackStack, revision) {
			continue
		}
		maxVersion := revision
		if hasTraffic && revision != uint64(index+1) { // A later revision may have inherited its value from a pruned one.
			maxVersion = revisions[len(revisions)-1]
		}
		for _, other := range revisions {
			for name := range specs[other].SealedSecrets {
				if specs[revision].SealedSecrets[name] == nil && specs[other].SecretVersions[name] <= maxVersion {
					if current.PossiblyRemovedVersions == nil {
						current.PossiblyRemovedVersions = map[string]uint64{}
					}
					current.PossiblyRemovedVersions[name] = max(current.PossiblyRemovedVersions[name], maxVersion)
				}
			}
		}
	}
}

// checkPossibleRemovals returns an error if spec, which is planned for record, inherits a secret that may have been removed.
// It modifies current, the service's current secrets.
func (d *Deployer) checkPossibleRemovals(ctx context.Context, record *clusterv1.ServiceRecord, current, spec *controllerv1.RevisionSpec) error {
	if len(spec.SealedSecrets) == 0 {
		return nil
	}
	specs, err := d.readRetainedSpecs(ctx, record, nil)
	if err != nil {
		return err
	}
	addPossibleRemovals(current, specs, record, nil)
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(spec.SealedSecrets)), func(name string) bool {
		return spec.SecretVersions[name] > current.PossiblyRemovedVersions[name]
	})
	if len(names) == 0 {
		return nil
	}
	return rpcerror.NewFailedPrecondition("revisions from an earlier release of Cirrus disagree about whether these secrets were removed: %s; "+
		"set each with --secret NAME, or remove it with --unset-env NAME", strings.Join(names, ", "))
}
