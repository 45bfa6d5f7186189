package artifact

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cespare/xxhash/v2"
)

// computeModificationTime returns the time of every entry: a second between 2000
// and 2017 that depends only on digest. It is equal on all hosts, so a restored
// process sees unchanged files. It differs between artifacts, because static file
// servers derive their ETag from size and time.
func computeModificationTime(digest string) time.Time {
	offset := time.Duration(xxhash.Sum64String(digest)%(1<<29)) * time.Second
	return time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC).Add(offset)
}

// Extract writes the artifact with the given digest into directory, which must
// be empty or absent. Every entry is readable by all users. Extract does not
// fsync, and leaves a partial tree on failure.
func Extract(ctx context.Context, fetch FetchFunc, digest, directory string) error {
	manifest, err := FetchManifest(ctx, fetch, digest)
	if err == nil {
		err = manifest.extract(ctx, fetch, directory, computeModificationTime(digest))
	}
	if err != nil {
		return fmt.Errorf("extract artifact %s: %w", digest, err)
	}
	return nil
}

func (m *Manifest) extract(ctx context.Context, fetch FetchFunc, directory string, modified time.Time) error {
	if err := errors.Join(os.MkdirAll(directory, 0o755), os.Chmod(directory, 0o755)); err != nil {
		return err
	}
	for index := range m.Entries {
		if err := createEmptyEntry(directory, &m.Entries[index]); err != nil {
			return err
		}
	}
	segments := m.listSegments()
	err := forEachIndex(ctx, len(m.Blobs), func(ctx context.Context, index int) error {
		blob := m.Blobs[index]
		content, err := fetch(ctx, blob.Digest)
		if err != nil {
			return err
		}
		if int64(len(content)) != blob.Size {
			return fmt.Errorf("blob %s has %d bytes, but the manifest states %d", blob.Digest, len(content), blob.Size)
		}
		for _, part := range segments[index] {
			if err := writeSegment(directory, part, content[:part.length]); err != nil {
				return err
			}
			content = content[part.length:]
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, entry := range m.Entries {
		if entry.Type != TypeSymlink {
			if err := os.Chtimes(filepath.Join(directory, entry.Path), modified, modified); err != nil {
				return err
			}
		}
	}
	return os.Chtimes(directory, modified, modified)
}

// createEmptyEntry creates entry unless it is a file with content, which writeSegment creates.
func createEmptyEntry(directory string, entry *Entry) error {
	path := filepath.Join(directory, entry.Path)
	switch {
	case entry.Type == TypeDirectory:
		if err := os.Mkdir(path, 0o755); err != nil {
			return err
		}
		return os.Chmod(path, 0o755) // Mkdir applies the umask.
	case entry.Type == TypeSymlink:
		return os.Symlink(entry.Target, path)
	case entry.Size == 0:
		return writeSegment(directory, segment{entry: entry}, nil)
	}
	return nil
}

func writeSegment(directory string, part segment, content []byte) error {
	mode := fs.FileMode(0o644)
	if part.entry.Type == TypeExecutable {
		mode = 0o755
	}
	file, err := os.OpenFile(filepath.Join(directory, part.entry.Path), os.O_WRONLY|os.O_CREATE, mode)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, part.offset)
	return errors.Join(err, file.Chmod(mode), file.Close())
}
