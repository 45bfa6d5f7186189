// Package dbcheck detects corruption of an etcd member's database, which has no
// checksums of its own, and rebuilds a corrupt database or log from the other.
//
// A Monitor derives a checksum of all records from the changes that the member applies,
// and saves it beside the database. Verify compares the two before the member starts, and the
// Monitor does so while it runs. Together with the checksum in each value (package store),
// that detects changed, lost and resurrected records, also on a controller that has no peer.
//
// Every directory parameter is etcd's data directory.
package dbcheck

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"cirrus.example/cirrus/internal/util/checkedfile"
)

// checksum describes a state that the database has durably reached. The zero value matches any database.
type checksum struct {
	// RecordSum is the sum of hashRecord over the records that exist at store revision Revision.
	Revision  int64  `json:"revision"`
	RecordSum uint64 `json:"record_sum"`
	// MetadataSum covers etcd's own rows, such as the members. It was read after the log entry
	// Index was applied, and stays valid as long as only transactions follow that entry.
	Index       uint64 `json:"index"`
	MetadataSum uint64 `json:"metadata_sum"`
	// UnsyncedCount is the number of entries up to Index that the log may not have had on disk yet.
	UnsyncedCount uint64 `json:"unsynced_count,omitempty"`
	// ClusterID and MemberID are a second copy of the header of the log.
	ClusterID uint64 `json:"cluster_id"`
	MemberID  uint64 `json:"member_id"`
}

func getChecksumPath(directory string) string {
	return filepath.Join(directory, "checksum-v1")
}

// loadChecksum treats an unusable file as absent, because a Monitor rebuilds it.
func loadChecksum(directory string) (saved checksum) {
	content, err := checkedfile.Read(getChecksumPath(directory))
	if err == nil {
		err = json.Unmarshal(content, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("ignoring the checksum of the database", "error", err)
	}
	return saved
}

func saveChecksum(directory string, current checksum) error {
	content, err := json.Marshal(current)
	if err != nil {
		return err
	}
	return checkedfile.Write(getChecksumPath(directory), content)
}

func hashRow(number uint64, key, value []byte) uint64 {
	var parts [24]byte
	binary.LittleEndian.PutUint64(parts[0:], number)
	binary.LittleEndian.PutUint64(parts[8:], xxhash.Sum64(key))
	binary.LittleEndian.PutUint64(parts[16:], xxhash.Sum64(value))
	return xxhash.Sum64(parts[:])
}

// hashRecord covers the fields that package store uses. It returns zero for nil.
func hashRecord(pair *mvccpb.KeyValue) uint64 {
	if pair == nil {
		return 0
	}
	return hashRow(uint64(pair.ModRevision), pair.Key, pair.Value)
}
