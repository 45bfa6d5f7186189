package deploy

import (
	"context"
	"slices"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/cluster/seal"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/util/redact"
)

// ReadSecretMatcher returns a matcher of the secrets of all retained revisions of a service.
func (d *Deployer) ReadSecretMatcher(ctx context.Context, record *clusterv1.ServiceRecord) (*redact.Matcher, error) {
	project, _ := naming.SplitKey(record.GetKey())
	var values []string
	for _, revision := range record.GetRevisions() {
		spec, err := d.config.Store.Specs.Read(ctx, store.FormatSpecKey(record.Key, revision.Revision))
		if err != nil {
			return nil, err
		}
		for name, sealed := range spec.GetSealedSecrets() {
			// A value that cannot be decrypted has reached no instance either.
			if value, err := d.config.DataKey.Open(sealed, seal.FormatSecretContext(project, name)); err == nil {
				values = append(values, string(value))
			}
		}
	}
	slices.Sort(values)
	return redact.GetMatcher(slices.Compact(values)), nil
}
