package store

import (
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// EncodedTable is a DiskTable that is mirrored in its stored encoding. It suits the
// tables with a record for each service: every read decodes, but the garbage collector
// marks two objects for a record, where a decoded service with ten revisions has 37.
type EncodedTable[T Record] struct {
	*DiskTable[T]
	*tableMirror[EncodedRecord[T]]
}

// EncodedRecord is one immutable version of a record. The zero value stands for no record.
type EncodedRecord[T Record] struct {
	table         *DiskTable[T]
	value         []byte
	storeRevision int64
}

func newEncodedTable[T Record](s *Store, name string, defaultedFields ...protoreflect.Name) *EncodedTable[T] {
	disk := newDiskTable[T](s, name, defaultedFields...)
	return &EncodedTable[T]{disk, newTableMirror(s, name, func(pair *mvccpb.KeyValue) (EncodedRecord[T], error) {
		_, err := disk.decodeRecord(pair)
		return EncodedRecord[T]{table: disk, value: pair.Value, storeRevision: pair.ModRevision}, err
	})}
}

// Get returns a copy that the caller owns, or nil if there is no record.
func (t *EncodedTable[T]) Get(key string) T {
	return t.GetEncoded(key).Decode()
}

// GetEncoded lets a caller that holds a lock decode the record later.
func (t *EncodedTable[T]) GetEncoded(key string) EncodedRecord[T] {
	return t.tableMirror.Get(key)
}

// GetStoreRevision returns the store revision of the record's write, or zero if there is no record.
func (r EncodedRecord[T]) GetStoreRevision() int64 {
	return r.storeRevision
}

// Decode returns a copy that the caller owns, or nil if there is no record.
func (r EncodedRecord[T]) Decode() (record T) {
	if r.table != nil {
		// The mirror holds only values that it has decoded without an error.
		record, _ = r.table.decodeVerifiedRecord(&mvccpb.KeyValue{Value: r.value, ModRevision: r.storeRevision})
	}
	return record
}
