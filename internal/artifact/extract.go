package artifact

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// computeModificationTime returns a second between 2000 and 2017 that depends only on hash.
func computeModificationTime(hash uint64) time.Time {
	return time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(hash%(1<<29)) * time.Second)
}

// extraction is one call of Extract.
type extraction struct {
	*Manifest
	directory string
	segments  [][]segment
	// files has the entries with content. The map itself is constant.
	files map[*Entry]*outputFile
}

type outputFile struct {
	// hash covers the file's blobs and its offset in them, and gives its modification
	// time. That time is equal on all hosts, so a restored process sees unchanged files.
	// It changes with the content, because static file servers derive their ETag from
	// size and time. It ignores the other blobs, so that two artifacts can share the inode.
	hash     uint64
	isLinked bool
}

// Extract writes the artifact with the given digest into directory, which must
// be empty or absent. Every entry is readable by all users.
//
// baseDirectory, unless empty, is another extracted artifact of the same tenant.
// Its unchanged files are verified and hard-linked, so neither tree may be modified.
//
// Extract does not fsync. It returns the paths that need it: the directories and
// the files that it wrote. It leaves a partial tree on failure.
func Extract(ctx context.Context, fetch FetchFunc, digest, directory, baseDirectory string) (writtenPaths []string, err error) {
	manifest, err := FetchManifest(ctx, fetch, digest)
	if err == nil {
		output := newExtraction(manifest, directory)
		if err = output.createEntries(ctx, fetch, baseDirectory); err == nil {
			writtenPaths, err = output.setModificationTimes(ctx, xxhash.Sum64String(digest))
		}
	}
	if err != nil {
		return nil, fmt.Errorf("extract artifact %s: %w", digest, err)
	}
	return writtenPaths, nil
}

func newExtraction(manifest *Manifest, directory string) *extraction {
	e := &extraction{Manifest: manifest, directory: directory, segments: manifest.listSegments(), files: make(map[*Entry]*outputFile, len(manifest.Entries))}
	for index, parts := range e.segments {
		var offset int64
		for _, part := range parts {
			if part.offset == 0 {
				e.files[part.entry] = &outputFile{}
			}
			file := e.files[part.entry]
			file.hash = xxhash.Sum64String(fmt.Sprintln(file.hash, e.Blobs[index].Digest, offset))
			offset += part.length
		}
	}
	return e
}

func (e *extraction) createEntries(ctx context.Context, fetch FetchFunc, baseDirectory string) error {
	if err := errors.Join(os.MkdirAll(e.directory, 0o755), os.Chmod(e.directory, 0o755)); err != nil {
		return err
	}
	for index := range e.Entries {
		if err := createEmptyEntry(e.directory, &e.Entries[index]); err != nil {
			return err
		}
	}
	if baseDirectory != "" {
		if err := e.linkUnchangedFiles(ctx, baseDirectory); err != nil {
			return err
		}
	}
	return forEachIndex(ctx, len(e.Blobs), func(ctx context.Context, index int) error { return e.writeBlob(ctx, fetch, index) })
}

func (e *extraction) writeBlob(ctx context.Context, fetch FetchFunc, index int) error {
	isMissing := func(part segment) bool { return !e.files[part.entry].isLinked }
	if !slices.ContainsFunc(e.segments[index], isMissing) {
		return nil
	}
	blob := e.Blobs[index]
	content, err := fetch(ctx, blob.Digest)
	if err != nil {
		return err
	}
	if int64(len(content)) != blob.Size {
		return fmt.Errorf("blob %s has %d bytes, but the manifest states %d", blob.Digest, len(content), blob.Size)
	}
	for _, part := range e.segments[index] {
		if isMissing(part) {
			if err := writeSegment(e.directory, part, content[:part.length]); err != nil {
				return err
			}
		}
		content = content[part.length:]
	}
	return nil
}

// setModificationTimes returns the paths whose time it has set. Entries without content use artifactHash.
func (e *extraction) setModificationTimes(ctx context.Context, artifactHash uint64) ([]string, error) {
	paths, hashes := []string{e.directory}, []uint64{artifactHash}
	for index, entry := range e.Entries {
		file := e.files[&e.Entries[index]]
		if file == nil {
			file = &outputFile{hash: artifactHash}
		}
		if entry.Type != TypeSymlink && !file.isLinked {
			paths, hashes = append(paths, filepath.Join(e.directory, entry.Path)), append(hashes, file.hash)
		}
	}
	return paths, forEachIndex(ctx, len(paths), func(_ context.Context, index int) error {
		modified := computeModificationTime(hashes[index])
		return os.Chtimes(paths[index], modified, modified)
	})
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

func (e Entry) getFileMode() fs.FileMode {
	if e.Type == TypeExecutable {
		return 0o755
	}
	return 0o644
}

func writeSegment(directory string, part segment, content []byte) error {
	mode := part.entry.getFileMode()
	file, err := os.OpenFile(filepath.Join(directory, part.entry.Path), os.O_WRONLY|os.O_CREATE, mode)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, part.offset)
	return errors.Join(err, file.Chmod(mode), file.Close())
}
