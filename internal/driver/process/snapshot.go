//go:build linux

package process

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/sandbox/layer"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/util/intern"
)

// manifest is the first line of an image's attachment, in JSON. The rest is the
// boot layer: the changes that the app made to its directory before the checkpoint.
type manifest struct {
	Version          int    `json:"version"`
	AfterRestorePath string `json:"after_restore_path,omitempty"`
	UsesH2C          bool   `json:"uses_h2c,omitempty"`
	// PIDs are the app's processes, as numbered inside the sandbox.
	PIDs  []int                `json:"pids"`
	Start driver.StartDecision `json:"start"`
	// IsForkingServer is the result of detectForkingServer.
	IsForkingServer bool `json:"is_forking_server,omitempty"`
}

func writeAttachment(output io.Writer, manifest *manifest, upper *os.Root) error {
	if err := json.NewEncoder(output).Encode(manifest); err != nil {
		return err
	}
	return layer.Archive(output, upper, sandbox.ScratchBytes)
}

// snapshot implements driver.Snapshot.
type snapshot struct {
	metadata *image.Metadata // nil in the mode driver.StartBoot
	manifest *manifest       // shared between snapshots
	layer    *extractedLayer // nil if the boot layer is empty
}

// OpenSnapshot implements driver.Driver.
func (d *Driver) OpenSnapshot(path string) (driver.Snapshot, error) {
	opened, err := d.openSnapshot(path)
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (d *Driver) openSnapshot(path string) (*snapshot, error) {
	if plan, err := readBootPlan(path); err == nil {
		start := driver.StartDecision{Mode: driver.StartBoot, Reason: plan.Reason, BootTimeout: plan.BootTimeout}
		return &snapshot{manifest: intern.ShareValue(manifest{Start: start})}, nil
	} else if !errors.Is(err, errNotBootPlan) {
		return nil, err
	}
	verified, err := image.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", driver.ErrCorruptSnapshot, err)
	} else if err != nil {
		return nil, classifyError(err)
	}
	attachment, err := verified.OpenAttachment()
	if err != nil {
		return nil, classifyError(err)
	}
	defer attachment.Close()

	var decoded manifest
	reader := bufio.NewReader(attachment)
	line, err := reader.ReadBytes('\n')
	if err != nil || json.Unmarshal(line, &decoded) != nil || decoded.Version != sandboxVersion {
		return nil, fmt.Errorf("%w: %s has no manifest of version %d", driver.ErrCorruptSnapshot, path, sandboxVersion)
	}
	opened := &snapshot{metadata: verified.Metadata, manifest: intern.ShareValue(decoded)}
	if attachment.Size() > int64(len(line)) {
		if opened.layer, err = d.layers.extractLayer(reader, path); err != nil {
			return nil, fmt.Errorf("extract the files written during boot: %w", err)
		}
	}
	return opened, nil
}

// classifyError wraps err in the error of package driver that tells the host how to react.
func classifyError(err error) error {
	switch {
	case errors.Is(err, image.ErrCorrupt) || errors.Is(err, image.ErrIncompatible):
		return fmt.Errorf("%w: %w", driver.ErrCorruptSnapshot, err)
	case sandbox.IsExhausted(err):
		return fmt.Errorf("%w: %w", driver.ErrNoCapacity, err)
	}
	return err
}

func (s *snapshot) getImage(path string) *image.Image {
	return &image.Image{Path: path, Metadata: s.metadata}
}

func (s *snapshot) listLayers(artifactDirectory string) []string {
	if s.layer == nil {
		return []string{artifactDirectory}
	}
	return []string{s.layer.formatPath(), artifactDirectory}
}

// GetStartDecision implements driver.Snapshot.
func (s *snapshot) GetStartDecision() driver.StartDecision { return s.manifest.Start }

// Close implements driver.Snapshot.
func (s *snapshot) Close() error { return s.layer.close() }
