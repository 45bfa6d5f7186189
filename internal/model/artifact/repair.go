package artifact

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"cirrus.example/cirrus/internal/util/background"
)

// Verify returns nil if directory has exactly the entries, modes and content that Extract wrote.
// It ignores modification times, which file systems round.
func Verify(ctx context.Context, manifest *Manifest, directory string) error {
	// The entries come first, so that no path below leads through an unexpected symbolic link.
	entryCount, err := visitEntries(manifest, directory, func(name string) error { return fmt.Errorf("entry %q differs from the manifest", name) })
	if err != nil {
		return err
	}
	if entryCount != len(manifest.Entries) {
		return fmt.Errorf("the directory has %d entries, expected %d", entryCount, len(manifest.Entries))
	}
	segments := manifest.listSegments()
	return forEachIndex(ctx, len(manifest.Blobs), func(_ context.Context, index int) error {
		return verifyBlob(directory, manifest.Blobs[index], segments[index])
	})
}

func verifyBlob(directory string, blob Blob, parts []segment) error {
	background.Yield()
	digest, err := hashSegments(directory, parts)
	if err == nil && digest != blob.Digest {
		err = fmt.Errorf("the content of the files from %q to %q differs from the manifest", parts[0].entry.Path, parts[len(parts)-1].entry.Path)
	}
	return err
}

// visitEntries counts the entries in directory that have the type, mode, size and target
// of their manifest entry, and calls onMismatch with the relative path of each other one.
func visitEntries(manifest *Manifest, directory string, onMismatch func(name string) error) (matchCount int, err error) {
	entries := make(map[string]*Entry, len(manifest.Entries))
	for index := range manifest.Entries {
		entries[manifest.Entries[index].Path] = &manifest.Entries[index]
	}
	directory = filepath.Clean(directory)
	err = filepath.WalkDir(directory, func(path string, found fs.DirEntry, err error) error {
		if err != nil || path == directory {
			return err
		}
		background.Yield()
		name := path[len(directory)+1:]
		info, err := found.Info()
		if err != nil {
			return err
		}
		if entry := entries[name]; entry != nil && entry.matchesFile(path, info) {
			matchCount++
			return nil
		}
		if err = onMismatch(name); err == nil && found.IsDir() {
			return fs.SkipDir
		}
		return err
	})
	return matchCount, err
}

func (e Entry) matchesFile(path string, info fs.FileInfo) bool {
	switch e.Type {
	case TypeDirectory:
		return info.IsDir() && info.Mode().Perm() == 0o755
	case TypeSymlink:
		target, _ := os.Readlink(path)
		return target == e.Target
	default:
		return info.Mode() == e.getFileMode() && info.Size() == e.Size
	}
}

// Repair makes directory pass Verify, and fetches only the blobs that differ. It overwrites a file
// in place where it can, which also repairs it for running instances and for its other hard links.
// It does not fsync, so a directory must be verified again after a restart.
func Repair(ctx context.Context, manifest *Manifest, fetch FetchFunc, directory string) error {
	_, err := visitEntries(manifest, directory, func(name string) error { return os.RemoveAll(filepath.Join(directory, name)) })
	if err != nil {
		return err
	}
	for index := range manifest.Entries {
		if err := createEmptyEntry(directory, &manifest.Entries[index]); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	output := newExtraction(manifest, directory, "")
	writeBlob := func(index int) error { return output.writeBlob(ctx, fetch, index) }
	err = output.visitCorruptBlobs(writeBlob)
	if _, isWriteError := errors.AsType[*fs.PathError](err); isWriteError {
		// A running executable cannot be overwritten, nor can a part of an unreadable block.
		err = cmp.Or(output.visitCorruptBlobs(output.removeFilesOfBlob), output.visitCorruptBlobs(writeBlob))
	}
	if err == nil {
		_, err = output.setModificationTimes(ctx)
	}
	return err
}

func (e *extraction) visitCorruptBlobs(visit func(index int) error) error {
	for index, blob := range e.Blobs {
		if verifyBlob(e.directory, blob, e.segments[index]) == nil {
			continue
		}
		if err := visit(index); err != nil {
			return err
		}
	}
	return nil
}

func (e *extraction) removeFilesOfBlob(index int) (err error) {
	for _, part := range e.segments[index] {
		err = errors.Join(err, os.RemoveAll(filepath.Join(e.directory, part.entry.Path)))
	}
	return err
}
