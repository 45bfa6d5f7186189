package store

import (
	"context"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Table is a DiskTable that is mirrored in memory. Its records are shared: clone one before changing it.
type Table[T Record] struct {
	*DiskTable[T]
	*tableMirror[T]
}

func newTable[T Record](s *Store, name string, defaultedFields ...protoreflect.Name) *Table[T] {
	disk := newDiskTable[T](s, name, defaultedFields...)
	return &Table[T]{disk, newTableMirror(s, name, disk.decodeRecord)}
}

// mirroredRecord is a Record or an EncodedRecord. Its zero value stands for no record.
type mirroredRecord interface{ GetStoreRevision() int64 }

// tableMirror holds the records of one table, and notifies observers of their changes.
type tableMirror[T mirroredRecord] struct {
	store       *Store
	keyPrefix   string
	parseRecord func(*mvccpb.KeyValue) (T, error)
	// records is guarded by Store.mutex, and observers by Store.applyMutex.
	records   map[string]T
	observers []func(key string, previous, current T)
}

func newTableMirror[T mirroredRecord](s *Store, name string, parseRecord func(*mvccpb.KeyValue) (T, error)) *tableMirror[T] {
	mirror := &tableMirror[T]{store: s, keyPrefix: name + "/", parseRecord: parseRecord}
	s.mirrored[name] = mirror
	return mirror
}

// Get returns the zero value if there is no record.
func (t *tableMirror[T]) Get(key string) T {
	t.store.mutex.RLock()
	defer t.store.mutex.RUnlock()
	return t.records[key]
}

// List returns all records in no particular order.
func (t *tableMirror[T]) List() []T {
	t.store.mutex.RLock()
	defer t.store.mutex.RUnlock()
	return slices.AppendSeq(make([]T, 0, len(t.records)), maps.Values(t.records))
}

// ListKeys returns all keys in no particular order.
func (t *tableMirror[T]) ListKeys() []string {
	t.store.mutex.RLock()
	defer t.store.mutex.RUnlock()
	return slices.Collect(maps.Keys(t.records))
}

// Observe calls observer for each existing record, and then for each change in
// store order. previous is zero for a creation and current is zero for a deletion.
// observer must not block, and must not call View or Observe.
func (t *tableMirror[T]) Observe(observer func(key string, previous, current T)) {
	t.store.View(func(int64) {
		t.observers = append(t.observers, observer)
		var zero T
		for key, record := range t.records {
			observer(key, zero, record)
		}
	})
}

func (t *tableMirror[T]) notifyObservers(key string, previous, current T) {
	if previous.GetStoreRevision() == current.GetStoreRevision() {
		return // A reload of the mirror found the record unchanged.
	}
	for _, observer := range t.observers {
		observer(key, previous, current)
	}
}

func (t *tableMirror[T]) prepareChange(key string, pair *mvccpb.KeyValue) (change, error) {
	var previous, current T
	if pair != nil {
		var err error
		if current, err = t.parseRecord(pair); err != nil {
			return change{}, err
		}
	}
	return change{
		writeLocked: func() {
			previous = t.records[key]
			if pair == nil {
				delete(t.records, key)
			} else {
				t.records[key] = current
			}
		},
		notify: func() { t.notifyObservers(key, previous, current) },
	}, nil
}

func (t *tableMirror[T]) prepareReload(ctx context.Context, revision int64) (change, error) {
	var previous map[string]T
	current := map[string]T{}
	err := t.store.scanPrefix(ctx, t.keyPrefix, revision, func(pair *mvccpb.KeyValue) (err error) {
		current[string(pair.Key[len(t.keyPrefix):])], err = t.parseRecord(pair)
		return err
	})
	return change{
		writeLocked: func() { previous, t.records = t.records, current },
		notify: func() {
			for key, record := range current {
				t.notifyObservers(key, previous[key], record)
			}
			for key, record := range previous {
				if zero, found := current[key]; !found {
					t.notifyObservers(key, record, zero)
				}
			}
		},
	}, err
}
