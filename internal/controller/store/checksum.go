package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"connectrpc.com/connect"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

// A stored value is valueMarker, valueVersion, the CRC-32C of the key and the record, and the
// record. A value without the marker is a bare record, as the first release wrote it.
const (
	// valueMarker is the protobuf tag of field 0 with wire type 7. Both are invalid, so no bare
	// record starts with it, and with any one bit flipped it still does not parse as one.
	valueMarker     = 0x07
	valueVersion    = 2
	valueHeaderSize = 6
)

// migrationParallelism leaves most of maxConcurrentCommits to other writers.
const migrationParallelism = 16

// ErrCorrupt means that this controller's database differs from what was written to it.
var ErrCorrupt = errors.New("the controller's database is corrupt")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func formatValueHeader(key, record []byte) [valueHeaderSize]byte {
	header := [valueHeaderSize]byte{valueMarker, valueVersion}
	binary.BigEndian.PutUint32(header[2:], crc32.Update(crc32.Checksum(key, castagnoliTable), castagnoliTable, record))
	return header
}

func encodeValue(key string, record []byte) string {
	header := formatValueHeader([]byte(key), record)
	return string(header[:]) + string(record)
}

func hasChecksum(value []byte) bool {
	return len(value) > 0 && value[0] == valueMarker
}

// removeValueHeader returns the record in a value that VerifyValue has accepted.
func removeValueHeader(value []byte) []byte {
	if hasChecksum(value) {
		return value[valueHeaderSize:]
	}
	return value
}

// VerifyValue returns an error that wraps ErrCorrupt if pair has a checksum that does not match.
func VerifyValue(pair *mvccpb.KeyValue) error {
	value := pair.Value
	if hasChecksum(value) && (len(value) < valueHeaderSize || [valueHeaderSize]byte(value) != formatValueHeader(pair.Key, value[valueHeaderSize:])) {
		return fmt.Errorf("%w: record %.200q does not match its checksum", ErrCorrupt, pair.Key)
	}
	return nil
}

// verifyValue reports a mismatch to WaitForCorruption, and returns an error that makes clients try another controller.
func (s *Store) verifyValue(pair *mvccpb.KeyValue) error {
	err := VerifyValue(pair)
	if err == nil {
		return nil
	}
	select {
	case s.corruptions <- err:
	default:
	}
	return connect.NewError(connect.CodeUnavailable, err)
}

// WaitForCorruption returns nil when ctx ends, or the error of a read that found a corrupt record.
func (s *Store) WaitForCorruption(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case err := <-s.corruptions:
		return err
	}
}

// AddMissingChecksums rewrites the bare records of Operations, which are read from the disk at each use.
// PackSpecs does so for Specs. The other tables are read once, just after the whole database has been verified.
func (s *Store) AddMissingChecksums(ctx context.Context) error {
	var writers errgroup.Group
	writers.SetLimit(migrationParallelism)
	err := s.scanPrefix(ctx, s.Operations.prefix, s.GetRevision(), func(pair *mvccpb.KeyValue) error {
		if !hasChecksum(pair.Value) {
			writers.Go(func() error { return s.rewriteValue(ctx, pair) })
		}
		return ctx.Err()
	})
	return errors.Join(err, writers.Wait())
}

func (s *Store) rewriteValue(ctx context.Context, pair *mvccpb.KeyValue) error {
	txn := s.Begin()
	txn.conditions = append(txn.conditions, clientv3.Compare(clientv3.ModRevision(string(pair.Key)), "=", pair.ModRevision))
	txn.Import(string(pair.Key), pair.Value)
	if _, err := txn.Commit(ctx); !errors.Is(err, ErrConflict) {
		return err
	}
	return nil
}
