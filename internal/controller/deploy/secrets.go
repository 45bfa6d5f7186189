package deploy

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/cluster/seal"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/naming"
)

// A service's current secrets are a last-writer-wins map. The version of a name is the
// revision that last set or removed it, and a revision's secrets are merged into the map when
// it gains traffic. Every deploy starts from the map, so a rollback cannot undo a rotation
// for later revisions, and a preview's secrets reach no other revision before it has traffic.

// formatSecretsKey returns the key of the current secrets in the table Specs.
func formatSecretsKey(serviceKey string) string { return store.FormatSpecKey(serviceKey, 0) }

// initializeSpec allocates the fields that mergeSecrets writes, and gives
// a version to the secrets of the first release, which have none.
func initializeSpec(spec *controllerv1.RevisionSpec, revision uint64) *controllerv1.RevisionSpec {
	if spec.SealedSecrets == nil {
		spec.SealedSecrets = map[string][]byte{}
	}
	if spec.SecretVersions == nil {
		spec.SecretVersions = map[string]uint64{}
	}
	if spec.ConfigFile == nil {
		spec.ConfigFile = &cirrusv1.ConfigFileKeys{}
	}
	for name := range spec.SealedSecrets {
		if spec.SecretVersions[name] == 0 {
			spec.SecretVersions[name] = revision
		}
	}
	return spec
}

// mergeSecrets applies to target each change of a secret for which source has the higher version.
func mergeSecrets(target, source *controllerv1.RevisionSpec) {
	for name, version := range source.SecretVersions {
		if version <= target.SecretVersions[name] {
			continue
		}
		target.SecretVersions[name] = version
		delete(target.SealedSecrets, name)
		if sealed := source.SealedSecrets[name]; sealed != nil {
			delete(target.Env, name)
			target.SealedSecrets[name] = sealed
			target.ConfigFile.Variables = setMembership(target.ConfigFile.Variables, name, slices.Contains(source.ConfigFile.Variables, name))
		}
	}
}

func (d *Deployer) readCurrentSecrets(ctx context.Context, serviceKey string) (*controllerv1.RevisionSpec, error) {
	current, err := d.config.Store.Specs.Read(ctx, formatSecretsKey(serviceKey))
	if current == nil {
		current = &controllerv1.RevisionSpec{}
	}
	return initializeSpec(current, 0), err
}

// putCurrentSecrets merges the secrets of the revisions in traffic, which a.record does not have
// yet, into the service's current ones. newSpec is that of the revision that a creates, or nil.
func (d *Deployer) putCurrentSecrets(ctx context.Context, a *attempt, traffic []*clusterv1.TrafficTarget, newSpec *controllerv1.RevisionSpec) error {
	current, err := d.readCurrentSecrets(ctx, a.record.Key)
	if err != nil {
		return err
	}
	wasEmpty := len(current.SecretVersions) == 0
	specs, err := d.readRetainedSpecs(ctx, a.record, newSpec)
	if err != nil {
		return err
	}
	addPossibleRemovals(current, specs, a.record, traffic)
	provenRemovals := findProvenRemovals(specs, a.record)
	for name, version := range provenRemovals[FindPrimaryRevision(a.record.Traffic)] {
		current.SecretVersions[name] = cmp.Or(current.SecretVersions[name], version)
	}
	if !a.isRollback { // In the first release, an earlier rollback may have undone the removal.
		for _, target := range traffic {
			mergeSecrets(current, &controllerv1.RevisionSpec{SecretVersions: provenRemovals[target.Revision]})
		}
	}
	// The previous traffic counts too, because the first release stored no current secrets.
	for _, target := range slices.Concat(a.record.Traffic, traffic) {
		mergeSecrets(current, initializeSpec(specs[target.Revision], target.Revision))
	}
	pruneSecretVersions(current, slices.Collect(maps.Values(specs))...)
	if !wasEmpty || len(current.SecretVersions) > 0 || len(current.PossiblyRemovedVersions) > 0 {
		d.config.Store.Specs.Put(a.txn, formatSecretsKey(a.record.Key), current)
	}
	return nil
}

// readRetainedSpecs returns the stored specs with the versions of their secrets, by revision. A non-nil newSpec is that of record.LastRevision.
func (d *Deployer) readRetainedSpecs(ctx context.Context, record *clusterv1.ServiceRecord, newSpec *controllerv1.RevisionSpec) (_ map[uint64]*controllerv1.RevisionSpec, err error) {
	specs := map[uint64]*controllerv1.RevisionSpec{}
	for _, retained := range record.Revisions {
		if newSpec != nil && retained.Revision == record.LastRevision {
			specs[retained.Revision] = newSpec
			continue
		}
		specs[retained.Revision], err = d.readStoredSpec(ctx, record.Key, retained.Revision)
		if err != nil {
			return nil, err
		}
	}
	assignFirstReleaseVersions(specs)
	return specs, nil
}

// assignFirstReleaseVersions gives each secret of the first release the lowest revision with its
// ciphertext as its version. That release copied an inherited secret, and encrypted any other anew.
func assignFirstReleaseVersions(specs map[uint64]*controllerv1.RevisionSpec) {
	versions := map[[2]string]uint64{}
	for _, revision := range slices.Sorted(maps.Keys(specs)) {
		spec := specs[revision]
		if spec.ConfigFile != nil {
			continue
		}
		storedVersions := spec.SecretVersions // from pruneSpecs
		spec.SecretVersions = map[string]uint64{}
		for name, sealed := range spec.SealedSecrets {
			key := [2]string{name, string(sealed)}
			versions[key] = cmp.Or(versions[key], storedVersions[name], revision)
			spec.SecretVersions[name] = versions[key]
		}
	}
}

// pruneSpecs prunes the revisions of a.record, whose last one has newSpec. The version of a
// secret of the first release is stored in the next spec with its ciphertext, since it would otherwise rise.
func (d *Deployer) pruneSpecs(ctx context.Context, a *attempt, newSpec *controllerv1.RevisionSpec) error {
	if len(pruneRevisions(proto.CloneOf(a.record))) == 0 {
		return nil
	}
	specs, err := d.readRetainedSpecs(ctx, a.record, newSpec)
	if err != nil {
		return err
	}
	successors := map[uint64]bool{}
	for _, pruned := range pruneRevisions(a.record) {
		d.config.Store.Specs.Delete(a.txn, store.FormatSpecKey(a.record.Key, pruned))
		for name, sealed := range specs[pruned].SealedSecrets {
			index := slices.IndexFunc(a.record.Revisions, func(retained *clusterv1.RevisionRecord) bool {
				return hasFirstReleaseSecret(specs[retained.Revision], name, sealed)
			})
			if index >= 0 {
				successors[a.record.Revisions[index].Revision] = true
			}
		}
	}
	for revision := range successors {
		d.config.Store.Specs.Put(a.txn, store.FormatSpecKey(a.record.Key, revision), specs[revision])
	}
	return nil
}

func hasFirstReleaseSecret(spec *controllerv1.RevisionSpec, name string, sealed []byte) bool {
	return spec.ConfigFile == nil && bytes.Equal(spec.SealedSecrets[name], sealed)
}

// readBaseSpec returns the spec of the primary revision, from which a deploy starts.
func (d *Deployer) readBaseSpec(ctx context.Context, record *clusterv1.ServiceRecord) (*controllerv1.RevisionSpec, error) {
	primary := FindPrimaryRevision(record.Traffic)
	base, err := d.ReadSpec(ctx, record, primary)
	if err != nil || len(base.SealedSecrets) == 0 {
		return base, err
	}
	specs, err := d.readRetainedSpecs(ctx, record, nil)
	maps.Copy(base.SecretVersions, specs[primary].GetSecretVersions())
	return base, err
}

// pruneSecretVersions deletes the versions of the secrets that target has removed, unless a spec in retained has that secret.
func pruneSecretVersions(target *controllerv1.RevisionSpec, retained ...*controllerv1.RevisionSpec) {
	maps.DeleteFunc(target.SecretVersions, func(name string, _ uint64) bool {
		hasSecret := func(spec *controllerv1.RevisionSpec) bool { return spec.SealedSecrets[name] != nil }
		return !hasSecret(target) && !slices.ContainsFunc(retained, hasSecret)
	})
}

// ListOutdatedSecrets returns the sorted names whose value in a revision is not the service's current one.
func (d *Deployer) ListOutdatedSecrets(ctx context.Context, serviceKey string, revision uint64) (names []string, err error) {
	spec, err := d.config.Store.Specs.Read(ctx, store.FormatSpecKey(serviceKey, revision))
	if spec == nil {
		return nil, err
	}
	current, err := d.readCurrentSecrets(ctx, serviceKey)
	project, _ := naming.SplitKey(serviceKey)
	for name := range current.SecretVersions {
		// Open fails for a secret that is not set.
		value, valueError := d.config.DataKey.Open(spec.GetSealedSecrets()[name], seal.FormatSecretContext(project, name))
		currentValue, currentError := d.config.DataKey.Open(current.SealedSecrets[name], seal.FormatSecretContext(project, name))
		if !bytes.Equal(value, currentValue) || (valueError == nil) != (currentError == nil) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, err
}
