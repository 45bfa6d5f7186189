// Package bucket stores artifact blobs in an S3-compatible bucket, at
// PREFIX/PROJECT/DIGEST/STORAGE_ID.
//
// S3 has no lock with which a collector could exclude a deploy that reuses an
// object. So no object is reused: each artifact record has a storage ID, and its
// own server-side copy of every blob. An ID that has left the store never returns.
package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"cirrus.example/cirrus/internal/model/artifact"
)

const (
	// maxObjectSize exceeds the encoded size of any blob.
	maxObjectSize = artifact.MaxBlobSize + 1<<20
	// verifiedReadCount tells an object that is stored corrupt from one that was corrupted in transit.
	verifiedReadCount = 2
)

// Bucket is safe for concurrent use.
type Bucket struct {
	client *minio.Client
	name   string
	prefix string
	// isVersioned is set once a write, such as the probe's, has returned a version ID.
	isVersioned atomic.Bool
}

// Options are the settings that an operator chooses.
type Options struct {
	// URL has the form http[s]://ENDPOINT/BUCKET[/PREFIX].
	URL string
	// Region is empty to ask the server.
	Region string
	// Credentials is CredentialsKeys, CredentialsRole or CredentialsNone.
	Credentials string
}

// Open makes no request. namespace separates clusters that share a prefix.
func Open(options Options, namespace string) (*Bucket, error) {
	return openWithTimeout(options, namespace, stallTimeout)
}

func openWithTimeout(options Options, namespace string, timeout time.Duration) (*Bucket, error) {
	parsed, err := url.Parse(options.URL)
	if err != nil {
		return nil, err
	}
	name, prefix, _ := strings.Cut(strings.Trim(parsed.Path, "/"), "/")
	if name == "" || parsed.User != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, fmt.Errorf("%q is not of the form https://ENDPOINT/BUCKET[/PREFIX]", parsed.Redacted())
	}
	isSecure := parsed.Scheme == "https"
	transport, err := newTransport(isSecure, timeout)
	if err != nil {
		return nil, err
	}
	provider, err := newCredentials(options.Credentials)
	if err != nil {
		return nil, err
	}
	client, err := minio.New(parsed.Host, &minio.Options{
		Creds: provider, Region: options.Region, Secure: isSecure, Transport: transport, MaxRetries: 4,
	})
	return &Bucket{client: client, name: name, prefix: path.Join(prefix, namespace, "blobs-v1")}, err
}

func (b *Bucket) listObjects(ctx context.Context, directory string) ([]string, error) {
	var keys []string
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: directory + "/", Recursive: true}) {
		if object.Err != nil {
			return nil, fmt.Errorf("list %s in bucket %s: %w", directory, b.name, object.Err)
		}
		if !strings.HasSuffix(object.Key, "/") {
			keys = append(keys, object.Key)
		}
	}
	return keys, ctx.Err()
}

// ComputeLocationHash identifies the endpoint, the bucket and the prefix.
func (b *Bucket) ComputeLocationHash() uint64 {
	sum := sha256.Sum256([]byte(path.Join(b.client.EndpointURL().Host, b.name, b.prefix)))
	return binary.BigEndian.Uint64(sum[:])
}

// IsEmpty reports whether the bucket has no blob of this cluster.
func (b *Bucket) IsEmpty(ctx context.Context) (bool, error) {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + "/", Recursive: true}) {
		if object.Err != nil || !strings.HasSuffix(object.Key, "/") {
			return false, object.Err
		}
	}
	return ctx.Err() == nil, ctx.Err()
}

// Get returns the first copy of a blob that verify accepts, or fs.ErrNotExist if every copy is absent or corrupt.
func (b *Bucket) Get(ctx context.Context, project, digest string, verify func(data []byte) error) ([]byte, error) {
	keys, failures := b.listObjects(ctx, path.Join(b.prefix, project, digest))
	for _, key := range keys {
		data, err := b.readVerifiedObject(ctx, key, verify)
		if err == nil {
			return data, nil
		}
		if !errors.Is(err, fs.ErrNotExist) {
			failures = errors.Join(failures, err)
		}
	}
	return nil, cmp.Or(failures, fs.ErrNotExist)
}

// readVerifiedObject returns fs.ErrNotExist for an object that is absent, or corrupt in verifiedReadCount
// reads. It leaves a corrupt one for Put to overwrite, because the fault may be in the reads of the only copy.
func (b *Bucket) readVerifiedObject(ctx context.Context, key string, verify func(data []byte) error) ([]byte, error) {
	var corruption error
	for range verifiedReadCount {
		data, err := b.readObject(ctx, key)
		if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
			return nil, fs.ErrNotExist
		}
		if err != nil {
			return nil, fmt.Errorf("read %s in bucket %s: %w", key, b.name, err)
		}
		if corruption = verify(data); corruption == nil {
			return data, nil
		}
	}
	slog.Error("an object in the bucket is corrupt; deploy its files again", "bucket", b.name, "key", key, "error", corruption)
	return nil, fs.ErrNotExist
}

func (b *Bucket) readObject(ctx context.Context, key string) ([]byte, error) {
	object, err := b.client.GetObject(ctx, b.name, key, minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	defer object.Close()
	return io.ReadAll(io.LimitReader(object, maxObjectSize))
}

func (b *Bucket) writeObject(ctx context.Context, key string, data []byte) error {
	info, err := b.client.PutObject(ctx, b.name, key, bytes.NewReader(data), int64(len(data)), minio.PutObjectOptions{SendContentMd5: true, DisableMultipart: true})
	if info.VersionID != "" {
		b.isVersioned.Store(true)
	}
	return err
}

// Put gives storageID an intact copy of the blob. It calls readData only if that object, or
// the server-side copy of another, is absent or corrupt.
func (b *Bucket) Put(ctx context.Context, project, digest, storageID string, readData func() ([]byte, error)) error {
	key := path.Join(b.prefix, project, digest, storageID)
	sources, err := b.listObjects(ctx, path.Dir(key))
	if err != nil {
		return err
	}
	hasObject := slices.Contains(sources, key)
	for index := 0; !hasObject && index < len(sources); index++ {
		// The collector may delete a source at any moment.
		_, err := b.client.CopyObject(ctx, minio.CopyDestOptions{Bucket: b.name, Object: key}, minio.CopySrcOptions{Bucket: b.name, Object: sources[index]})
		hasObject = err == nil
	}
	if hasObject {
		_, err := b.readVerifiedObject(ctx, key, artifact.NewBlobVerifier(digest))
		if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	data, err := readData()
	if err != nil {
		return err
	}
	if err := b.writeObject(ctx, key, data); err != nil {
		return fmt.Errorf("write %s in bucket %s: %w", key, b.name, err)
	}
	return nil
}
