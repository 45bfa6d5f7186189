package artifact

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type memoryStore struct{ blobs sync.Map }

func (m *memoryStore) FindMissingBlobs(_ context.Context, digests []string) ([]string, error) {
	return slices.DeleteFunc(digests, func(digest string) bool {
		_, isPresent := m.blobs.Load(digest)
		return isPresent
	}), nil
}

func (m *memoryStore) UploadBlob(_ context.Context, digest string, data []byte) error {
	return m.putBlob(digest, data)
}

func (m *memoryStore) putBlob(digest string, data []byte) error {
	m.blobs.Store(digest, data)
	return nil
}

func (m *memoryStore) fetchBlob(_ context.Context, digest string) ([]byte, error) {
	data, isPresent := m.blobs.Load(digest)
	if !isPresent {
		return nil, fs.ErrNotExist
	}
	return DecodeBlob(digest, data.([]byte))
}

func writeRandomFile(t testing.TB, directory, path string, size int) {
	var seed [32]byte
	copy(seed[:], fmt.Sprint(size, path))
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(content)
	require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, path)), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(directory, path), content, 0o644))
	require.NoError(t, os.Chtimes(filepath.Join(directory, path), time.Time{}, time.Unix(1_700_000_000+int64(size), 0)))
}

func writeSmallFiles(t testing.TB, count int) string {
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	for index := range count {
		writeRandomFile(t, directory, fmt.Sprintf("modules/%d/%d.js", index/10, index), random.IntN(12_000))
	}
	return directory
}

// describeTree maps each path to its type, execute bit, content and, for a file, modification time.
func describeTree(t *testing.T, directory string) map[string]string {
	tree, fileSystem := map[string]string{}, os.DirFS(directory)
	require.NoError(t, fs.WalkDir(fileSystem, ".", func(path string, item fs.DirEntry, err error) error {
		require.NoError(t, err)
		info, err := item.Info()
		target, _ := fs.ReadLink(fileSystem, path)
		content, _ := fs.ReadFile(fileSystem, path)
		tree[path] = fmt.Sprint(info.Mode()&(fs.ModeType|0o100), target, ComputeDigest(content))
		if info.Mode().IsRegular() {
			tree[path] += info.ModTime().String()
		}
		return err
	}))
	return tree
}

func uploadDirectory(t testing.TB, directory string, store *memoryStore) (source *Source, uploadedBytes int64) {
	source, err := Scan(t.Context(), directory, func(path string, _ bool) bool { return path == ".git" })
	require.NoError(t, err)
	require.NoError(t, source.Upload(t.Context(), store, func(count, _ int64) { uploadedBytes = count }))
	return source, uploadedBytes
}

func TestDirectoryAndTarRoundTrip(t *testing.T) {
	directory := writeSmallFiles(t, 600)
	for path, size := range map[string]int{"empty": 0, "bin/server": 2*maxChunkSize + 1, "exact": maxChunkSize, "naïve name\n": 3} {
		writeRandomFile(t, directory, path, size)
	}
	require.NoError(t, os.Chmod(filepath.Join(directory, "bin/server"), 0o700))
	require.NoError(t, os.Mkdir(filepath.Join(directory, "empty-directory"), 0o700))
	require.NoError(t, os.Symlink("bin/server", filepath.Join(directory, "link")))
	expected := describeTree(t, directory)
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(t, writer.AddFS(os.DirFS(directory)))
	require.NoError(t, writer.Close())
	writeRandomFile(t, directory, ".git/config", 1)

	uploaded, imported := &memoryStore{}, &memoryStore{}
	source, _ := uploadDirectory(t, directory, uploaded)
	digest, err := ImportTar(&archive, nil, imported.putBlob)
	require.NoError(t, err)
	require.Equal(t, source.Digest, digest)
	for _, store := range []*memoryStore{uploaded, imported} {
		output := filepath.Join(t.TempDir(), "app")
		_, err := Extract(t.Context(), store.fetchBlob, digest, output, "")
		require.NoError(t, err)
		require.Equal(t, expected, describeTree(t, output))
	}
}

func TestRedeployUploadsOnlyBlobsNearChange(t *testing.T) {
	directory, store := writeSmallFiles(t, 3000), &memoryStore{}
	_, firstSize := uploadDirectory(t, directory, store)
	_, unchangedSize := uploadDirectory(t, directory, store)
	require.Zero(t, unchangedSize)
	writeRandomFile(t, directory, "modules/1/inserted.js", 777)
	_, changedSize := uploadDirectory(t, directory, store)
	require.Positive(t, changedSize)
	require.Less(t, changedSize, firstSize/4)
}

func TestUploadDetectsFileChangedAfterScan(t *testing.T) {
	directory := t.TempDir()
	writeRandomFile(t, directory, "app", 10)
	source, err := Scan(t.Context(), directory, nil)
	require.NoError(t, err)
	writeRandomFile(t, directory, "app", 11)
	require.ErrorContains(t, source.Upload(t.Context(), &memoryStore{}, nil), "changed during the upload")
}

func TestParseManifestRejectsInvalidEntries(t *testing.T) {
	link := Entry{Path: "link", Type: TypeSymlink, Target: ".."}
	for name, entries := range map[string][]Entry{
		"parent reference":    {{Path: "../x", Type: TypeFile}},
		"absolute path":       {{Path: "/x", Type: TypeFile}},
		"root":                {{Path: ".", Type: TypeSymlink, Target: ".."}},
		"file below link":     {link, {Path: "link/x", Type: TypeFile}},
		"file in link's path": {link, {Path: "link", Type: TypeFile}},
		"device":              {{Path: "x", Type: "device"}},
		"negative size":       {{Path: "x", Type: TypeFile, Size: -1}, {Path: "y", Type: TypeFile, Size: 1}},
		"missing blob":        {{Path: "x", Type: TypeFile, Size: 1}},
		"long name":           {{Path: strings.Repeat("x", 256), Type: TypeFile}},
	} {
		content, err := json.Marshal(Manifest{Version: manifestVersion, Entries: entries})
		require.NoError(t, err)
		_, err = ParseManifest(content)
		require.Error(t, err, name)
	}
}

func FuzzImportTarStaysInsideDirectory(f *testing.F) {
	f.Add("a", "..", "a/b")
	f.Add("a", "../b", "a")
	f.Add("a/b", "c", "../c")
	f.Add("./a", "b", "c/d/e")
	f.Add("a", strings.Repeat("\xe4", 2000), "b")
	f.Fuzz(func(t *testing.T, linkPath, target, filePath string) {
		var archive bytes.Buffer
		writer := tar.NewWriter(&archive)
		_ = writer.WriteHeader(&tar.Header{Typeflag: tar.TypeSymlink, Name: linkPath, Linkname: target})
		_ = writer.WriteHeader(&tar.Header{Typeflag: tar.TypeReg, Name: filePath})
		_ = writer.Close()
		store := &memoryStore{}
		digest, err := ImportTar(&archive, nil, store.putBlob)
		if err != nil {
			return
		}
		manifest, err := FetchManifest(t.Context(), store.fetchBlob, digest)
		require.NoError(t, err)
		for index, entry := range manifest.Entries {
			require.True(t, filepath.IsLocal(entry.Path))
			for _, earlier := range manifest.Entries[:index] {
				require.False(t, earlier.Type != TypeDirectory && strings.HasPrefix(entry.Path+"/", earlier.Path+"/"))
			}
		}
	})
}

func BenchmarkTwentyThousandFiles(b *testing.B) {
	directory, store := writeSmallFiles(b, 20_000), &memoryStore{}
	source, _ := uploadDirectory(b, directory, store)
	b.Run("scan", func(b *testing.B) {
		for b.Loop() {
			uploadDirectory(b, directory, store)
		}
		b.ReportMetric(float64(len(source.Manifest.Blobs)), "blobs")
	})
	extractSource := func(b *testing.B, baseDirectory string) string {
		output := b.TempDir()
		_, err := Extract(b.Context(), store.fetchBlob, source.Digest, output, baseDirectory)
		require.NoError(b, err)
		return output
	}
	for name, baseDirectory := range map[string]string{"extract": "", "link": extractSource(b, "")} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				extractSource(b, baseDirectory)
			}
		})
	}
}
