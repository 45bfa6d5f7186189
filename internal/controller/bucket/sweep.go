package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

// objectVersion names the current version if versionID is empty.
type objectVersion struct {
	key, versionID string
}

// Sweep deletes the objects of dead storage IDs. An ID is in the store before its
// first object exists, so listLiveIDs is called after the objects are listed.
//
// In a versioned bucket that frees nothing, so it then deletes their versions and those of the probes.
// That step needs further permissions, and its failure leaves the first one done.
func (b *Bucket) Sweep(ctx context.Context, listLiveIDs func() (map[string]bool, error)) error {
	keys, err := b.listObjects(ctx, b.prefix)
	if err != nil {
		return err
	}
	objects := make([]objectVersion, len(keys))
	for index, key := range keys {
		objects[index].key = key
	}
	err = b.deleteDeadObjects(ctx, objects, listLiveIDs)
	if !b.isVersioned.Load() {
		return err
	}
	versions, listError := b.listNoncurrentVersions(ctx)
	if listError != nil {
		return errors.Join(err, listError)
	}
	return errors.Join(err, b.deleteDeadObjects(ctx, versions, listLiveIDs))
}

// listNoncurrentVersions includes delete markers.
func (b *Bucket) listNoncurrentVersions(ctx context.Context) (versions []objectVersion, err error) {
	for _, directory := range []string{b.prefix, b.getProbeDirectory()} {
		options := minio.ListObjectsOptions{Prefix: directory + "/", Recursive: true, WithVersions: true}
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			if object.Err != nil {
				return nil, fmt.Errorf("list the versions of %s in bucket %s: %w", directory, b.name, object.Err)
			}
			if (object.IsDeleteMarker || !object.IsLatest) && !strings.HasSuffix(object.Key, "/") {
				versions = append(versions, objectVersion{object.Key, object.VersionID})
			}
		}
	}
	slices.Reverse(versions) // Oldest first: deleting a marker before its versions would make one of them current.
	return versions, ctx.Err()
}

// deleteDeadObjects continues after the server has refused an object, and stops if it does not answer.
func (b *Bucket) deleteDeadObjects(ctx context.Context, objects []objectVersion, listLiveIDs func() (map[string]bool, error)) error {
	liveIDs, err := listLiveIDs()
	if err != nil {
		return err
	}
	var firstRefusal error
	refusalCount, refusedKey := 0, ""
	for _, object := range objects {
		if liveIDs[path.Base(object.key)] || object.key == refusedKey {
			continue
		}
		err := b.client.RemoveObject(ctx, b.name, object.key, minio.RemoveObjectOptions{VersionID: object.versionID})
		if err == nil {
			continue
		}
		wrapped := fmt.Errorf("delete %s in bucket %s: %w", object.key, b.name, err)
		if minio.ToErrorResponse(err).StatusCode == 0 {
			return wrapped
		}
		firstRefusal, refusalCount, refusedKey = cmp.Or(firstRefusal, wrapped), refusalCount+1, object.key
	}
	if refusalCount > 0 {
		return fmt.Errorf("the server refused the deletion of %d objects; the first: %w", refusalCount, firstRefusal)
	}
	return nil
}
