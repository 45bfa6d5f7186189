package backup

import (
	"archive/tar"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/blobdisk"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/util/version"
)

const (
	maxBatchSize = 2 << 20
	// recordOverhead also bounds the number of records in a batch.
	recordOverhead = 1 << 10
)

// Verify reads a whole archive and checks its checksum and completeness. It returns the keys of the archive's artifacts.
func Verify(input io.Reader) (artifactKeys []string, err error) {
	err = readEntries(input, func(next entry) error {
		if key, isArtifact := strings.CutPrefix(next.name, entryArtifacts+"/"); isArtifact {
			artifactKeys = append(artifactKeys, key)
		}
		return nil
	})
	return artifactKeys, err
}

func readEntries(input io.Reader, visit func(entry) error) error {
	decompressor, err := zstd.NewReader(input)
	if err != nil {
		return err
	}
	defer decompressor.Close()
	archive := tar.NewReader(decompressor)
	for {
		next, err := readEntry(archive)
		if err == nil && next.name == entryEnd {
			// The checksum is at the end of the stream.
			if _, err = io.Copy(io.Discard, decompressor); err == nil {
				return nil
			}
		}
		if err != nil {
			return fmt.Errorf("the file is not a complete Cirrus backup: %w", err)
		}
		if err := visit(next); err != nil {
			return fmt.Errorf("backup entry %.200q: %w", next.name, err)
		}
	}
}

func readEntry(archive *tar.Reader) (entry, error) {
	tarHeader, err := archive.Next()
	if err != nil {
		return entry{}, err
	}
	if tarHeader.Size > artifact.MaxBlobSize {
		return entry{}, fmt.Errorf("entry %.200q has %d bytes, above the maximum of %d", tarHeader.Name, tarHeader.Size, artifact.MaxBlobSize)
	}
	content, err := io.ReadAll(archive)
	return entry{tarHeader.Name, content}, err
}

// Restore reads an archive into the empty store s and its data directory.
func Restore(ctx context.Context, input io.Reader, s *store.Store, dataDir string) error {
	disk, err := blobdisk.Open(dataDir, 0)
	if err != nil {
		return err
	}
	txn, batchSize := s.Begin(), 0
	commitBatch := func() error {
		_, err := txn.Commit(ctx)
		txn, batchSize = s.Begin(), 0
		return err
	}
	err = readEntries(input, func(next entry) error {
		switch kind, key, _ := strings.Cut(next.name, "/"); kind {
		case entryHeader:
			return restoreHeader(ctx, next.content, s, dataDir)
		case entryBlobs:
			return restoreBlob(key, next.content, disk)
		case entryRecords:
			txn.Import(key, next.content)
		case entryArtifacts:
			record := &controllerv1.ArtifactRecord{}
			if err := proto.Unmarshal(next.content, record); err != nil {
				return err
			}
			record.Durable = true
			s.Artifacts.Put(txn, key, record)
		default:
			return errors.New("unknown kind of entry")
		}
		if batchSize += recordOverhead + len(next.content); batchSize > maxBatchSize {
			return commitBatch()
		}
		return nil
	})
	if err != nil {
		return err
	}
	if cluster := proto.CloneOf(s.Cluster.Get(store.SingletonKey)); cluster != nil {
		cluster.RestoreTimeUnixMillis = time.Now().UnixMilli()
		s.Cluster.Put(txn, store.SingletonKey, cluster)
	}
	return commitBatch()
}

func restoreHeader(ctx context.Context, content []byte, s *store.Store, dataDir string) error {
	var parsed header
	if err := json.Unmarshal(content, &parsed); err != nil {
		return err
	}
	if parsed.FormatVersion < 1 || parsed.FormatVersion > formatVersion ||
		parsed.StoreFormatVersion < store.InitialFormatVersion || parsed.StoreFormatVersion > version.StoreFormat {
		return fmt.Errorf("format versions %d and %d are not supported, expected at most %d and %d", parsed.FormatVersion, parsed.StoreFormatVersion, formatVersion, version.StoreFormat)
	}
	if err := errors.Join(parsed.Credentials.Save(dataDir), s.CreateCluster(ctx, parsed.Domain, parsed.ShardCount)); err != nil {
		return err
	}
	txn := s.Begin()
	s.RaiseFormatVersion(txn, uint32(parsed.StoreFormatVersion))
	_, err := txn.Commit(ctx)
	return err
}

func restoreBlob(key string, data []byte, disk *blobdisk.Disk) error {
	project, digest, _ := strings.Cut(key, "/")
	_, err := artifact.VerifyBlob(digest, data)
	if err := errors.Join(err, naming.ValidateArtifactProject(project)); err != nil {
		return err
	}
	return disk.Put(project, digest, data)
}
