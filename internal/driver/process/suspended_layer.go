//go:build linux

package process

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/sandbox/layer"
)

// maxSuspendedLayerBytes bounds the archive that each resume extracts.
const maxSuspendedLayerBytes = 32 << 20

// saveLayer archives the instance's upper directory to output, and keeps the layer below it. If that
// directory has only Python's bytecode, it is merged into the layer instead, which the resume only mounts.
func (s *suspension) saveLayer(output io.Writer) error {
	upper, err := s.instance.sandbox.OpenUpperDirectory()
	if err != nil {
		return err
	}
	defer upper.Close()
	changes, err := fs.ReadDir(upper.FS(), ".")
	if err != nil {
		return err
	}
	// A layer on the host's disk has one owner, so an image has none.
	if spec := &s.instance.origin.spec; len(changes) > 0 && spec.Image == nil && hasOnlyBytecode(upper.FS(), spec.ArtifactDirectory) {
		var archive bytes.Buffer
		if err := s.archiveLayers(&archive, upper); err != nil {
			return err
		}
		merged, err := s.result.driver.layers.extractToDisk(&archive)
		if err != nil {
			return err
		}
		return errors.Join(s.retainLayer(merged), merged.close())
	}
	s.result.snapshot.hasUpperArchive = len(changes) > 0 || s.instance.sandbox.IDs() != 0
	if err := s.retainLayer(s.instance.snapshot.layer); err != nil {
		return err
	}
	return layer.Archive(&archiveWriter{output: output, checkAbort: s.checkAbort}, upper, sandbox.ScratchBytes, s.instance.sandbox.IDs())
}

// isArchivedDirectory reports whether the resume extracts sandboxPath into its upper directory. It follows saveLayer.
func (s *suspension) isArchivedDirectory(sandboxPath string) bool {
	overlayPath, _ := s.instance.sandbox.GetWritableDirectories()
	name, isInOverlay := strings.CutPrefix(sandboxPath, strings.TrimSuffix(overlayPath, "/")+"/")
	if !isInOverlay || !s.result.snapshot.hasUpperArchive {
		return false
	}
	upper, err := s.instance.sandbox.OpenUpperDirectory()
	if err != nil {
		return false
	}
	defer upper.Close()
	info, err := upper.Lstat(name)
	return err == nil && info.IsDir()
}

func (s *suspension) retainLayer(lower *extractedLayer) error {
	err := lower.addInstance()
	if err == nil {
		s.result.images.layer, s.result.snapshot.layer = lower, lower
	}
	return err
}

// archiveLayers writes the layer that the instance was restored with, and then upper.
func (s *suspension) archiveLayers(output io.Writer, upper *os.Root) error {
	archive := &archiveWriter{output: output, checkAbort: s.checkAbort}
	if lower := s.instance.snapshot.layer; lower != nil {
		root, err := os.OpenRoot(lower.formatPath())
		if err != nil {
			return err
		}
		defer root.Close()
		if err := layer.Archive(archive, root, sandbox.ScratchBytes, 0); err != nil {
			return err
		}
	}
	return layer.Archive(archive, upper, sandbox.ScratchBytes, 0)
}

// archiveWriter bounds the size of concatenated layer archives, and the time until an abort.
type archiveWriter struct {
	output     io.Writer
	checkAbort func() error
	size       int
}

func (w *archiveWriter) Write(data []byte) (int, error) {
	w.size += len(data)
	if w.size > maxSuspendedLayerBytes {
		return 0, fmt.Errorf("the app has written more than %d bytes to its directory or image", maxSuspendedLayerBytes)
	}
	if err := w.checkAbort(); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}
