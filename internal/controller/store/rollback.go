package store

import (
	"context"
	"fmt"
	"log/slog"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
)

// MarkRolledBack stores the proof that the store has lost writes. From then on Sync
// fails on every controller, which stops the API, feeds and renewals, until ReplaceClusterID.
func (s *Store) MarkRolledBack(ctx context.Context, evidence string) error {
	if s.checkRollback() != nil {
		return nil
	}
	record := proto.CloneOf(s.Cluster.Get(SingletonKey))
	record.RollbackEvidence = evidence
	txn := s.Begin()
	s.Cluster.Put(txn, SingletonKey, record)
	if _, err := txn.Commit(ctx); err != nil {
		return err
	}
	slog.Error("the controllers stop serving", "error", s.checkRollback())
	return nil
}

func (s *Store) checkRollback() error {
	evidence := s.Cluster.Get(SingletonKey).GetRollbackEvidence()
	if evidence == "" {
		return nil
	}
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the store was rolled back (%s); put the current disks back, or give up the lost changes with cirrus recover", evidence))
}
