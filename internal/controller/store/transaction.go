package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	maxConflictDelay = 100 * time.Millisecond
	// maxConcurrentCommits keeps a backlog out of the Raft log, where a write
	// is replicated and applied even after its caller has given up.
	maxConcurrentCommits = 256
)

var (
	// ErrConflict means that a condition did not hold and nothing was written.
	ErrConflict = errors.New("a record changed concurrently")
	// ErrUnavailable leaves the outcome of a write unknown.
	ErrUnavailable = errors.New("no majority of the controllers is reachable")
	// ErrFull means that the store has reached its size limit.
	ErrFull = errors.New("the controllers' store is full")
)

// Transaction is a set of conditions and writes that take effect atomically.
type Transaction struct {
	store      *Store
	conditions []clientv3.Cmp
	writes     []clientv3.Op
	// specWrites, by block key, are added to conditions and writes by Commit, which also sets addsSpec.
	specWrites map[string][]specWrite
	addsSpec   bool
	// events are added to writes by Commit.
	events []pendingEvent
	// isMigration exempts the transaction from LimitGrowth.
	isMigration bool
	err         error
}

// Begin returns an empty transaction.
func (s *Store) Begin() *Transaction {
	return &Transaction{store: s, specWrites: map[string][]specWrite{}}
}

// Commit returns the store revision of the writes. After nil and after
// ErrConflict, the mirror has reached the returned revision.
func (t *Transaction) Commit(ctx context.Context) (int64, error) {
	if t.putEvents(ctx); t.err != nil {
		return 0, t.err
	}
	if err := t.applyCommitGuard(ctx); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for blockKey, writes := range t.specWrites {
		if err := t.store.Specs.updateBlock(ctx, t, blockKey, writes); err != nil {
			return 0, err
		}
	}
	if err := t.checkGrowth(ctx); err != nil {
		return 0, err
	}
	if err := t.store.commitSlots.Acquire(ctx, 1); err != nil {
		return 0, convertError(err)
	}
	response, err := t.store.client.Txn(ctx).If(t.conditions...).Then(t.writes...).Commit()
	t.store.commitSlots.Release(1)
	if err != nil {
		return 0, convertError(err)
	}
	revision := response.Header.Revision
	if err := t.store.WaitForRevision(ctx, revision); err != nil || response.Succeeded {
		return revision, err
	}
	return revision, cmp.Or(t.store.Begin().applyCommitGuard(ctx), ErrConflict)
}

// Update commits the transaction that build fills in, and repeats both after a conflict.
func (s *Store) Update(ctx context.Context, build func(*Transaction) error) (revision int64, err error) {
	err = RetryConflicts(ctx, func() (err error) {
		txn := s.Begin()
		if err = build(txn); err == nil {
			revision, err = txn.Commit(ctx)
		}
		return err
	})
	return revision, err
}

// RetryConflicts repeats attempt, with a growing random delay, while it returns ErrConflict.
func RetryConflicts(ctx context.Context, attempt func() error) error {
	for delay := time.Millisecond; ctx.Err() == nil; delay = min(2*delay, maxConflictDelay) {
		if err := attempt(); !errors.Is(err, ErrConflict) {
			return err
		}
		time.Sleep(rand.N(delay))
	}
	return convertError(ctx.Err())
}

// convertError attaches a Connect code, so that RPC handlers can return the result unchanged.
func convertError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, rpctypes.ErrNoSpace):
		return connect.NewError(connect.CodeResourceExhausted, ErrFull)
	default:
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("%w: %w", ErrUnavailable, err))
	}
}
