package artifact

import (
	"context"
	"os"
	"path"
	"path/filepath"
)

// linkUnchangedFiles hard-links the files of baseDirectory that equal, in content,
// mode and time, what a download would produce. After any failure to read or link
// a file, that file is downloaded.
func (e *extraction) linkUnchangedFiles(ctx context.Context, baseDirectory string) error {
	directories := e.findCommonDirectories(baseDirectory)
	isVerified := make([]bool, len(e.Blobs))
	err := forEachIndex(ctx, len(e.Blobs), func(_ context.Context, index int) error {
		isVerified[index] = e.verifyLocalBlob(baseDirectory, directories, index)
		return nil
	})
	if err != nil {
		return err
	}
	isChanged := map[*Entry]bool{}
	for index, parts := range e.segments {
		if !isVerified[index] {
			for _, part := range parts {
				isChanged[part.entry] = true
			}
		}
	}
	return forEachIndex(ctx, len(e.Blobs), func(_ context.Context, index int) error {
		for _, part := range e.segments[index] {
			if entry := part.entry; part.offset == 0 && !isChanged[entry] {
				e.files[entry].isLinked = os.Link(filepath.Join(baseDirectory, entry.Path), filepath.Join(e.directory, entry.Path)) == nil
			}
		}
		return nil
	})
}

// findCommonDirectories returns the manifest's directories that baseDirectory has
// too, with no symbolic link in their path. A tenant's link may point anywhere on the host.
func (e *extraction) findCommonDirectories(baseDirectory string) map[string]bool {
	directories := map[string]bool{".": true}
	for _, entry := range e.Entries {
		if entry.Type == TypeDirectory && directories[path.Dir(entry.Path)] {
			info, err := os.Lstat(filepath.Join(baseDirectory, entry.Path))
			directories[entry.Path] = err == nil && info.IsDir()
		}
	}
	return directories
}

func (e *extraction) verifyLocalBlob(baseDirectory string, directories map[string]bool, index int) bool {
	for _, part := range e.segments[index] {
		entry := part.entry
		if !directories[path.Dir(entry.Path)] {
			return false
		}
		info, err := os.Lstat(filepath.Join(baseDirectory, entry.Path))
		if err != nil || info.Mode() != entry.getFileMode() || info.Size() != entry.Size || !info.ModTime().Equal(computeModificationTime(e.files[entry].hash)) {
			return false
		}
	}
	digest, err := hashSegments(baseDirectory, e.segments[index])
	return err == nil && digest == e.Blobs[index].Digest
}
