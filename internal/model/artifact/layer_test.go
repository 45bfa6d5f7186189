package artifact_test

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/model/imagefs/imagefstest"
)

type layerMember = imagefstest.Member

func importLayer(archive []byte) (*artifact.Layer, error) {
	return artifact.ImportLayer(bytes.NewReader(archive), artifact.LayerSink{PutBlob: func(string, []byte) error { return nil }})
}

func compressWithGzip(t testing.TB, content []byte) []byte {
	var output bytes.Buffer
	compressor := gzip.NewWriter(&output)
	_, err := compressor.Write(content)
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	return output.Bytes()
}

func encodeSampleLayer(t testing.TB) []byte {
	return imagefstest.EncodeLayer(t,
		layerMember{Name: "./bin/", Mode: 0o2750, UserID: 1, GroupID: 2, ModTime: 3},
		layerMember{Name: "bin/100%\xff", Content: "hello", Mode: 0o4755},
		layerMember{Name: "bin/link", Typeflag: tar.TypeLink, Linkname: "/bin/100%\xff"},
		layerMember{Name: "lib", Linkname: "usr/lib"}, layerMember{Name: "pipe", Typeflag: tar.TypeFifo},
		layerMember{Name: "null", Typeflag: tar.TypeChar}, layerMember{Name: "etc/.wh.motd"},
		layerMember{Name: "var/.wh..wh..opq"}, layerMember{Name: ".wh..wh.plnk/"})
}

const helloDigest = "2cf24dba5fb0a30e26e83b2ac5b9e29e1b161e5c1fa7425e73043362938b9824"

// TestStoredLayerFormat has the text that clusters have stored, which every later version must read.
func TestStoredLayerFormat(t *testing.T) {
	archive := encodeSampleLayer(t)
	stored := `{"version":2,"kind":"layer","diff_id":"` + artifact.ComputeDigest(archive) + `","entries":[` +
		`{"path":"bin","type":"directory","mode":1512,"uid":1,"gid":2,"mtime":3000000000},` +
		`{"path":"bin/100%25%FF","type":"file","size":5,"mode":2541},` +
		`{"path":"bin/link","type":"hardlink","target":"bin/100%25%FF"},` +
		`{"path":"lib","type":"symlink","target":"usr/lib","mode":493},{"path":"pipe","type":"pipe","mode":493},` +
		`{"path":"null","type":"device","mode":493},{"path":"etc/motd","type":"whiteout"},{"path":"var","type":"opaque"}],` +
		`"blobs":[{"digest":"` + helloDigest + `","size":5}]}`
	description, err := artifact.Parse([]byte(stored))
	require.NoError(t, err)
	half := len(archive) / 2
	for name, input := range map[string][]byte{
		"plain": archive, "gzip": compressWithGzip(t, archive), "zstd": artifact.EncodeBlob(archive),
		"two gzip members": append(compressWithGzip(t, archive[:half]), compressWithGzip(t, archive[half:])...),
		"two zstd frames":  append(artifact.EncodeBlob(archive[:half]), artifact.EncodeBlob(archive[half:])...),
	} {
		layer, err := importLayer(input)
		require.NoError(t, err, name)
		require.Equal(t, description.Layer, layer, name)
		content, err := layer.Encode()
		require.NoError(t, err)
		require.Equal(t, stored, string(content), name)
	}
}

// TestStoredImageFormat is TestStoredLayerFormat for an image.
func TestStoredImageFormat(t *testing.T) {
	stored := strings.ReplaceAll(`{"version":2,"kind":"image","layers":[{"digest":"D!","published":true},{"digest":"D!"}],"directory":"D!",`+
		`"config":{"entrypoint":["init"],"command":["serve"],"environment":["A=b"],"working_directory":"/srv","user":"node",`+
		`"stop_signal":"SIGQUIT","ports":[80],"volumes":["/data"]}}`, "D!", helloDigest)
	expected := &artifact.Image{
		Layers: []artifact.LayerReference{{Digest: helloDigest, IsPublished: true}, {Digest: helloDigest}}, Directory: helloDigest,
		Config: artifact.ImageConfig{
			Entrypoint: []string{"init"}, Command: []string{"serve"}, Environment: []string{"A=b"},
			WorkingDirectory: "/srv", User: "node", StopSignal: "SIGQUIT", Ports: []int{80}, Volumes: []string{"/data"},
		},
	}
	description, err := artifact.Parse([]byte(stored))
	require.NoError(t, err)
	require.Equal(t, expected, description.Image)
	content, err := expected.Encode()
	require.NoError(t, err)
	require.Equal(t, stored, string(content))
}

func TestInvalidLayerArchivesAreRefused(t *testing.T) {
	archive := encodeSampleLayer(t)
	compressed := compressWithGzip(t, archive)
	corrupt := bytes.Clone(compressed)
	corrupt[len(corrupt)-5] ^= 1
	var hugeHeader bytes.Buffer
	require.NoError(t, tar.NewWriter(&hugeHeader).WriteHeader(&tar.Header{Name: "a", Size: artifact.MaxTotalSize + 1}))
	encode := func(member layerMember) []byte { return imagefstest.EncodeLayer(t, member) }
	for expected, input := range map[string][]byte{
		`path "../etc/passwd" leaves the root`: encode(layerMember{Name: "a/../../etc/passwd"}),
		`path "../b" leaves the root`:          encode(layerMember{Name: "a", Typeflag: tar.TypeLink, Linkname: "../b"}),
		`path "../c" leaves the root`:          encode(layerMember{Name: "../.wh.c"}),
		`path ".." leaves the root`:            encode(layerMember{Name: "../.wh..wh..opq"}),
		`whiteout "a/.wh..." names no file`:    encode(layerMember{Name: "a/.wh..."}),
		"the root has the type symlink":        encode(layerMember{Name: ".", Linkname: "/etc"}),
		"a name of 256 bytes":                  encode(layerMember{Name: strings.Repeat("a", 256) + "/b"}),
		"unknown tar type 'V'":                 encode(layerMember{Name: "a", Typeflag: 'V'}),
		"larger than the maximum of 8 GiB":     hugeHeader.Bytes(),
		"invalid tar header":                   bytes.Repeat([]byte("text"), 1000),
		"invalid checksum":                     corrupt,
		"unexpected EOF":                       compressed[:len(compressed)/2],
		"follow the end marker":                artifact.EncodeBlob(append(bytes.Clone(archive), make([]byte, 65<<20)...)),
	} {
		_, err := importLayer(input)
		require.ErrorContains(t, err, expected)
	}
}

// endlessReader repeats its content.
type endlessReader struct {
	content []byte
	offset  int
}

func (r *endlessReader) Read(buffer []byte) (int, error) {
	count := copy(buffer, r.content[r.offset:])
	r.offset = (r.offset + count) % len(r.content)
	return count, nil
}

func TestEndlessLayerIsRefused(t *testing.T) {
	for _, name := range []string{"a", ".wh..wh.aufs"} {
		input := &endlessReader{content: imagefstest.EncodeLayer(t, layerMember{Name: name})[:512]}
		_, err := artifact.ImportLayer(input, artifact.LayerSink{})
		require.ErrorContains(t, err, "more than the maximum of 250000 files")
	}
}

func TestInvalidManifestsOfVersion2AreRefused(t *testing.T) {
	formatLayer := func(entries, blobs string) string {
		return fmt.Sprintf(`{"version":2,"kind":"layer","entries":[%s],"blobs":[%s]}`, entries, strings.ReplaceAll(blobs, "D!", `"digest":"`+helloDigest+`"`))
	}
	const file = `{"path":"a","type":"file","size":2}`
	for expected, text := range map[string]string{
		`version 3 of kind "layer" is not supported`: `{"version":3,"kind":"layer"}`,
		`version 2 of kind "" is not supported`:      `{"version":2}`,
		"not a clean relative path":                  formatLayer(`{"path":"a/../../b","type":"file"}`, ""),
		"leaves the root":                            formatLayer(`{"path":"%2E%2E/b","type":"file"}`, ""),
		"unknown type":                               formatLayer(`{"path":"a","type":"executable"}`, ""),
		"invalid mode":                               formatLayer(`{"path":"a","type":"file","mode":4096}`, ""),
		"the blobs have 3 bytes":                     formatLayer(file, `{D!,"size":3}`),
		"ends within a file":                         formatLayer(file, `{D!,"size":1},{D!,"size":1}`),
		"has the sizes 2 and 4":                      formatLayer(file+","+file+","+file, `{D!,"size":2},{D!,"size":4}`),
		"a layer of the image":                       `{"version":2,"kind":"image","directory":"../a"}`,
		"above the maximum of 128":                   `{"version":2,"kind":"image","layers":[{}` + strings.Repeat(",{}", 128) + `]}`,
		"KEY=VALUE":                                  `{"version":2,"kind":"image","config":{"environment":["=a"]}}`,
		"NUL":                                        `{"version":2,"kind":"image","config":{"command":["\u0000"]}}`,
		"port 65536":                                 `{"version":2,"kind":"image","config":{"ports":[65536]}}`,
		"configuration has":                          `{"version":2,"kind":"image"}` + strings.Repeat(" ", 1<<20),
	} {
		_, err := artifact.Parse([]byte(text))
		require.ErrorContains(t, err, expected)
	}
}

func TestLayerIsExtractedAsBlobFiles(t *testing.T) {
	store, directory := &imagefstest.Store{}, t.TempDir()
	zeros := string(make([]byte, 4<<20))
	digest, err := store.ImportLayer(bytes.NewReader(imagefstest.EncodeLayer(t,
		layerMember{Name: "setuid", Content: zeros + zeros, Mode: 0o4755}, layerMember{Name: "link", Linkname: "/etc"})))
	require.NoError(t, err)
	fetch := func(_ context.Context, digest string) ([]byte, error) { return store.GetBlob(digest), nil }
	_, err = artifact.Extract(t.Context(), fetch, digest, directory, "")
	require.NoError(t, err)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	info, err := os.Lstat(filepath.Join(directory, artifact.ComputeDigest([]byte(zeros))))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o644), info.Mode())
}

// FuzzImportLayer checks that a converted layer is valid, survives its encoding, and has the archive's content.
func FuzzImportLayer(f *testing.F) {
	archive := encodeSampleLayer(f)
	for _, input := range [][]byte{nil, archive, compressWithGzip(f, archive), artifact.EncodeBlob(archive)} {
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var blobs, expected bytes.Buffer
		layer, err := artifact.ImportLayer(bytes.NewReader(input), artifact.LayerSink{PutBlob: func(_ string, content []byte) error {
			if blobs.Write(content); blobs.Len() > 16<<20 {
				return io.ErrShortBuffer
			}
			return nil
		}})
		if err != nil {
			return
		}
		content, err := layer.Encode()
		require.NoError(t, err)
		description, err := artifact.Parse(content)
		require.NoError(t, err)
		require.Equal(t, layer, description.Layer)
		uncompressed, err := artifact.Decompress(bytes.NewReader(input))
		require.NoError(t, err)
		defer uncompressed.Close()
		members := tar.NewReader(uncompressed)
		for member, err := members.Next(); err == nil; member, err = members.Next() {
			if strings.Contains(member.Name, ".wh.") && member.Size > 0 {
				return // The content of a whiteout is omitted.
			}
			if member.Typeflag != tar.TypeXGlobalHeader {
				_, err = io.Copy(&expected, members)
				require.NoError(t, err)
			}
		}
		require.True(t, bytes.Equal(expected.Bytes(), blobs.Bytes()))
	})
}
