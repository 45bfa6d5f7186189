package imagesource_test

import (
	"archive/tar"
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/model/imagefs/imagefstest"
	"cirrus.example/cirrus/internal/model/imagesource"
	"cirrus.example/cirrus/internal/model/imagesource/imagesourcetest"
)

func encodeLayer(t *testing.T, content string) []byte {
	return imagefstest.EncodeLayer(t, imagefstest.Member{Name: "file", Content: content})
}

// newImage returns an image whose user and only file have the given text.
func newImage(t *testing.T, architecture, text string) v1.Image {
	return imagesourcetest.NewImageFor(t, architecture, v1.Config{User: text}, encodeLayer(t, text))
}

func newIndex(t *testing.T, architectures ...string) v1.ImageIndex {
	var index v1.ImageIndex = empty.Index
	for _, architecture := range architectures {
		platform, err := v1.ParsePlatform("linux/" + architecture)
		require.NoError(t, err)
		descriptor := v1.Descriptor{Platform: platform}
		index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: newImage(t, platform.Architecture, architecture), Descriptor: descriptor})
	}
	return index
}

func discardBlob(string, []byte) error { return nil }

func requireLayers(t *testing.T, image *imagesource.Image, text string) {
	require.Equal(t, text, image.Config.User)
	for _, layer := range image.Layers {
		input, err := layer.Open(t.Context())
		require.NoError(t, err)
		converted, err := artifact.ImportLayer(input, artifact.LayerSink{PutBlob: discardBlob})
		require.NoError(t, err)
		require.NoError(t, input.Close())
		require.Equal(t, artifact.ComputeDigest(encodeLayer(t, text)), converted.DiffID)
		require.Equal(t, converted.DiffID, layer.DiffID)
	}
}

func requireImage(t *testing.T, reference, text string) {
	t.Helper()
	image, err := imagesource.Open(t.Context(), reference)
	require.NoError(t, err)
	require.NotEmpty(t, image.Layers)
	requireLayers(t, image, text)
	require.NoError(t, image.Close())
}

func requireRefusal(t *testing.T, reference, expected string) {
	t.Helper()
	_, err := imagesource.Open(t.Context(), reference)
	require.ErrorContains(t, err, expected)
}

func writeFile(t *testing.T, name string, content []byte) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func writeLayout(t *testing.T, indexesByTag map[string]v1.ImageIndex) string {
	directory := t.TempDir()
	output, err := layout.Write(directory, empty.Index)
	require.NoError(t, err)
	for tag, index := range indexesByTag {
		require.NoError(t, output.AppendIndex(index, layout.WithAnnotations(map[string]string{"org.opencontainers.image.ref.name": tag})))
	}
	return directory
}

// encodeOldArchive has the layout of Docker before version 25, which stores a repeated layer as a symbolic link.
func encodeOldArchive(t *testing.T, text string) []byte {
	layer := encodeLayer(t, text)
	config, err := imagesourcetest.NewImage(t, v1.Config{User: text}, layer, layer).RawConfigFile()
	require.NoError(t, err)
	configName := artifact.ComputeDigest(config) + ".json"
	manifest, err := json.Marshal(tarball.Manifest{{Config: configName, Layers: []string{"a/layer.tar", "b/layer.tar"}}})
	require.NoError(t, err)
	type member = imagefstest.Member
	return imagefstest.EncodeLayer(t, member{Name: "a/"}, member{Name: "a/VERSION", Content: "1.0"}, member{Name: "a/layer.tar", Content: string(layer)},
		member{Name: "b/layer.tar", Typeflag: tar.TypeSymlink, Linkname: "../a/layer.tar"},
		member{Name: configName, Content: string(config)}, member{Name: "manifest.json", Content: string(manifest)})
}

func TestArchivesAsUsersSaveThem(t *testing.T) {
	layoutDirectory := writeLayout(t, map[string]v1.ImageIndex{"latest": newIndex(t, "arm64", "amd64")})
	compressedLayout, err := exec.Command("tar", "-cz", "-C", layoutDirectory, ".").Output()
	require.NoError(t, err)
	archive := readFile(t, imagesourcetest.WriteArchive(t, newImage(t, "amd64", "amd64")))
	const endMarkerSize = 1024
	emptyIndex := imagefstest.EncodeLayer(t, imagefstest.Member{Name: "index.json", Content: `{"schemaVersion":2,"manifests":null}`})
	compressWithBzip2 := exec.Command("python3", "-c", "import bz2, sys; sys.stdout.buffer.write(bz2.compress(sys.stdin.buffer.read()))")
	compressWithBzip2.Stdin = bytes.NewReader(archive)
	bzip2Archive, err := compressWithBzip2.Output()
	require.NoError(t, err)
	for name, content := range map[string][]byte{
		"image.tar.bz2": bzip2Archive, "empty-index.tar": slices.Concat(archive[:len(archive)-endMarkerSize], emptyIndex),
		"skippable-frame.tar.zst": append([]byte("\x50\x2a\x4d\x18\x00\x00\x00\x00"), artifact.EncodeBlob(archive)...),
		"image.tar":               archive, "no suffix: plain": archive, "image.tar.zst": artifact.EncodeBlob(archive),
		"old.tar": encodeOldArchive(t, "amd64"), "layout.tgz": compressedLayout,
	} {
		path := writeFile(t, name, content)
		requireImage(t, path, "amd64")
		requireImage(t, "docker-archive:"+path, "amd64")
		image, digests, err := imagesource.ImportArchive(t.Context(), bytes.NewReader(content), discardBlob)
		require.NoError(t, err, name)
		require.Equal(t, "amd64", image.Config.User)
		require.Len(t, digests, len(image.Layers))
	}
	requireImage(t, layoutDirectory, "amd64")
}

func TestArchiveFromAPipe(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	_, err = writer.Write(encodeOldArchive(t, "piped"))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	requireImage(t, fmt.Sprint("/dev/fd/", reader.Fd()), "piped")
}

func TestTagSelectsOneOfSeveralImages(t *testing.T) {
	directory := writeLayout(t, map[string]v1.ImageIndex{"first": newIndex(t, "amd64/v3", "amd64"), "second": newIndex(t, "amd64/v2")})
	requireRefusal(t, directory, `append :TAG to the path, with one of "first, second"`)
	requireRefusal(t, directory+":third", `no image with the tag "third"`)
	requireImage(t, directory+":first", "amd64")
	requireImage(t, "oci:"+directory+":second", "amd64/v2")

	path := filepath.Join(t.TempDir(), "images.tar")
	require.NoError(t, tarball.MultiRefWriteToFile(path, map[name.Reference]v1.Image{
		name.MustParseReference("localhost/web:1"): newImage(t, "amd64", "1"), name.MustParseReference("localhost/web:2"): newImage(t, "amd64", "2"),
	}))
	requireRefusal(t, path, "several images")
	requireImage(t, path+":web:2", "2")
	requireImage(t, path+":1", "1")
}

func TestUnusableFilesAreExplained(t *testing.T) {
	archive := encodeOldArchive(t, "text")
	for expected, path := range map[string]string{
		`built for "linux/arm64", but hosts run linux/amd64`: imagesourcetest.WriteArchive(t, newImage(t, "arm64", "")),
		`built for "linux/arm64, linux/arm/v7"`:              writeLayout(t, map[string]v1.ImageIndex{"latest": newIndex(t, "arm64", "arm/v7")}),
		"compressed with xz":                                 writeFile(t, "image.tar.xz", []byte("\xfd7zXZ\x00content")),
		"not docker export":                                  writeFile(t, "export.tar", encodeLayer(t, "")),
		"no complete tar archive: unexpected EOF":            writeFile(t, "truncated.tar", archive[:len(archive)/2]),
		"no complete tar archive: archive/tar":               writeFile(t, "text.tar", bytes.Repeat([]byte("text"), 1000)),
		"is corrupt":                                         writeFile(t, "corrupt.tar", bytes.Replace(archive, []byte(`"text"`), []byte(`"test"`), 1)),
		"its list of images is empty":                        writeLayout(t, nil),
		"no such file":                                       filepath.Join(t.TempDir(), "missing.tar"),
	} {
		requireRefusal(t, path, expected)
	}
	_, _, err := imagesource.ImportArchive(t.Context(), bytes.NewReader(bytes.Replace(archive, []byte("text\x00"), []byte("test\x00"), 1)), discardBlob)
	require.ErrorContains(t, err, "layer 1")
}

func TestOnlyPathsAreResolved(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "nginx"), 0o700))
	require.NoError(t, os.Rename(writeLayout(t, nil), filepath.Join(directory, "layout")))
	for reference, expected := range map[string]string{
		"nginx": "nginx", "localhost:5000/web:1": "localhost:5000/web:1", "/srv/image": "/srv/image",
		"missing.tar": directory + "/missing.tar", "./nginx": directory + "/nginx",
		"layout:v1": directory + "/layout:v1", "oci:other:v1": directory + "/other:v1",
	} {
		require.Equal(t, expected, imagesource.ResolvePath(reference, directory))
	}
}

func TestConfigurationIsConverted(t *testing.T) {
	image, err := imagesource.Open(t.Context(), imagesourcetest.WriteArchive(t, imagesourcetest.NewImage(t, v1.Config{
		Entrypoint: []string{""}, Cmd: []string{"serve"}, Env: []string{"A=b"}, WorkingDir: "srv/", User: "node", StopSignal: "SIGINT",
		ExposedPorts: map[string]struct{}{"80": {}, "80/tcp": {}, "53/udp": {}}, Volumes: map[string]struct{}{"data/": {}},
	})))
	require.NoError(t, err)
	defer image.Close()
	require.Equal(t, artifact.ImageConfig{
		Command: []string{"serve"}, Environment: []string{"A=b"}, WorkingDirectory: "/srv", User: "node", StopSignal: "SIGINT", Ports: []int{80},
		Volumes: []string{"/data"},
	}, image.Config)
}

func TestTagIsResolvedOnce(t *testing.T) {
	t.Setenv("DOCKER_CONFIG", t.TempDir())
	server := httptest.NewServer(registry.New(registry.Logger(log.New(io.Discard, "", 0))))
	defer server.Close()
	tag, err := name.NewTag(strings.TrimPrefix(server.URL, "http://") + "/web:latest")
	require.NoError(t, err)
	index := newIndex(t, "arm64", "amd64")
	require.NoError(t, remote.WriteIndex(tag, index))
	image, err := imagesource.Open(t.Context(), tag.String())
	require.NoError(t, err)
	digest, err := index.Digest()
	require.NoError(t, err)
	require.Equal(t, tag.String()+"@"+digest.String(), image.Reference)

	require.NoError(t, remote.Write(tag, newImage(t, "amd64", "moved")))
	requireLayers(t, image, "amd64")
	requireImage(t, image.Reference, "amd64")
	requireImage(t, "docker://"+tag.String(), "moved")
}

func TestPodmanLoginAppliesBesideADockerConfiguration(t *testing.T) {
	handler, requiresLogin := registry.New(registry.Logger(log.New(io.Discard, "", 0))), atomic.Bool{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, password, _ := r.BasicAuth(); requiresLogin.Load() && password != "password" {
			w.Header().Set("WWW-Authenticate", "Basic")
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		handler.ServeHTTP(w, r)
	}))
	defer server.Close()
	tag, err := name.NewTag(strings.TrimPrefix(server.URL, "http://") + "/web:latest")
	require.NoError(t, err)
	require.NoError(t, remote.Write(tag, newImage(t, "amd64", "private")))
	requiresLogin.Store(true)
	t.Setenv("DOCKER_CONFIG", filepath.Dir(writeFile(t, "config.json", []byte(`{"auths": {}}`))))
	requireRefusal(t, tag.String(), "docker login")
	auth := base64.StdEncoding.EncodeToString([]byte("user:password"))
	t.Setenv("REGISTRY_AUTH_FILE", writeFile(t, "auth.json", fmt.Appendf(nil, `{"auths": {%q: {"auth": %q}}}`, tag.RegistryStr(), auth)))
	requireImage(t, tag.String(), "private")
}
