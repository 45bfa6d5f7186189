// Package imagesource reads an OCI or Docker image from a registry, an archive or an OCI layout. It needs no daemon.
package imagesource

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"cirrus.example/cirrus/internal/model/artifact"
)

// maxDocumentSize bounds an index, a manifest or a configuration.
const maxDocumentSize = 16 << 20

// Image is an image for linux/amd64 whose layers have not been read.
type Image struct {
	// Reference is the given one with the digest that it resolved to. For a file, that is the image's ID.
	Reference string
	Config    artifact.ImageConfig
	Layers    []Layer

	closeFiles func() error
}

// Layer is the archive of one changeset.
type Layer struct {
	// DiffID is the hexadecimal SHA-256 that the uncompressed archive must have.
	DiffID string
	// Open returns the archive, which may be compressed. It is safe for concurrent use.
	Open func(context.Context) (io.ReadCloser, error)
}

// Open reads the manifest and the configuration that reference names. See ResolvePath for the names of files.
func Open(ctx context.Context, reference string) (image *Image, err error) {
	if location, isLocal := parseLocation(reference, ""); isLocal {
		image, err = openLocal(ctx, location)
	} else {
		image, err = openRemote(ctx, strings.TrimPrefix(reference, "docker://"))
	}
	if err != nil {
		return nil, fmt.Errorf("read image %.200q: %w", reference, err)
	}
	return image, nil
}

// Close follows the last use of a layer.
func (i *Image) Close() error {
	if i.closeFiles == nil {
		return nil
	}
	return i.closeFiles()
}

// newImage takes a configuration, and a function that opens each of its layers.
func newImage(document []byte, openers []func(context.Context) (io.ReadCloser, error)) (*Image, error) {
	file, err := v1.ParseConfigFile(bytes.NewReader(document))
	if err != nil {
		return nil, fmt.Errorf("parse its configuration: %.300s", err.Error())
	}
	if platform := (v1.Platform{OS: file.OS, Architecture: file.Architecture}); !isSupported(platform) {
		return nil, newPlatformError(formatPlatform(platform))
	}
	if len(file.RootFS.DiffIDs) != len(openers) {
		return nil, fmt.Errorf("its manifest has %d layers, but its configuration has %d", len(openers), len(file.RootFS.DiffIDs))
	}
	image := &Image{Config: convertConfig(file.Config)}
	for index, diffID := range file.RootFS.DiffIDs {
		if err := artifact.ValidateDigest(diffID.Hex); err != nil {
			return nil, fmt.Errorf("layer %d: %w", index+1, err)
		}
		image.Layers = append(image.Layers, Layer{DiffID: diffID.Hex, Open: openers[index]})
	}
	return image, cmp.Or(artifact.CheckLayerCount(len(openers)), image.Config.Validate())
}

func isSupported(platform v1.Platform) bool {
	return platform.OS == "linux" && platform.Architecture == "amd64"
}

func formatPlatform(platform v1.Platform) string {
	return path.Join(cmp.Or(platform.OS, "unknown"), cmp.Or(platform.Architecture, "unknown"), platform.Variant)
}

func newPlatformError(platforms ...string) error {
	return fmt.Errorf("it is built for %.200q, but hosts run linux/amd64; build it with --platform linux/amd64", strings.Join(platforms, ", "))
}

func convertConfig(config v1.Config) artifact.ImageConfig {
	converted := artifact.ImageConfig{
		Entrypoint: config.Entrypoint, Command: config.Cmd, Environment: config.Env, User: config.User, StopSignal: config.StopSignal,
	}
	if slices.Equal(config.Entrypoint, []string{""}) { // The way to remove the ENTRYPOINT of a base.
		converted.Entrypoint = nil
	}
	if config.WorkingDir != "" {
		converted.WorkingDirectory = path.Join("/", config.WorkingDir)
	}
	for _, volume := range slices.Sorted(maps.Keys(config.Volumes)) {
		converted.Volumes = append(converted.Volumes, path.Join("/", volume))
	}
	ports := map[int]bool{}
	for exposed := range config.ExposedPorts {
		if port, err := strconv.ParseUint(strings.TrimSuffix(strings.ToLower(exposed), "/tcp"), 10, 16); err == nil && port > 0 {
			ports[int(port)] = true
		}
	}
	converted.Ports = slices.Sorted(maps.Keys(ports))
	return converted
}

// readDocument takes the result of a call that opens a file or a blob.
func readDocument(input io.ReadCloser, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	defer input.Close()
	document, err := io.ReadAll(io.LimitReader(input, maxDocumentSize+1))
	if len(document) > maxDocumentSize {
		return nil, fmt.Errorf("a manifest or configuration is larger than the maximum of %d MiB", maxDocumentSize>>20)
	}
	return document, err
}

var errNoImage = errors.New("it is no container image")
