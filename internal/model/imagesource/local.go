package imagesource

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"cirrus.example/cirrus/internal/model/artifact"
)

var (
	// transportPrefixes are those of skopeo and podman. The content of a file decides how it is read.
	transportPrefixes = []string{"docker-archive:", "oci-archive:", "oci:"}
	archiveSuffixes   = []string{".tar", ".tar.gz", ".tgz", ".tar.zst", ".tar.bz2", ".tar.xz"}
)

// location is a file or directory, and the tag of one of its images or "".
type location struct{ path, tag string }

// parseLocation never takes a name such as "nginx" for a path merely because that exists, and never
// sends a mistyped path to a registry. A relative path is resolved in directory, unless that is empty.
func parseLocation(reference, directory string) (_ location, isLocal bool) {
	for _, prefix := range transportPrefixes {
		if rest, hasPrefix := strings.CutPrefix(reference, prefix); hasPrefix && !isLocal {
			reference, isLocal = rest, true
		}
	}
	resolvePath := func(name string) string {
		if filepath.IsAbs(name) {
			return name
		}
		return filepath.Join(directory, name)
	}
	volume := filepath.VolumeName(reference)
	name, tag, _ := strings.Cut(reference[len(volume):], ":")
	name = volume + name
	if _, err := os.Stat(resolvePath(reference)); err == nil {
		name, tag = reference, ""
	}
	_, layoutError := os.Stat(filepath.Join(resolvePath(name), "oci-layout"))
	isArchive := slices.ContainsFunc(archiveSuffixes, func(suffix string) bool { return strings.HasSuffix(strings.ToLower(name), suffix) })
	isPath := strings.HasPrefix(name, ".") || strings.HasPrefix(name, "/") || filepath.IsAbs(name)
	return location{resolvePath(name), tag}, isLocal || isPath || isArchive || layoutError == nil
}

// ResolvePath returns reference with its path, if it has a relative one, resolved in directory. A reference is a path if it starts
// with ".", "/" or a transport such as "oci:", has the suffix of a tar archive, or names an OCI layout. ":TAG" may follow it.
func ResolvePath(reference, directory string) string {
	found, isLocal := parseLocation(reference, directory)
	if !isLocal {
		return reference
	}
	if !filepath.IsAbs(found.path) {
		found.path = "./" + found.path
	}
	return strings.TrimSuffix(found.path+":"+found.tag, ":")
}

// fileOpener opens a file of an archive or a directory. It implements repository for an OCI layout.
type fileOpener func(name string) (io.ReadCloser, error)

func (open fileOpener) openManifest(ctx context.Context, digest v1.Hash) (io.ReadCloser, error) {
	return open.openBlob(ctx, digest)
}

func (open fileOpener) openBlob(_ context.Context, digest v1.Hash) (io.ReadCloser, error) {
	return open(path.Join("blobs", digest.Algorithm, digest.Hex))
}

func openLocal(ctx context.Context, source location) (*Image, error) {
	info, err := os.Stat(source.path)
	if err != nil {
		return nil, err
	}
	open := fileOpener(func(name string) (io.ReadCloser, error) { return os.DirFS(source.path).Open(name) })
	closeFiles := func() error { return nil }
	if !info.IsDir() {
		files, err := openArchive(ctx, source.path)
		if err != nil {
			return nil, err
		}
		open, closeFiles = files.openMember, files.close
	}
	image, id, err := readLayout(ctx, open, source.tag)
	if err != nil {
		return nil, errors.Join(err, closeFiles())
	}
	image.closeFiles = closeFiles
	image.Reference = strings.ToValidUTF8(strings.TrimSuffix(filepath.Base(source.path)+":"+source.tag, ":"), "?") + "@" + id.String()
	return image, nil
}

// readLayout prefers index.json, because the manifest.json beside it in an archive of Docker has only one platform.
func readLayout(ctx context.Context, open fileOpener, tag string) (*Image, v1.Hash, error) {
	document, err := readDocument(open("index.json"))
	if errors.Is(err, fs.ErrNotExist) {
		return readDockerArchive(open, tag)
	}
	if err != nil {
		return nil, v1.Hash{}, err
	}
	index, err := parseManifest(document)
	if err != nil {
		return nil, v1.Hash{}, err
	}
	if _, err := readDocument(open("manifest.json")); err == nil && len(index.Manifests) == 0 {
		return readDockerArchive(open, tag) // Docker 25.0 lists no image that was saved by its ID.
	}
	index.Manifests, err = selectTag(index.Manifests, tag, func(descriptor v1.Descriptor) (id string, tags []string) {
		tags = []string{descriptor.Annotations["io.containerd.image.name"], descriptor.Annotations["org.opencontainers.image.ref.name"]}
		return descriptor.Digest.Hex, slices.DeleteFunc(tags, func(tag string) bool { return tag == "" })
	})
	if err != nil {
		return nil, v1.Hash{}, err
	}
	return resolveManifest(ctx, open, manifest{Manifests: index.Manifests})
}

// dockerImage is an element of the manifest.json that `docker save` writes.
type dockerImage struct {
	Config           string
	RepoTags, Layers []string
}

func readDockerArchive(open fileOpener, tag string) (*Image, v1.Hash, error) {
	document, err := readDocument(open("manifest.json"))
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: it has neither index.json nor manifest.json; write it with docker save, and not docker export", errNoImage)
	}
	if err != nil {
		return nil, v1.Hash{}, err
	}
	var images []dockerImage
	if err := json.Unmarshal(document, &images); err != nil {
		return nil, v1.Hash{}, fmt.Errorf("parse its manifest.json: %.300s", err.Error())
	}
	images, err = selectTag(images, tag, func(image dockerImage) (string, []string) {
		if len(image.RepoTags) == 0 {
			return image.Config, []string{image.Config}
		}
		return image.Config, image.RepoTags
	})
	if err == nil {
		document, err = readDocument(open(path.Clean(images[0].Config)))
	}
	if err != nil {
		return nil, v1.Hash{}, err
	}
	id := v1.Hash{Algorithm: "sha256", Hex: artifact.ComputeDigest(document)}
	name := strings.TrimPrefix(strings.TrimSuffix(path.Base(images[0].Config), ".json"), "sha256:")
	if artifact.ValidateDigest(name) == nil && name != id.Hex {
		return nil, v1.Hash{}, fmt.Errorf("its configuration %s is corrupt: its content has digest %s", name, id)
	}
	var openers []func(context.Context) (io.ReadCloser, error)
	for _, name := range images[0].Layers {
		openers = append(openers, func(context.Context) (io.ReadCloser, error) { return open(path.Clean(name)) })
	}
	image, err := newImage(document, openers)
	return image, id, err
}

// selectTag returns at least one candidate. Several remain only if they are one image, or its variants for several platforms.
func selectTag[T any](candidates []T, tag string, describe func(T) (id string, tags []string)) (selected []T, err error) {
	allTags, ids, names := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, candidate := range candidates {
		id, tags := describe(candidate)
		name := cmp.Or(tags...)
		allTags[name] = true
		// tag may omit the registry, or the whole name.
		isMatch := func(found string) bool {
			return strings.HasSuffix("/"+found, "/"+tag) || strings.HasSuffix(found, ":"+tag)
		}
		if tag == "" || slices.ContainsFunc(tags, isMatch) {
			selected, ids[id], names[name] = append(selected, candidate), true, true
		}
	}
	tagList := strings.Join(slices.Sorted(maps.Keys(allTags)), ", ")
	switch {
	case len(candidates) == 0:
		return nil, fmt.Errorf("%w: its list of images is empty", errNoImage)
	case len(selected) == 0:
		return nil, fmt.Errorf("it has no image with the tag %.100q; its tags are %.500q", tag, tagList)
	case len(ids) > 1 && len(names) > 1:
		return nil, fmt.Errorf("it has several images; append :TAG to the path, with one of %.500q", tagList)
	}
	return selected, nil
}
