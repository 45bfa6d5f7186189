package store

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

const (
	// etcd counts all remaining keys for each page, so small pages make a scan quadratic.
	scanPageSize = 250_000
	reloadDelay  = 100 * time.Millisecond
)

// mirroredTable is a tableMirror of any record type.
type mirroredTable interface {
	// prepareReload reads all records at revision.
	prepareReload(ctx context.Context, revision int64) (change, error)
	// prepareChange decodes pair, which is nil for a deletion.
	prepareChange(key string, pair *mvccpb.KeyValue) (change, error)
}

// change is applied in two phases, so that readers see whole transactions and
// observers can read the mirror.
type change struct {
	writeLocked func()
	notify      func()
}

func (s *Store) applyChanges(changes []change, revision int64) {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	s.mutex.Lock()
	for _, change := range changes {
		change.writeLocked()
	}
	s.mutex.Unlock()
	for _, change := range changes {
		change.notify()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.revision = revision
	close(s.advanced)
	s.advanced = make(chan struct{})
}

// loadMirror makes the mirror equal to the local member's current state.
func (s *Store) loadMirror(ctx context.Context) error {
	response, err := s.client.Get(ctx, s.Cluster.prefix, clientv3.WithSerializable())
	if err != nil {
		return err
	}
	changes := make([]change, len(s.mirrored))
	group, ctx := errgroup.WithContext(ctx)
	for index, table := range slices.Collect(maps.Values(s.mirrored)) {
		group.Go(func() (err error) {
			changes[index], err = table.prepareReload(ctx, response.Header.Revision)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	s.applyChanges(changes, response.Header.Revision)
	return nil
}

// runMirror reloads when the watch fails, which happens when this member catches
// up from a snapshot whose history is compacted.
func (s *Store) runMirror(ctx context.Context) {
	for {
		watchError := s.watchChanges(ctx)
		select {
		case <-ctx.Done():
			return
		case <-time.After(reloadDelay):
		}
		if err := s.loadMirror(ctx); err != nil {
			slog.Error("cannot reload the store mirror", "error", errors.Join(watchError, err))
		}
	}
}

// watchChanges watches every key, so that the mirror sees every revision.
func (s *Store) watchChanges(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for response := range s.client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(s.GetRevision()+1)) {
		if err := response.Err(); err != nil {
			return err
		}
		var changes []change
		for _, event := range response.Events {
			name, key, _ := strings.Cut(string(event.Kv.Key), "/")
			table, pair := s.mirrored[name], event.Kv
			if table == nil {
				continue
			}
			if event.Type == clientv3.EventTypeDelete {
				pair = nil
			}
			change, err := table.prepareChange(key, pair)
			if err != nil {
				return err
			}
			changes = append(changes, change)
		}
		if count := len(response.Events); count > 0 {
			s.applyChanges(changes, response.Events[count-1].Kv.ModRevision)
		}
	}
	return ctx.Err()
}

func (s *Store) scanPrefix(ctx context.Context, prefix string, revision int64, visit func(*mvccpb.KeyValue) error) error {
	for start := prefix; ; {
		response, err := s.client.Get(ctx, start, clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)),
			clientv3.WithRev(revision), clientv3.WithLimit(scanPageSize), clientv3.WithSerializable())
		if err != nil {
			return convertError(err)
		}
		for _, pair := range response.Kvs {
			if err := visit(pair); err != nil {
				return err
			}
		}
		if !response.More {
			return nil
		}
		start = string(response.Kvs[len(response.Kvs)-1].Key) + "\x00"
	}
}
