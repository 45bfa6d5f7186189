package logs

import (
	"context"
	"slices"

	"cirrus.example/cirrus/internal/model/naming"
)

// Follower receives the new entries of one service. One that falls behind by
// more than maxBufferSize loses entries, and gets an entry that says how many.
type Follower struct {
	store   *Store
	service naming.ServiceIdentity
	changed chan struct{}
	backlog buffer // guarded by store.mutex
}

// WaitForEntries returns at least one new entry, or the error of ctx.
func (f *Follower) WaitForEntries(ctx context.Context) ([]Entry, error) {
	for {
		select {
		case <-f.changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		f.store.mutex.Lock()
		data := f.backlog.take()
		f.store.mutex.Unlock()
		if len(data) > 0 {
			return appendDecoded(nil, data), nil
		}
	}
}

// Close unregisters the follower.
func (f *Follower) Close() {
	f.store.mutex.Lock()
	defer f.store.mutex.Unlock()
	followers := f.store.followers
	followers[f.service] = slices.DeleteFunc(followers[f.service], func(other *Follower) bool { return other == f })
	if len(followers[f.service]) == 0 {
		delete(followers, f.service)
	}
}
