package deploy

import (
	"bytes"
	"context"
	"slices"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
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

// putCurrentSecrets merges the secrets of specs, which have traffic, into the service's current ones.
func (d *Deployer) putCurrentSecrets(ctx context.Context, a *attempt, specs ...*controllerv1.RevisionSpec) error {
	current, err := d.readCurrentSecrets(ctx, a.record.Key)
	for _, spec := range specs {
		mergeSecrets(current, spec)
	}
	if err == nil && len(current.SecretVersions) > 0 {
		d.config.Store.Specs.Put(a.txn, formatSecretsKey(a.record.Key), current)
	}
	return err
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
