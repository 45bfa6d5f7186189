package artifact

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/model/naming"
)

// Limits of one image. MaxTotalSize applies to the sum of its layers, and MaxEntryCount to each.
const (
	MaxLayerCount      = 128
	MaxImageEntryCount = 500_000
	// maxImageManifestSize keeps each argument and variable below the kernel's limit of 128 KiB.
	maxImageManifestSize = 128 << 10
)

// Image lists the layers of an app's root and says how to run it. It has no blobs: each layer is an artifact of its own.
type Image struct {
	// Layers are in the order in which they apply.
	Layers []LayerReference `json:"layers"`
	// Directory, if set, is the digest of a further layer. It applies last, within the
	// working directory, and its files belong to the image's user.
	Directory string      `json:"directory,omitempty"`
	Config    ImageConfig `json:"config"`
}

// LayerReference names a layer of an image.
type LayerReference struct {
	Digest string `json:"digest"`
	// IsPublished means that the layer belongs to a base of the operator, and not to the image's project.
	IsPublished bool `json:"published,omitempty"`
}

// GetProject returns the project that stores the layer, given that of the image.
func (l LayerReference) GetProject(imageProject string) string {
	if l.IsPublished {
		return naming.BaseProject
	}
	return imageProject
}

// ImageConfig has the parts of an OCI image's configuration that apply to an instance.
type ImageConfig struct {
	Entrypoint []string `json:"entrypoint,omitempty"`
	Command    []string `json:"command,omitempty"`
	// Environment has entries of the form KEY=VALUE.
	Environment []string `json:"environment,omitempty"`
	// WorkingDirectory is absolute, or empty for the root.
	WorkingDirectory string `json:"working_directory,omitempty"`
	// User has the form USER[:GROUP], with names or IDs.
	User       string `json:"user,omitempty"`
	StopSignal string `json:"stop_signal,omitempty"`
	// Ports are the exposed TCP ports.
	Ports []int `json:"ports,omitempty"`
	// Volumes are absolute. Each is created as an ordinary directory if the layers lack it.
	Volumes []string `json:"volumes,omitempty"`
}

type encodedImage struct {
	header
	*Image
}

func parseImage(content []byte) (*Image, error) {
	if err := checkImageManifestSize(content); err != nil {
		return nil, err
	}
	image := &Image{}
	if err := unmarshalManifest(content, &encodedImage{Image: image}); err != nil {
		return nil, err
	}
	return image, image.validate()
}

// Encode returns the manifest, whose digest names the image.
func (i *Image) Encode() ([]byte, error) {
	content, err := marshalManifest(encodedImage{header{imageManifestVersion, kindImage}, i})
	return content, errors.Join(err, i.validate(), checkImageManifestSize(content))
}

func checkImageManifestSize(content []byte) error {
	if len(content) > maxImageManifestSize {
		return fmt.Errorf("the image's configuration has %d bytes, above the maximum of %d", len(content), maxImageManifestSize)
	}
	return nil
}

// ListLayers returns Layers, and then Directory if it is set.
func (i *Image) ListLayers() []LayerReference {
	if i.Directory == "" {
		return i.Layers
	}
	return append(slices.Clip(i.Layers), LayerReference{Digest: i.Directory})
}

// CountBaseLayers returns the number of leading layers that are published.
func (i *Image) CountBaseLayers() int {
	if index := slices.IndexFunc(i.Layers, func(layer LayerReference) bool { return !layer.IsPublished }); index >= 0 {
		return index
	}
	return len(i.Layers)
}

func (i *Image) validate() error {
	if err := CheckLayerCount(len(i.Layers)); err != nil {
		return err
	}
	for _, layer := range i.ListLayers() {
		if err := ValidateDigest(layer.Digest); err != nil {
			return fmt.Errorf("a layer of the image: %w", err)
		}
	}
	return i.Config.Validate()
}

// Validate checks the syntax of c. Its names are resolved on a host, which has the image's files.
func (c ImageConfig) Validate() error {
	hasNUL := func(text string) bool { return strings.ContainsRune(text, 0) }
	if slices.ContainsFunc(slices.Concat(c.Entrypoint, c.Command, c.Environment, []string{c.User}), hasNUL) {
		return errors.New("the image's ENTRYPOINT, CMD, ENV or USER contains a NUL character")
	}
	for _, variable := range c.Environment {
		if strings.IndexByte(variable, '=') < 1 {
			return fmt.Errorf("the image's ENV entry %.40q is not of the form KEY=VALUE", variable)
		}
	}
	for _, port := range c.Ports {
		if port < 1 || port > math.MaxUint16 {
			return fmt.Errorf("the image's EXPOSE port %d is outside the range 1 to %d", port, math.MaxUint16)
		}
	}
	for _, directory := range append([]string{cmp.Or(c.WorkingDirectory, "/")}, c.Volumes...) {
		if !path.IsAbs(directory) {
			return fmt.Errorf("the image's WORKDIR or VOLUME %.200q is not absolute", directory)
		}
		if err := validateLayerPath(cleanLayerPath(directory)); err != nil {
			return err
		}
	}
	return nil
}

// ResolveCommand returns the arguments of the first process. As in `docker run`, override replaces only CMD.
func (c ImageConfig) ResolveCommand(override []string) []string {
	if len(override) > 0 {
		return slices.Concat(c.Entrypoint, override)
	}
	return slices.Concat(c.Entrypoint, c.Command)
}

// GetDefaultPort returns the only exposed port, or zero if there are none or several.
func (c ImageConfig) GetDefaultPort() int {
	if len(c.Ports) != 1 {
		return 0
	}
	return c.Ports[0]
}

// CheckLayerCount refuses an image with too many layers.
func CheckLayerCount(count int) error {
	if count > MaxLayerCount {
		return fmt.Errorf("the image has %d layers, above the maximum of %d", count, MaxLayerCount)
	}
	return nil
}

// CheckImageLimits takes the sums over all layers.
func CheckImageLimits(entryCount int, totalSize int64) error {
	if entryCount > MaxImageEntryCount {
		return fmt.Errorf("the image's layers have more than the maximum of %d files and directories", MaxImageEntryCount)
	}
	if totalSize > MaxTotalSize {
		return fmt.Errorf("the image is larger than the maximum of %d GiB", MaxTotalSize>>30)
	}
	return nil
}
