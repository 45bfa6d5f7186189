package artifact

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
)

const (
	// averageChunkSize is the expected size of a blob of small files. A larger file has blobs of its own.
	averageChunkSize = 1 << 20
	// minimumFileWeight bounds the expected number of files in a blob, so that
	// extraction of many tiny files is still parallel.
	minimumFileWeight = 4 << 10
	readBufferSize    = 64 << 10
)

// ExcludeFunc reports whether to omit an entry, given its relative slash-separated path.
// It is not called for the entries within an omitted directory.
type ExcludeFunc func(path string, isDirectory bool) bool

// Source is a scanned directory.
type Source struct {
	// Digest names the artifact.
	Digest   string
	Manifest *Manifest

	directory       string
	manifestContent []byte
	segments        [][]segment
}

// Scan reads and hashes directory. exclude may be nil. Symbolic links are stored
// and not followed; see resolveLinkTarget. Sockets, pipes and devices are omitted.
func Scan(ctx context.Context, directory string, exclude ExcludeFunc) (*Source, error) {
	entries, listedFiles, err := listEntries(ctx, directory, exclude)
	if err != nil {
		return nil, fmt.Errorf("read directory %s: %w", directory, err)
	}
	manifest := &Manifest{Version: manifestVersion, Entries: entries, Blobs: planBlobs(entries)}
	source := &Source{Manifest: manifest, directory: directory, segments: manifest.listSegments()}
	err = forEachIndex(ctx, len(manifest.Blobs), func(_ context.Context, index int) (err error) {
		parts := slices.Clone(source.segments[index])
		for partIndex, part := range parts {
			parts[partIndex].listedFile = listedFiles[part.entry.Path]
		}
		manifest.Blobs[index].Digest, err = hashSegments(directory, parts)
		return err
	})
	if err == nil {
		source.manifestContent, err = manifest.encode()
	}
	if err != nil {
		return nil, fmt.Errorf("read directory %s: %w", directory, err)
	}
	source.Digest = ComputeDigest(source.manifestContent)
	return source, nil
}

// listEntries also returns, by path, the metadata from which it made each entry.
func listEntries(ctx context.Context, directory string, exclude ExcludeFunc) ([]Entry, map[string]fs.FileInfo, error) {
	var entries []Entry
	listedFiles := map[string]fs.FileInfo{}
	excludedFiles := map[string]bool{} // by absolute path
	var totalSize int64
	directory, err := filepath.Abs(directory)
	if err == nil {
		directory, err = filepath.EvalSymlinks(directory)
	}
	if err != nil {
		return nil, nil, err
	}
	fileSystem := os.DirFS(directory)
	err = fs.WalkDir(fileSystem, ".", func(path string, item fs.DirEntry, err error) error {
		if err != nil || path == "." {
			return err
		}
		if exclude != nil && exclude(path, item.IsDir()) {
			if item.IsDir() {
				return fs.SkipDir
			}
			if item.Type().IsRegular() {
				excludedFiles[filepath.Join(directory, filepath.FromSlash(path))] = true
			}
			return nil
		}
		info, err := fs.Lstat(fileSystem, path) // On Windows, item.Info can be stale.
		if err != nil {
			return err
		}
		entry, err := describeEntry(fileSystem, path, info)
		if err != nil || entry.Type == "" {
			return err
		}
		if entry.Type == TypeSymlink {
			if entry.Target, err = resolveLinkTarget(directory, entry); err != nil {
				return err
			}
		}
		entries = append(entries, entry)
		listedFiles[path] = info
		totalSize += entry.Size
		return errors.Join(checkNewPath(path), checkLimits(len(entries), totalSize), ctx.Err())
	})
	if err == nil {
		err = checkExcludedTargets(directory, entries, excludedFiles)
	}
	return entries, listedFiles, err
}

// describeEntry returns an Entry without Type for a special file.
func describeEntry(fileSystem fs.FS, path string, info fs.FileInfo) (Entry, error) {
	switch {
	case info.IsDir():
		return Entry{Path: path, Type: TypeDirectory}, nil
	case info.Mode().Type() == fs.ModeSymlink:
		target, err := fs.ReadLink(fileSystem, path)
		return Entry{Path: path, Type: TypeSymlink, Target: filepath.ToSlash(target)}, err
	case !info.Mode().IsRegular():
		return Entry{}, nil
	}
	entry := Entry{Path: path, Type: TypeFile, Size: info.Size(), ModTime: encodeModTime(info.ModTime())}
	// Windows has no execute bit, and a cross-compiled binary must still run.
	if info.Mode()&0o111 != 0 || runtime.GOOS == "windows" {
		entry.Type = TypeExecutable
	}
	return entry, nil
}

// planBlobs returns the blobs with their sizes and without digests.
func planBlobs(entries []Entry) []Blob {
	var blobs []Blob
	var pendingSize int64
	flushPending := func() {
		for pendingSize > 0 {
			size := min(pendingSize, maxChunkSize)
			blobs = append(blobs, Blob{Size: size})
			pendingSize -= size
		}
	}
	for _, entry := range entries {
		if hasBoundaryBefore(entry, pendingSize) {
			flushPending()
		}
		pendingSize += entry.Size
		if hasBoundaryAfter(entry) {
			flushPending()
		}
	}
	flushPending()
	return blobs
}

func hasBoundaryBefore(entry Entry, pendingSize int64) bool {
	return entry.Size >= averageChunkSize || pendingSize+entry.Size > maxChunkSize
}

// hasBoundaryAfter is true with a probability proportional to the entry's size, and always for a large file.
func hasBoundaryAfter(entry Entry) bool {
	return int64(xxhash.Sum64String(entry.Path)%averageChunkSize) < max(entry.Size, minimumFileWeight)
}

func readBlob(directory string, blob Blob, parts []segment) ([]byte, error) {
	content := make([]byte, 0, blob.Size)
	err := readSegments(directory, parts, func(data []byte) { content = append(content, data...) })
	return content, err
}

// hashSegments is ComputeDigest for a blob whose files are in directory.
func hashSegments(directory string, parts []segment) (string, error) {
	hash := sha256.New()
	err := readSegments(directory, parts, func(data []byte) { hash.Write(data) })
	return hex.EncodeToString(hash.Sum(nil)), err
}

func readSegments(directory string, parts []segment, consume func(data []byte)) error {
	buffer := make([]byte, readBufferSize)
	for _, part := range parts {
		file, err := os.Open(filepath.Join(directory, filepath.FromSlash(part.entry.Path)))
		if err != nil {
			return err
		}
		for offset := int64(0); offset < part.length && err == nil; offset += readBufferSize {
			data := buffer[:min(readBufferSize, part.length-offset)]
			_, err = file.ReadAt(data, part.offset+offset)
			consume(data)
		}
		changeError := part.checkUnchanged(file)
		file.Close()
		if changeError != nil {
			return changeError
		}
		if err != nil {
			return fmt.Errorf("read %s, which had %d bytes when it was listed: %w", part.entry.Path, part.entry.Size, err)
		}
	}
	return nil
}

// checkUnchanged must follow the read of file, so that it also detects a write during the read.
func (s segment) checkUnchanged(file *os.File) error {
	if s.listedFile == nil {
		return nil
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if !os.SameFile(info, s.listedFile) || info.Size() != s.listedFile.Size() || !info.ModTime().Equal(s.listedFile.ModTime()) {
		return fmt.Errorf("file %s changed during the upload; deploy again, or exclude it in .cirrusignore", s.entry.Path)
	}
	return nil
}

// forEachIndex calls visit for 0 to count-1 with bounded parallelism, and stops at the first error.
func forEachIndex(ctx context.Context, count int, visit func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	for range min(count, parallelism) {
		group.Go(func() (err error) {
			for err == nil && groupContext.Err() == nil {
				index := int(startedCount.Add(1)) - 1
				if index >= count {
					break
				}
				err = visit(groupContext, index)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
