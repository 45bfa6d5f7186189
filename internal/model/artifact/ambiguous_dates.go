package artifact

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// FindOldestAddedDate returns the earliest modification time, in Unix seconds, of the files
// of serving whose paths are no files of cached. It returns math.MaxInt64 if there is none.
func FindOldestAddedDate(cached, serving *Manifest) int64 {
	isCachedFile := map[string]bool{}
	for _, entry := range cached.Entries {
		isCachedFile[entry.Path] = entry.isRegular()
	}
	oldestDate := int64(math.MaxInt64)
	for _, entry := range serving.Entries {
		if entry.isRegular() && !isCachedFile[entry.Path] {
			oldestDate = min(oldestDate, entry.getDate())
		}
	}
	return oldestDate
}

// ListAmbiguousDates returns the modification times, in Unix seconds and ascending order, for which a file
// server in serving could wrongly confirm a copy of a file of cached. That is so if serving has an older
// file at the path, or one with the same time and other content. If it has none, a server may
// fall back to another file, and the time counts if no file of serving is newer. It also counts if
// serving adds a file with that time, for whose path a client may have a fallback. A changed
// symbolic link can map a path to any other file, so every time of cached then counts.
func ListAmbiguousDates(ctx context.Context, fetch FetchFunc, cached, serving *Manifest) ([]int64, error) {
	servingEntries, newestDate := map[string]*Entry{}, int64(math.MinInt64)
	for index := range serving.Entries {
		if entry := &serving.Entries[index]; entry.isRegular() {
			servingEntries[entry.Path], newestDate = entry, max(newestDate, entry.getDate())
		}
	}
	cachedReader, servingReader := newContentReader(fetch, cached), newContentReader(fetch, serving)
	dates, cachedDates, addedEntries := map[int64]bool{}, map[int64]bool{}, maps.Clone(servingEntries)
	for _, entry := range cached.Entries {
		if entry.isRegular() {
			cachedDates[entry.getDate()] = true
			delete(addedEntries, entry.Path)
		}
	}
	if hasChangedSymlink(cached, serving) {
		return slices.Sorted(maps.Keys(cachedDates)), nil
	}
	for _, entry := range addedEntries {
		if cachedDates[entry.getDate()] {
			dates[entry.getDate()] = true
		}
	}
	for index := range cached.Entries {
		entry := &cached.Entries[index]
		date, replacement := entry.getDate(), servingEntries[entry.Path]
		var isAmbiguous bool
		switch {
		case !entry.isRegular() || dates[date]:
		case replacement == nil:
			isAmbiguous = newestDate <= date
		case replacement.getDate() != date || replacement.Size != entry.Size:
			isAmbiguous = replacement.getDate() <= date
		case !slices.Equal(cachedReader.extents[entry], servingReader.extents[replacement]):
			cachedHash, err := cachedReader.hashFile(ctx, entry)
			if err != nil {
				return nil, err
			}
			servingHash, err := servingReader.hashFile(ctx, replacement)
			if err != nil {
				return nil, err
			}
			isAmbiguous = cachedHash != servingHash
		}
		if isAmbiguous {
			dates[date] = true
		}
	}
	return slices.Sorted(maps.Keys(dates)), nil
}

// hasChangedSymlink reports whether a path of both manifests has different targets, or is a symbolic link in only one.
func hasChangedSymlink(cached, serving *Manifest) bool {
	cachedTargets := make(map[string]string, len(cached.Entries))
	for _, entry := range cached.Entries {
		cachedTargets[entry.Path] = entry.Target
	}
	return slices.ContainsFunc(serving.Entries, func(entry Entry) bool {
		target, isCached := cachedTargets[entry.Path]
		return isCached && target != entry.Target
	})
}

// getDate returns ModTime at the resolution of an HTTP date.
func (e Entry) getDate() int64 { return time.Unix(0, e.ModTime).Unix() }

// extent is the part of a blob that belongs to one file.
type extent struct {
	blob           Blob
	offset, length int64
}

// contentReader fetches each blob once if files are read in manifest order.
type contentReader struct {
	fetch       FetchFunc
	extents     map[*Entry][]extent
	lastBlob    Blob
	lastContent []byte
}

func newContentReader(fetch FetchFunc, manifest *Manifest) *contentReader {
	reader := &contentReader{fetch: fetch, extents: map[*Entry][]extent{}}
	for blobIndex, segments := range manifest.listSegments() {
		var offset int64
		for _, part := range segments {
			reader.extents[part.entry] = append(reader.extents[part.entry], extent{manifest.Blobs[blobIndex], offset, part.length})
			offset += part.length
		}
	}
	return reader
}

func (r *contentReader) hashFile(ctx context.Context, entry *Entry) (string, error) {
	hash := sha256.New()
	for _, part := range r.extents[entry] {
		if part.blob != r.lastBlob {
			content, err := r.fetch(ctx, part.blob.Digest)
			if err != nil {
				return "", err
			}
			if int64(len(content)) != part.blob.Size {
				return "", fmt.Errorf("blob %s has %d bytes, expected %d", part.blob.Digest, len(content), part.blob.Size)
			}
			r.lastBlob, r.lastContent = part.blob, content
		}
		if err := ctx.Err(); err != nil {
			return "", err
		}
		hash.Write(r.lastContent[part.offset:][:part.length])
	}
	return string(hash.Sum(nil)), nil
}
