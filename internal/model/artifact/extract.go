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

	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/util/background"
)

// extraction is one call of Extract.
type extraction struct {
	*Manifest
	directory, baseDirectory string
	segments                 [][]segment
	// isInBase tells for each blob whether the files of baseDirectory have its content.
	isInBase []bool
	// files has every entry. The map itself is constant.
	files map[*Entry]*outputFile
}

type outputFile struct {
	// hasEqualMetadata is true if the file in baseDirectory has the same mode and modification time.
	hasEqualMetadata bool
	isLinked         bool
}

// Extract writes the artifact with the given digest into directory, which must
// be empty or absent. Every entry is readable by all users.
//
// baseDirectory, unless empty, is another extracted artifact of the same tenant.
// Blobs that it contains are not fetched. Its files with equal content, mode and
// modification time are hard-linked, so neither tree may be modified.
//
// Extract does not fsync. It returns the paths that need it: the directories and
// the files that it wrote. It leaves a partial tree on failure.
func Extract(ctx context.Context, fetch FetchFunc, digest, directory, baseDirectory string) (writtenPaths []string, err error) {
	manifest, err := FetchManifest(ctx, fetch, digest)
	if err == nil {
		output := newExtraction(manifest, directory, baseDirectory)
		if err = output.createEntries(ctx, fetch); err == nil {
			writtenPaths, err = output.setModificationTimes(ctx)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("extract artifact %s: %w", digest, err)
	}
	return writtenPaths, nil
}

func newExtraction(manifest *Manifest, directory, baseDirectory string) *extraction {
	files := make(map[*Entry]*outputFile, len(manifest.Entries))
	for index := range manifest.Entries {
		files[&manifest.Entries[index]] = &outputFile{}
	}
	return &extraction{
		Manifest: manifest, directory: directory, baseDirectory: baseDirectory,
		segments: manifest.listSegments(), isInBase: make([]bool, len(manifest.Blobs)), files: files,
	}
}

func (e *extraction) createEntries(ctx context.Context, fetch FetchFunc) error {
	if err := errors.Join(os.MkdirAll(e.directory, 0o755), os.Chmod(e.directory, 0o755)); err != nil {
		return err
	}
	for index := range e.Entries {
		if err := createEmptyEntry(e.directory, &e.Entries[index]); err != nil {
			return err
		}
	}
	if e.baseDirectory != "" {
		if err := e.linkUnchangedFiles(ctx); err != nil {
			return err
		}
	}
	transferBytes := semaphore.NewWeighted(maxTransferBytes)
	return forEachIndex(ctx, len(e.Blobs), func(ctx context.Context, index int) error {
		if err := transferBytes.Acquire(ctx, e.Blobs[index].Size); err != nil {
			return err
		}
		defer transferBytes.Release(e.Blobs[index].Size)
		return e.writeBlob(ctx, fetch, index)
	})
}

func (e *extraction) writeBlob(ctx context.Context, fetch FetchFunc, index int) error {
	isMissing := func(part segment) bool { return !e.files[part.entry].isLinked }
	if !slices.ContainsFunc(e.segments[index], isMissing) {
		return nil
	}
	blob := e.Blobs[index]
	content, err := e.loadBlob(ctx, fetch, index)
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

func (e *extraction) loadBlob(ctx context.Context, fetch FetchFunc, index int) ([]byte, error) {
	if e.isInBase[index] {
		if content, err := readBlob(e.baseDirectory, e.Blobs[index], e.segments[index]); err == nil {
			return content, nil
		}
	}
	return fetch(ctx, e.Blobs[index].Digest)
}

// setModificationTimes returns the paths whose time it has set. Directories get the
// time of the newest file, so that a restored process sees equal times on all hosts.
func (e *extraction) setModificationTimes(ctx context.Context) ([]string, error) {
	newestTime := e.findNewestTime()
	paths, modTimes := []string{e.directory}, []int64{newestTime}
	for index, entry := range e.Entries {
		if entry.Type == TypeDirectory {
			entry.ModTime = newestTime
		}
		if entry.Type != TypeSymlink && !e.files[&e.Entries[index]].isLinked {
			paths, modTimes = append(paths, filepath.Join(e.directory, entry.Path)), append(modTimes, entry.ModTime)
		}
	}
	return paths, forEachIndex(ctx, len(paths), func(_ context.Context, index int) error {
		modTime := time.Unix(0, modTimes[index])
		return os.Chtimes(paths[index], modTime, modTime)
	})
}

func (m *Manifest) findNewestTime() (newestTime int64) {
	for _, entry := range m.Entries {
		newestTime = max(newestTime, entry.ModTime)
	}
	return newestTime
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
	background.Yield()
	mode := part.entry.getFileMode()
	file, err := os.OpenFile(filepath.Join(directory, part.entry.Path), os.O_WRONLY|os.O_CREATE, mode)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, part.offset)
	return errors.Join(err, file.Chmod(mode), file.Close())
}
