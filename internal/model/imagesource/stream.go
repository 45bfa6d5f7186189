package imagesource

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"

	"cirrus.example/cirrus/internal/model/artifact"
)

// streamImporter holds the JSON documents of an archive in memory, since they may precede or follow its layers.
type streamImporter struct {
	putBlob       func(digest string, content []byte) error
	documents     map[string][]byte
	documentBytes int
	// layerDigests is keyed by DiffID.
	layerDigests map[string]string
	// layerError is the first failure of a member that may be a layer. It matters only if the image lacks one.
	layerError, fatalError error
	entryCount             int
	totalSize              int64
}

// ImportArchive converts an archive of one image in a single pass, and writes no file. The limits of
// an image apply to the sum of the archive's layers. putBlob is as in artifact.LayerSink, and also
// receives the layers' manifests. digests has the digest of each of image.Layers, which cannot be opened.
func ImportArchive(ctx context.Context, input io.Reader, putBlob func(digest string, content []byte) error) (image *Image, digests []string, err error) {
	importer := &streamImporter{putBlob: putBlob, documents: map[string][]byte{}, layerDigests: map[string]string{}}
	if err := importer.readMembers(input); err != nil {
		return nil, nil, fmt.Errorf("read the archive: %w", err)
	}
	image, id, err := readLayout(ctx, importer.openDocument, "")
	if err != nil {
		return nil, nil, fmt.Errorf("read the archive: %w", err)
	}
	image.Reference = id.String()
	for index, layer := range image.Layers {
		digest := importer.layerDigests[layer.DiffID]
		if digest == "" {
			cause := cmp.Or(importer.layerError, errors.New("it is missing or corrupt"))
			return nil, nil, fmt.Errorf("layer %d (sha256:%.12s): %w", index+1, layer.DiffID, cause)
		}
		digests = append(digests, digest)
	}
	return image, digests, nil
}

func (s *streamImporter) readMembers(input io.Reader) error {
	uncompressed, err := artifact.Decompress(input)
	if err != nil {
		return err
	}
	defer uncompressed.Close()
	reader := tar.NewReader(io.LimitReader(uncompressed, maxCopySize))
	for range maxStreamMemberCount {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil && header.Typeflag == tar.TypeReg {
			err = s.readMember(header, bufio.NewReader(reader))
		}
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("it has more than %d members", maxStreamMemberCount)
}

// maxStreamMemberCount allows a directory and three files for each layer, and as many other members.
const maxStreamMemberCount = 8 * artifact.MaxLayerCount

func (s *streamImporter) readMember(header *tar.Header, content *bufio.Reader) error {
	// A tar header is padded with NUL characters, which no text has.
	if prefix, _ := content.Peek(512); len(prefix) > 0 && bytes.IndexByte(prefix, 0) < 0 {
		document, err := readDocument(io.NopCloser(content), nil)
		if s.documentBytes += len(header.Name) + len(document); s.documentBytes > maxDocumentSize {
			return fmt.Errorf("its manifests and configurations exceed the maximum of %d MiB", maxDocumentSize>>20)
		}
		s.documents[path.Clean(header.Name)] = document
		return err
	}
	if err := s.importLayer(content); err != nil && s.layerError == nil {
		s.layerError = fmt.Errorf("member %.200q: %w", header.Name, err)
	}
	return s.fatalError
}

func (s *streamImporter) importLayer(input io.Reader) error {
	putBlob := func(digest string, content []byte) error {
		s.fatalError = s.putBlob(digest, content)
		return s.fatalError
	}
	layer, err := artifact.ImportLayer(input, artifact.LayerSink{PutBlob: putBlob, CountEntry: func(size int64) error {
		s.entryCount, s.totalSize = s.entryCount+1, s.totalSize+size
		s.fatalError = artifact.CheckImageLimits(s.entryCount, s.totalSize)
		return s.fatalError
	}})
	if err != nil {
		return err
	}
	content, err := layer.Encode()
	if err != nil {
		return err
	}
	s.layerDigests[layer.DiffID] = artifact.ComputeDigest(content)
	return putBlob(s.layerDigests[layer.DiffID], content)
}

func (s *streamImporter) openDocument(name string) (io.ReadCloser, error) {
	document, isFound := s.documents[name]
	if !isFound {
		return nil, fmt.Errorf("member %.200q of the archive: %w", name, fs.ErrNotExist)
	}
	return io.NopCloser(bytes.NewReader(document)), nil
}
