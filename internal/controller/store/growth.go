package store

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"
	clientv3 "go.etcd.io/etcd/client/v3"

	"cirrus.example/cirrus/internal/model/naming"
)

// LimitGrowth makes a transaction fail with ErrFull if it adds a record of a tenant while
// checkSpace returns an error. Changes and deletions of records continue, as does all that
// operates the cluster. etcd's own quota would refuse every write, deletions included.
func (s *Store) LimitGrowth(checkSpace func() error) {
	s.checkSpace.Store(&checkSpace)
}

func (t *Transaction) checkGrowth(ctx context.Context) error {
	s := t.store
	checkSpace := s.checkSpace.Load()
	if checkSpace == nil || t.isMigration || !t.addsSpec && !slices.ContainsFunc(t.writes, s.isTenantPut) {
		return nil
	}
	cause := (*checkSpace)()
	if cause == nil {
		return nil
	}
	refusal := connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("%w: %w", ErrFull, cause))
	if t.addsSpec {
		return refusal
	}
	for _, write := range t.writes {
		if !s.isTenantPut(write) {
			continue
		}
		response, err := s.client.Get(ctx, string(write.KeyBytes()), clientv3.WithCountOnly(), clientv3.WithSerializable())
		if err != nil {
			return convertError(err)
		}
		if response.Count == 0 {
			return refusal
		}
	}
	return nil
}

// isTenantPut omits the tables that have at most one record for each service, and the default project, which exists without a record.
func (s *Store) isTenantPut(write clientv3.Op) bool {
	if string(write.KeyBytes()) == s.Projects.prefix+naming.DefaultProject {
		return false
	}
	prefixes := []string{s.Services.prefix, s.Artifacts.prefix, s.Domains.prefix, s.Projects.prefix}
	return write.IsPut() && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(string(write.KeyBytes()), prefix) })
}
