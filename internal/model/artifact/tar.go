package artifact

import (
	"archive/tar"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
)

// tarImporter builds a manifest from a stream, and holds it and one blob in memory.
type tarImporter struct {
	manifest    Manifest
	directories map[string]bool
	exclude     ExcludeFunc
	// excludedPaths has the results of exclude that were true.
	excludedPaths map[string]bool
	// listSize is the encoded size of the entries that are kept in manifest or excludedPaths.
	listSize  int
	totalSize int64
	content   blobWriter
}

// ImportTar converts a tar archive, plain or gzipped, and returns the artifact's digest.
// exclude may be nil. putBlob receives each encoded blob. Nothing is written to the file system.
func ImportTar(input io.Reader, exclude ExcludeFunc, putBlob func(digest string, data []byte) error) (string, error) {
	importer := &tarImporter{
		manifest: Manifest{Version: manifestVersion}, directories: map[string]bool{".": true},
		exclude: exclude, excludedPaths: map[string]bool{},
	}
	importer.content.putBlob = func(digest string, content []byte) error { return putBlob(digest, EncodeBlob(content)) }
	if err := importer.readArchive(input); err != nil {
		return "", fmt.Errorf("read the tar archive: %w", err)
	}
	digest, data, err := importer.encodeManifest()
	if err != nil {
		return "", err
	}
	return digest, putBlob(digest, data)
}

func (t *tarImporter) encodeManifest() (digest string, data []byte, err error) {
	if t.listSize > maxChunkSize {
		largeBlobMutex.Lock()
		defer largeBlobMutex.Unlock()
	}
	t.manifest.Blobs = t.content.blobs
	content, err := t.manifest.encode()
	return ComputeDigest(content), EncodeBlob(content), err
}

func (t *tarImporter) readArchive(input io.Reader) error {
	stream, err := openTarStream(input)
	if err != nil {
		return err
	}
	archive := tar.NewReader(stream)
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			if err := stream.verifyChecksum(); err != nil {
				return err
			}
			return t.content.flushBlob()
		}
		if err == nil {
			err = t.addMember(header, archive)
		}
		if err != nil {
			return err
		}
	}
}

func (t *tarImporter) addMember(header *tar.Header, content io.Reader) error {
	entry := Entry{Path: path.Clean(header.Name)}
	switch header.Typeflag {
	case tar.TypeDir:
		entry.Type = TypeDirectory
	case tar.TypeSymlink:
		entry.Type, entry.Target = TypeSymlink, header.Linkname
	case tar.TypeReg, tar.TypeGNUSparse:
		entry.Type, entry.Size, entry.ModTime = TypeFile, header.Size, encodeModTime(header.ModTime)
		if header.Mode&0o111 != 0 {
			entry.Type = TypeExecutable
		}
	case tar.TypeLink:
		return fmt.Errorf("%.200q is a hard link; create the archive with tar --hard-dereference", header.Name)
	default:
		return nil
	}
	if isIncluded, err := t.addEntry(entry); err != nil || !isIncluded {
		return err
	}
	return t.content.addFile(entry, content)
}

// addEntry also adds the parent directories that the archive does not list.
func (t *tarImporter) addEntry(entry Entry) (isIncluded bool, err error) {
	if entry.Type == TypeDirectory && t.directories[entry.Path] {
		return true, nil
	}
	if err := cmp.Or(entry.validate(), checkNewPath(entry.Path)); err != nil || t.excludedPaths[entry.Path] {
		return false, err
	}
	if isIncluded, err := t.addEntry(Entry{Path: path.Dir(entry.Path), Type: TypeDirectory}); err != nil || !isIncluded {
		return false, err
	}
	// archive/tar returns substrings of a PAX header, which has up to 1 MiB.
	entry.Path, entry.Target = strings.Clone(entry.Path), strings.Clone(entry.Target)
	encoded, err := json.Marshal(entry)
	t.listSize += len(encoded)
	if err := cmp.Or(err, checkListSize(t.listSize)); err != nil {
		return false, err
	}
	if t.exclude != nil && t.exclude(entry.Path, entry.Type == TypeDirectory) {
		t.excludedPaths[entry.Path] = true
		return false, checkLimits(len(t.excludedPaths), 0)
	}
	if entry.Type == TypeSymlink {
		if err := checkArchivedLink(entry); err != nil {
			return false, err
		}
	}
	if entry.Type == TypeDirectory {
		t.directories[entry.Path] = true
	}
	t.manifest.Entries = append(t.manifest.Entries, entry)
	t.totalSize += entry.Size
	return true, checkLimits(len(t.manifest.Entries), t.totalSize)
}
