// Package bucket stores artifact blobs in an S3-compatible bucket, at
// PREFIX/PROJECT/DIGEST/STORAGE_ID.
//
// S3 has no lock with which a collector could exclude a deploy that reuses an
// object. So no object is reused: each artifact record has a storage ID, and its
// own server-side copy of every blob. An ID that has left the store never returns.
package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// Bucket is safe for concurrent use.
type Bucket struct {
	client *minio.Client
	name   string
	prefix string
}

// Open parses http[s]://ENDPOINT/BUCKET[/PREFIX]. namespace separates clusters that
// share a prefix. AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY give the credentials.
func Open(bucketURL, namespace string) (*Bucket, error) {
	parsed, err := url.Parse(bucketURL)
	if err != nil {
		return nil, err
	}
	name, prefix, _ := strings.Cut(strings.Trim(parsed.Path, "/"), "/")
	if name == "" || parsed.User != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, fmt.Errorf("%q is not of the form https://ENDPOINT/BUCKET[/PREFIX]", parsed.Redacted())
	}
	client, err := minio.New(parsed.Host, &minio.Options{Creds: credentials.NewEnvAWS(), Secure: parsed.Scheme == "https", MaxRetries: 4})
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

// Contains reports whether any artifact of project has the blob.
func (b *Bucket) Contains(ctx context.Context, project, digest string) (bool, error) {
	keys, err := b.listObjects(ctx, path.Join(b.prefix, project, digest))
	return len(keys) > 0, err
}

// Get returns the first copy of a blob that verify accepts, or fs.ErrNotExist if there is no copy.
func (b *Bucket) Get(ctx context.Context, project, digest string, verify func(data []byte) error) ([]byte, error) {
	keys, err := b.listObjects(ctx, path.Join(b.prefix, project, digest))
	if err == nil && len(keys) == 0 {
		return nil, fs.ErrNotExist
	}
	for _, key := range keys {
		data, readError := b.readObject(ctx, key)
		if readError == nil {
			if readError = verify(data); readError == nil {
				return data, nil
			}
		}
		err = errors.Join(err, fmt.Errorf("read %s in bucket %s: %w", key, b.name, readError))
	}
	return nil, err
}

func (b *Bucket) readObject(ctx context.Context, key string) ([]byte, error) {
	object, err := b.client.GetObject(ctx, b.name, key, minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	defer object.Close()
	return io.ReadAll(object)
}

func (b *Bucket) writeObject(ctx context.Context, key string, data []byte) error {
	_, err := b.client.PutObject(ctx, b.name, key, bytes.NewReader(data), int64(len(data)), minio.PutObjectOptions{SendContentMd5: true, DisableMultipart: true})
	return err
}

// Put gives storageID a copy of the blob. It calls readData only if the server cannot copy an existing object.
func (b *Bucket) Put(ctx context.Context, project, digest, storageID string, readData func() ([]byte, error)) error {
	key := path.Join(b.prefix, project, digest, storageID)
	sources, err := b.listObjects(ctx, path.Dir(key))
	if err != nil {
		return err
	}
	for _, source := range sources {
		if source == key {
			return nil
		}
		// The collector may delete source at any moment.
		if _, err := b.client.CopyObject(ctx, minio.CopyDestOptions{Bucket: b.name, Object: key}, minio.CopySrcOptions{Bucket: b.name, Object: source}); err == nil {
			return nil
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

// Sweep deletes the objects of dead storage IDs. An ID is in the store before its
// first object exists, so listLiveIDs is called after the objects are listed.
func (b *Bucket) Sweep(ctx context.Context, listLiveIDs func() (map[string]bool, error)) error {
	keys, err := b.listObjects(ctx, b.prefix)
	if err != nil {
		return err
	}
	liveIDs, err := listLiveIDs()
	if err != nil {
		return err
	}
	for _, key := range keys {
		if liveIDs[path.Base(key)] {
			continue
		}
		if err := b.client.RemoveObject(ctx, b.name, key, minio.RemoveObjectOptions{}); err != nil {
			return fmt.Errorf("delete %s in bucket %s: %w", key, b.name, err)
		}
	}
	return nil
}
