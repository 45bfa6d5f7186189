package store

import "context"

// CommitGuard checks the mirror, and adds to txn the conditions under which its result stays true.
type CommitGuard func(txn *Transaction) error

type commitGuardKey struct{}

// WithCommitGuard returns a context with which Transaction.Commit writes only while guard
// returns nil. It lets the permission of an API call cover every write of that call.
func WithCommitGuard(ctx context.Context, guard CommitGuard) context.Context {
	return context.WithValue(ctx, commitGuardKey{}, guard)
}

func (t *Transaction) applyCommitGuard(ctx context.Context) error {
	if guard, isSet := ctx.Value(commitGuardKey{}).(CommitGuard); isSet {
		return guard(t)
	}
	return nil
}

// CheckCommitGuard returns the error that the guard of ctx has for the latest state of the store.
func (s *Store) CheckCommitGuard(ctx context.Context) error {
	if ctx.Value(commitGuardKey{}) == nil {
		return nil
	}
	if _, err := s.Sync(ctx); err != nil {
		return err
	}
	return s.Begin().applyCommitGuard(ctx)
}
