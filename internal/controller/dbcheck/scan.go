package dbcheck

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"cirrus.example/cirrus/internal/controller/store"
)

// A row of the bucket "key" is one version of a record. Its key is the big-endian store
// revision, '_', the index within the transaction, and 't' if the version is a deletion.
const (
	revisionSize  = 17
	tombstoneMark = "t"
)

// scan accumulates the rows of a database. Its errors are evidence of corruption.
type scan struct {
	expected checksum

	// revision is that of the last version so far, and recordSum is the RecordSum there.
	revision    int64
	recordSum   uint64
	lastVersion *mvccpb.KeyValue
	// recordHashes has the terms of recordSum, by the hash of the record's key.
	recordHashes map[uint64]uint64
	// sumAtExpected is the RecordSum at expected.Revision.
	sumAtExpected uint64
	// lastGap is the last revision that has no version, or that deletes a record which does not
	// exist. Only compaction may cause either.
	lastGap int64

	metadataSum          uint64
	voterIDs, learnerIDs []uint64
	// removedIDs has the hexadecimal IDs of former members.
	removedIDs []string
	// appliedIndex and appliedTerm identify the last log entry that the database includes.
	appliedIndex, appliedTerm uint64
	// Superseded versions up to compactedRevision are gone, and those up to compactingRevision may be.
	compactedRevision, compactingRevision int64
}

func newScan(expected checksum) *scan {
	// The first write to a store has revision 2.
	return &scan{expected: expected, revision: 1, recordHashes: map[uint64]uint64{}}
}

func parseRevision(encoded []byte) (int64, error) {
	if len(encoded) != revisionSize || encoded[8] != '_' || int8(encoded[0]) < 0 || int8(encoded[9]) < 0 {
		return 0, fmt.Errorf("%.40x is not a revision", encoded)
	}
	return int64(binary.BigEndian.Uint64(encoded)), nil
}

func parseInteger(encoded []byte) (uint64, error) {
	if len(encoded) != 8 {
		return 0, fmt.Errorf("%.40x is not a 64-bit integer", encoded)
	}
	return binary.BigEndian.Uint64(encoded), nil
}

// addRow needs the rows of the bucket "key" in order.
func (s *scan) addRow(bucket string, key, value []byte) error {
	switch {
	case bucket == schema.Key.String():
		return s.addVersion(key, value)
	case bucket == schema.Meta.String():
		return s.addProgress(key, value)
	case !slices.ContainsFunc(schema.AllBuckets, func(known backend.Bucket) bool { return known.String() == bucket }):
		return fmt.Errorf("bucket %.40q is unknown", bucket)
	case bucket == schema.Members.String():
		var member membership.Member
		if err := json.Unmarshal(value, &member); err != nil || member.ID.String() != string(key) {
			return fmt.Errorf("member %.40q has the invalid description %.200q", key, value)
		}
		if member.IsLearner {
			s.learnerIDs = append(s.learnerIDs, uint64(member.ID))
		} else {
			s.voterIDs = append(s.voterIDs, uint64(member.ID))
		}
	case bucket == schema.MembersRemoved.String():
		s.removedIDs = append(s.removedIDs, string(key))
	}
	s.metadataSum += hashRow(xxhash.Sum64String(bucket), key, value)
	return nil
}

// addProgress takes a row of the bucket "meta". Most of them change without a log entry of their
// own, so metadataSum cannot cover them.
func (s *scan) addProgress(key, value []byte) (err error) {
	switch string(key) {
	case string(schema.MetaConsistentIndexKeyName):
		s.appliedIndex, err = parseInteger(value)
	case string(schema.MetaTermKeyName):
		s.appliedTerm, err = parseInteger(value)
	case string(schema.FinishedCompactKeyName):
		s.compactedRevision, err = parseRevision(value)
	case string(schema.ScheduledCompactKeyName):
		s.compactingRevision, err = parseRevision(value)
		s.metadataSum += hashRow(0, key, value)
	case string(schema.MetaStorageVersionName):
		if !slices.Contains(storageVersions, string(value)) {
			err = fmt.Errorf("storage version %.40q is not one of %q", value, storageVersions)
		}
	case string(schema.MetaConfStateName): // etcd derives it from the members at each start.
	default:
		err = fmt.Errorf("key %.40q of bucket meta is unknown", key)
	}
	return err
}

// storageVersions lists the versions of etcd's schema that scan knows. A new member first
// writes the empty one, which its read buffer may still hold beside the final value.
var storageVersions = []string{"", "3.6.0", "3.7.0"}

func (s *scan) addVersion(key, value []byte) error {
	isDeletion := len(key) > revisionSize
	if isDeletion {
		key = bytes.TrimSuffix(key, []byte(tombstoneMark))
	}
	revision, err := parseRevision(key)
	if err != nil {
		return err
	}
	pair := &mvccpb.KeyValue{}
	if err := proto.Unmarshal(value, pair); err != nil {
		return fmt.Errorf("decode revision %d: %w", revision, err)
	}
	if revision > s.revision+1 {
		s.lastGap = revision - 1
	}
	keyHash := xxhash.Sum64(pair.Key)
	previousHash, exists := s.recordHashes[keyHash]
	switch {
	case isDeletion && !exists:
		s.lastGap = revision
	case isDeletion:
		delete(s.recordHashes, keyHash)
	case pair.ModRevision != revision:
		return fmt.Errorf("record %.200q at revision %d has the revision %d", pair.Key, revision, pair.ModRevision)
	default:
		s.recordHashes[keyHash] = hashRecord(pair)
	}
	s.revision, s.recordSum = revision, s.recordSum-previousHash+s.recordHashes[keyHash]
	s.lastVersion = pair
	if revision <= s.expected.Revision {
		s.sumAtExpected = s.recordSum
	}
	return store.VerifyValue(pair)
}

// checkRecords is called after the last row.
func (s *scan) checkRecords() error {
	switch expected := s.expected; {
	case s.compactedRevision > s.compactingRevision || s.compactingRevision > s.revision:
		return fmt.Errorf("the compaction has reached revision %d of %d, and the last revision is %d", s.compactedRevision, s.compactingRevision, s.revision)
	case s.lastGap > s.compactingRevision:
		return fmt.Errorf("revision %d is missing, or deletes a record that is missing", s.lastGap)
	case s.revision < expected.Revision:
		return fmt.Errorf("the last revision is %d, expected at least %d", s.revision, expected.Revision)
	case expected.Revision >= s.compactingRevision && s.sumAtExpected != expected.RecordSum:
		return fmt.Errorf("the records at revision %d have the checksum %x, expected %x", expected.Revision, s.sumAtExpected, expected.RecordSum)
	}
	return nil
}
