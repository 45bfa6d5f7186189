package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/net/idna"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
)

const maxShardCount = 1 << 20

// CreateCluster writes the cluster record with a new ID, unless the store has one.
func (s *Store) CreateCluster(ctx context.Context, domain string, shardCount uint32) error {
	if err := ValidateCluster(domain, shardCount); err != nil {
		return err
	}
	txn := s.Begin()
	s.Cluster.Expect(txn, SingletonKey, 0)
	s.Cluster.Put(txn, SingletonKey, &clusterv1.ClusterRecord{ClusterId: rand.Text(), Domain: domain, ShardCount: shardCount, FormatVersion: InitialFormatVersion})
	if _, err := txn.Commit(ctx); !errors.Is(err, ErrConflict) {
		return err
	}
	return nil
}

// ReplaceClusterID makes every node restart, because the store may lack revisions that nodes have seen.
func (s *Store) ReplaceClusterID(ctx context.Context) error {
	record := proto.CloneOf(s.Cluster.Get(SingletonKey))
	if record == nil {
		return errors.New("the store has no cluster record")
	}
	record.ClusterId, record.RollbackEvidence = rand.Text(), ""
	record.RestoreTimeUnixMillis = time.Now().UnixMilli()
	txn := s.Begin()
	s.Cluster.Put(txn, SingletonKey, record)
	_, err := txn.Commit(ctx)
	return err
}

// RaiseFormatVersion makes txn store formatVersion, unless the cluster has that or a higher one.
func (s *Store) RaiseFormatVersion(txn *Transaction, formatVersion uint32) {
	if record := proto.CloneOf(s.Cluster.Get(SingletonKey)); record.FormatVersion < formatVersion {
		record.FormatVersion = formatVersion
		s.Cluster.Expect(txn, SingletonKey, record.StoreRevision)
		s.Cluster.Put(txn, SingletonKey, record)
	}
}

// ValidateCluster checks the parameters of a new cluster.
func ValidateCluster(domain string, shardCount uint32) error {
	if ascii, err := idna.Registration.ToASCII(domain); err != nil || ascii != domain || strings.HasSuffix(domain, ".") {
		return fmt.Errorf("--domain %q is not a lowercase host name such as apps.example.com", domain)
	}
	if shardCount < 1 || shardCount > maxShardCount {
		return fmt.Errorf("--shards %d is outside the range 1 to %d", shardCount, maxShardCount)
	}
	return nil
}

// ExportFunc receives a record in the form that Transaction.Import takes.
type ExportFunc = func(key string, value []byte) error

// Export visits the users' records at revision. It omits what describes this
// cluster's nodes and disks, since a restored cluster has others.
func (s *Store) Export(ctx context.Context, revision int64, visit ExportFunc) error {
	for _, export := range []func(context.Context, int64, ExportFunc) error{
		s.Services.export, s.Specs.blocks.export, s.Specs.unpacked.export, s.Operations.export, s.Domains.export,
		s.Projects.export, s.Tokens.export, s.Usage.export, s.AcmeValues.export, s.Bases.export,
	} {
		if err := export(ctx, revision, visit); err != nil {
			return err
		}
	}
	return nil
}

// export clears the fields that hold store revisions, which mean nothing in another store.
func (t *DiskTable[T]) export(ctx context.Context, revision int64, visit ExportFunc) error {
	return t.store.scanPrefix(ctx, t.prefix, revision, func(pair *mvccpb.KeyValue) error {
		record, err := t.decodeRecord(pair)
		if err != nil {
			return err
		}
		for _, field := range t.defaultedFields {
			record.ProtoReflect().Clear(field)
		}
		value, err := proto.Marshal(record)
		if err != nil {
			return err
		}
		return visit(string(pair.Key), value)
	})
}

// Import adds the write of an encoded record, such as an exported one.
func (t *Transaction) Import(key string, value []byte) {
	t.writes = append(t.writes, clientv3.OpPut(key, encodeValue(key, value)))
}
