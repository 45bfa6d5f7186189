package artifact

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// extractProgram returns an extracted artifact whose executable "bin/sleep" spans two blobs.
func extractProgram(t *testing.T) (manifest *Manifest, fetch FetchFunc, directory string) {
	program, err := os.ReadFile("/bin/sleep")
	require.NoError(t, err)
	manifest = &Manifest{Version: manifestVersion, Entries: []Entry{
		{Path: "bin", Type: TypeDirectory},
		{Path: "bin/sleep", Type: TypeExecutable, Size: int64(len(program)) + 1},
		{Path: "empty", Type: TypeFile},
		{Path: "link", Type: TypeSymlink, Target: "page"},
		{Path: "page", Type: TypeFile, Size: 5},
	}}
	blobs := map[string][]byte{}
	for _, content := range [][]byte{program, []byte("\x00hello")} {
		blobs[ComputeDigest(content)] = content
		manifest.Blobs = append(manifest.Blobs, Blob{Digest: ComputeDigest(content), Size: int64(len(content))})
	}
	blobs["manifest"], err = manifest.encode()
	require.NoError(t, err)
	fetch, directory = func(_ context.Context, digest string) ([]byte, error) { return blobs[digest], nil }, t.TempDir()
	_, err = Extract(t.Context(), fetch, "manifest", directory, "")
	require.NoError(t, err)
	require.NoError(t, Verify(t.Context(), manifest, directory))
	return manifest, fetch, directory
}

func TestVerifyDetectsWhatRepairRestores(t *testing.T) {
	outside := t.TempDir()
	for name, corruptTree := range map[string]func(*os.Root) error{
		"flipped bit":       func(root *os.Root) error { return root.WriteFile("page", []byte("hellm"), 0) },
		"truncated file":    func(root *os.Root) error { return root.WriteFile("bin/sleep", nil, 0) },
		"extended file":     func(root *os.Root) error { return root.WriteFile("page", []byte("hello!"), 0) },
		"changed mode":      func(root *os.Root) error { return root.Chmod("bin/sleep", 0o644) },
		"changed name":      func(root *os.Root) error { return root.Rename("empty", "empt\xf9") },
		"missing directory": func(root *os.Root) error { return root.RemoveAll("bin") },
		"changed target":    func(root *os.Root) error { return errors.Join(root.Remove("link"), root.Symlink("pagd", "link")) },
		"changed type":      func(root *os.Root) error { return errors.Join(root.RemoveAll("bin"), root.Symlink(outside, "bin")) },
	} {
		t.Run(name, func(t *testing.T) {
			manifest, fetch, directory := extractProgram(t)
			root, err := os.OpenRoot(directory)
			require.NoError(t, err)
			defer root.Close()
			require.NoError(t, corruptTree(root))
			require.Error(t, Verify(t.Context(), manifest, directory))
			require.NoError(t, Repair(t.Context(), manifest, fetch, directory))
			require.NoError(t, Verify(t.Context(), manifest, directory))
			content, err := root.ReadFile("link")
			require.NoError(t, err)
			require.Equal(t, "hello", string(content))
			require.NoFileExists(t, filepath.Join(outside, "sleep"))
		})
	}
}

func TestRepairReplacesRunningExecutable(t *testing.T) {
	manifest, fetch, directory := extractProgram(t)
	path := filepath.Join(directory, "bin", "sleep")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)-1] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0))
	process := exec.Command(path, "60")
	require.NoError(t, process.Start())
	defer func() { _, _ = process.Process.Kill(), process.Wait() }()
	require.NoError(t, Repair(t.Context(), manifest, fetch, directory))
	require.NoError(t, Verify(t.Context(), manifest, directory))
}
