package artifact

import (
	"context"
	"os"
	"path"
	"path/filepath"
)

// linkUnchangedFiles sets isInBase, and hard-links the files of baseDirectory that
// equal, in content, mode and time, what a download would produce. writeBlob writes
// the others, and those that could not be read or linked.
func (e *extraction) linkUnchangedFiles(ctx context.Context) error {
	directories := e.findCommonDirectories()
	err := forEachIndex(ctx, len(e.Blobs), func(_ context.Context, index int) error {
		e.isInBase[index] = e.verifyLocalBlob(directories, index)
		return nil
	})
	if err != nil {
		return err
	}
	isChanged := map[*Entry]bool{}
	for index, parts := range e.segments {
		if !e.isInBase[index] {
			for _, part := range parts {
				isChanged[part.entry] = true
			}
		}
	}
	return forEachIndex(ctx, len(e.Blobs), func(_ context.Context, index int) error {
		for _, part := range e.segments[index] {
			if entry := part.entry; part.offset == 0 && !isChanged[entry] && e.files[entry].hasEqualMetadata {
				e.files[entry].isLinked = os.Link(filepath.Join(e.baseDirectory, entry.Path), filepath.Join(e.directory, entry.Path)) == nil
			}
		}
		return nil
	})
}

// findCommonDirectories returns the manifest's directories that baseDirectory has
// too, with no symbolic link in their path. A tenant's link may point anywhere on the host.
func (e *extraction) findCommonDirectories() map[string]bool {
	directories := map[string]bool{".": true}
	for _, entry := range e.Entries {
		if entry.Type == TypeDirectory && directories[path.Dir(entry.Path)] {
			info, err := os.Lstat(filepath.Join(e.baseDirectory, entry.Path))
			directories[entry.Path] = err == nil && info.IsDir()
		}
	}
	return directories
}

// verifyLocalBlob also sets hasEqualMetadata for the files that begin in the blob.
func (e *extraction) verifyLocalBlob(directories map[string]bool, index int) bool {
	for _, part := range e.segments[index] {
		entry := part.entry
		if !directories[path.Dir(entry.Path)] {
			return false
		}
		info, err := os.Lstat(filepath.Join(e.baseDirectory, entry.Path))
		if err != nil || !info.Mode().IsRegular() || info.Size() != entry.Size {
			return false
		}
		if part.offset == 0 {
			e.files[entry].hasEqualMetadata = info.Mode() == entry.getFileMode() && encodeModTime(info.ModTime()) == entry.ModTime
		}
	}
	digest, err := hashSegments(e.baseDirectory, e.segments[index])
	return err == nil && digest == e.Blobs[index].Digest
}
