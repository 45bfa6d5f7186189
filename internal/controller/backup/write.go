// Package backup writes and restores an archive of everything that cannot be
// recomputed: the cluster's keys, the users' records and their artifacts, and the nodes' addresses.
//
// The archive is a Zstandard stream of a tar file with the entries header.json,
// records/KEY, blobs/PROJECT/DIGEST, artifacts/PROJECT/DIGEST and end. An entry in artifacts
// follows its blobs, and an image's its layers. It is an ArtifactRecord, or empty in earlier releases.
package backup

import (
	"archive/tar"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"connectrpc.com/connect"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/artifacts"
	"cirrus.example/cirrus/internal/controller/credentials"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/naming"
)

// formatVersion 2 added the blocks of specs.
const formatVersion = 2

// The first components of the entries' names.
const (
	entryHeader    = "header.json"
	entryRecords   = "records"
	entryBlobs     = "blobs"
	entryArtifacts = "artifacts"
	entryEnd       = "end"
)

type header struct {
	FormatVersion      int               `json:"format_version"`
	StoreFormatVersion int               `json:"store_format_version"`
	Domain             string            `json:"domain"`
	ShardCount         uint32            `json:"shard_count"`
	Credentials        credentials.Files `json:"credentials"`
}

type entry struct {
	name    string
	content []byte
}

type artifactName struct{ project, digest string }

// userName names the revision or the base that uses an artifact.
type userName struct {
	// key is that of a service, or of a base if revision is zero.
	key      string
	revision uint64
}

func (n userName) String() string {
	if n.revision == 0 {
		return "base " + n.key
	}
	return fmt.Sprintf("%s %s", n.key, naming.Revision(n.revision))
}

// Write writes the archive of one store revision to output. It omits an artifact of which
// every controller has lost a blob, and calls warn for each revision that uses it.
func Write(ctx context.Context, output io.Writer, s *store.Store, blobs *artifacts.Repository, files credentials.Files, warn func(artifactKey, message string) error) error {
	entries, artifacts, err := readRecords(ctx, s, files)
	if err != nil {
		return err
	}
	// Without concurrency, the encoder writes to output only on this goroutine.
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	archive := tar.NewWriter(compressor)
	for _, next := range entries {
		if err := writeEntry(archive, next); err != nil {
			return err
		}
	}
	isWritten := map[string]bool{}
	for name, revisions := range artifacts {
		err := writeArtifact(ctx, archive, blobs, name, isWritten)
		// The read that finds a copy on a disk corrupt deletes it, so only the next one reports a loss.
		if code := connect.CodeOf(err); code == connect.CodeUnavailable || code == connect.CodeNotFound {
			err = writeArtifact(ctx, archive, blobs, name, isWritten)
		}
		if err == nil {
			continue
		}
		if connect.CodeOf(err) == connect.CodeNotFound {
			err = blobs.ConfirmLoss(ctx, name.project, name.digest)
		}
		if err != nil {
			return rpcerror.New(connect.CodeOf(err), "back up the files of %s: %w", revisions[0], err)
		}
		for _, revision := range revisions {
			message := fmt.Sprintf("the backup lacks the files of %s, which the controllers have lost; deploy them again", revision)
			if err := warn(store.FormatArtifactKey(name.project, name.digest), message); err != nil {
				return err
			}
		}
	}
	return errors.Join(writeEntry(archive, entry{name: entryEnd}), archive.Close(), compressor.Close())
}

// readRecords reads into memory, so that compaction cannot overtake a slow client.
func readRecords(ctx context.Context, s *store.Store, files credentials.Files) ([]entry, map[artifactName][]userName, error) {
	revision := s.GetRevision()
	cluster := s.Cluster.Get(store.SingletonKey) // Its format version only increases, so it covers the records at revision.
	encodedHeader, headerError := json.Marshal(header{formatVersion, int(cluster.FormatVersion), cluster.Domain, naming.GetShardLayout(cluster).InitialCount, files})
	entries, artifacts := []entry{{entryHeader, encodedHeader}}, map[artifactName][]userName{}
	addRecord := func(key string, value []byte) error {
		entries = append(entries, entry{entryRecords + "/" + key, value})
		return nil
	}
	exportError := errors.Join(s.Export(ctx, revision, addRecord), s.ExportNodes(addRecord))
	scanError := s.Services.Scan(ctx, "", revision, func(key string, record *clusterv1.ServiceRecord) error {
		project := naming.ResolveProjectID(key, record.ProjectId)
		for _, retained := range record.Revisions {
			name := artifactName{project, retained.ArtifactDigest}
			artifacts[name] = append(artifacts[name], userName{key, retained.Revision})
		}
		return nil
	})
	baseError := s.Bases.Scan(ctx, "", revision, func(key string, record *controllerv1.BaseRecord) error {
		name := artifactName{naming.BaseProject, record.ArtifactDigest}
		artifacts[name] = append(artifacts[name], userName{key: key})
		return nil
	})
	return entries, artifacts, errors.Join(headerError, exportError, scanError, baseError)
}

func writeArtifact(ctx context.Context, archive *tar.Writer, blobs *artifacts.Repository, name artifactName, isWritten map[string]bool) error {
	key := store.FormatArtifactKey(name.project, name.digest)
	if isWritten[entryArtifacts+"/"+key] {
		return nil
	}
	digests, record, err := blobs.ListBlobs(ctx, name.project, name.digest)
	if err != nil {
		return err
	}
	for _, layerKey := range artifacts.ListLayerKeys(key, record) {
		project, digest, _ := strings.Cut(layerKey, "/")
		if err := writeArtifact(ctx, archive, blobs, artifactName{project, digest}, isWritten); err != nil {
			return err
		}
	}
	for _, digest := range digests {
		entryName := entryBlobs + "/" + name.project + "/" + digest
		if isWritten[entryName] {
			continue
		}
		data, _, err := blobs.GetBlob(ctx, name.project, digest)
		if err == nil {
			err = writeEntry(archive, entry{entryName, data})
		}
		if err != nil {
			return err
		}
		isWritten[entryName] = true
	}
	content, err := proto.Marshal(record)
	if err != nil {
		return err
	}
	isWritten[entryArtifacts+"/"+key] = true
	return writeEntry(archive, entry{entryArtifacts + "/" + key, content})
}

func writeEntry(archive *tar.Writer, next entry) error {
	if err := archive.WriteHeader(&tar.Header{Name: next.name, Mode: 0o600, Size: int64(len(next.content))}); err != nil {
		return err
	}
	_, err := archive.Write(next.content)
	return err
}
