package store

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Record is a pointer to a protobuf message that has the field store_revision.
type Record interface {
	proto.Message
	GetStoreRevision() int64
}

// DiskTable is a set of records under one key prefix, which is read from the local etcd member.
type DiskTable[T Record] struct {
	store  *Store
	prefix string
	// revisionField is set to the store revision of the write when a record is decoded.
	revisionField protoreflect.FieldDescriptor
	// defaultedFields are set likewise, but only if they are zero.
	defaultedFields []protoreflect.FieldDescriptor
}

func newDiskTable[T Record](s *Store, name string, defaultedFields ...protoreflect.Name) *DiskTable[T] {
	var zero T
	fields := zero.ProtoReflect().Descriptor().Fields()
	table := &DiskTable[T]{store: s, prefix: name + "/", revisionField: fields.ByName("store_revision")}
	for _, field := range defaultedFields {
		table.defaultedFields = append(table.defaultedFields, fields.ByName(field))
	}
	return table
}

func (t *DiskTable[T]) decodeRecord(pair *mvccpb.KeyValue) (record T, err error) {
	if err = t.store.verifyValue(pair); err == nil {
		record, err = t.decodeVerifiedRecord(pair)
	}
	return record, err
}

func (t *DiskTable[T]) decodeVerifiedRecord(pair *mvccpb.KeyValue) (T, error) {
	var zero T
	message := zero.ProtoReflect().New()
	if err := proto.Unmarshal(removeValueHeader(pair.Value), message.Interface()); err != nil {
		return zero, fmt.Errorf("decode record %q: %w", pair.Key, err)
	}
	revision := protoreflect.ValueOfInt64(pair.ModRevision)
	message.Set(t.revisionField, revision)
	for _, field := range t.defaultedFields {
		if !message.Has(field) {
			message.Set(field, revision)
		}
	}
	return message.Interface().(T), nil
}

// Read returns a record that is at least as new as the mirror, or nil if there is none.
func (t *DiskTable[T]) Read(ctx context.Context, key string) (T, error) {
	response, err := t.store.client.Get(ctx, t.prefix+key, clientv3.WithSerializable())
	if err != nil || len(response.Kvs) == 0 {
		var zero T
		return zero, convertError(err)
	}
	return t.decodeRecord(response.Kvs[0])
}

// Scan visits, in key order, the records at revision whose keys start with keyPrefix.
func (t *DiskTable[T]) Scan(ctx context.Context, keyPrefix string, revision int64, visit func(key string, record T) error) error {
	return t.store.scanPrefix(ctx, t.prefix+keyPrefix, revision, func(pair *mvccpb.KeyValue) error {
		record, err := t.decodeRecord(pair)
		if err != nil {
			return err
		}
		return visit(string(pair.Key[len(t.prefix):]), record)
	})
}

// Expect makes txn conditional on the record's last write having storeRevision. Zero expects no record.
func (t *DiskTable[T]) Expect(txn *Transaction, key string, storeRevision int64) {
	txn.conditions = append(txn.conditions, clientv3.Compare(clientv3.ModRevision(t.prefix+key), "=", storeRevision))
}

// ExpectNoPutAfter makes txn conditional on no record whose key starts with keyPrefix being newer than storeRevision.
func (t *DiskTable[T]) ExpectNoPutAfter(txn *Transaction, keyPrefix string, storeRevision int64) {
	txn.conditions = append(txn.conditions, clientv3.Compare(clientv3.ModRevision(t.prefix+keyPrefix), "<", storeRevision+1).WithPrefix())
}

// Put adds a write to txn. A transaction may write each key once.
func (t *DiskTable[T]) Put(txn *Transaction, key string, record T) {
	value, err := proto.Marshal(record)
	if err != nil {
		txn.err = fmt.Errorf("encode record %q: %w", t.prefix+key, err)
	}
	txn.Import(t.prefix+key, value)
}

// Delete adds a deletion to txn.
func (t *DiskTable[T]) Delete(txn *Transaction, key string) {
	txn.writes = append(txn.writes, clientv3.OpDelete(t.prefix+key))
}

// DeleteKeys deletes records unconditionally, in as many transactions as it needs.
func (t *DiskTable[T]) DeleteKeys(ctx context.Context, keys []string) error {
	for batch := range slices.Chunk(keys, MaxOperationCount) {
		txn := t.store.Begin()
		for _, key := range batch {
			t.Delete(txn, key)
		}
		if _, err := txn.Commit(ctx); err != nil {
			return err
		}
	}
	return nil
}
