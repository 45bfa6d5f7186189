//go:build linux

package process

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"

	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/sandbox/layer"
)

// maxSuspendedLayerBytes bounds the archive that each resume extracts.
const maxSuspendedLayerBytes = 32 << 20

// saveLayer sets the layer of the result. Files that may hold secrets are archived to output, and the resume
// extracts them. An unchanged layer on the disk is shared and Python's bytecode is extracted now, so the resume only mounts those.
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
	result, lower := s.result, s.instance.snapshot.layer
	switch {
	case lower != nil && lower.isConfidential || !hasOnlyBytecode(upper.FS(), s.instance.origin.spec.ArtifactDirectory):
		if err = s.archiveLayers(output, upper); err == nil {
			result.snapshot.layer, err = result.driver.layers.newConfidentialLayer()
		}
		return err
	case len(changes) == 0:
		lower.retainDirectory()
		result.images.layer, result.snapshot.layer = lower, lower
		return nil
	}
	var archive bytes.Buffer
	if err := s.archiveLayers(&archive, upper); err != nil {
		return err
	}
	extracted, err := result.driver.layers.extractToDisk(&archive)
	if err != nil {
		return err
	}
	extracted.retainDirectory()
	result.images.layer, result.snapshot.layer = extracted, extracted
	return extracted.close()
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
		if err := layer.Archive(archive, root, sandbox.ScratchBytes); err != nil {
			return err
		}
	}
	return layer.Archive(archive, upper, sandbox.ScratchBytes)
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
		return 0, fmt.Errorf("the app has written more than %d bytes to its directory", maxSuspendedLayerBytes)
	}
	if err := w.checkAbort(); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}
