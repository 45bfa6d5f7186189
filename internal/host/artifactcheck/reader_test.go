package artifactcheck

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/dircache"
	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/util/checkedfile"
)

var fileContent = bytes.Repeat([]byte("0123456789"), blockSize/4)

// fixture has one extracted artifact, and stands for the controllers.
type fixture struct {
	config         Config
	key, directory string
	blobs          sync.Map
	isOffline      atomic.Bool
}

func (f *fixture) FindMissingBlobs(_ context.Context, digests []string) ([]string, error) {
	return digests, nil
}

func (f *fixture) UploadBlob(_ context.Context, digest string, data []byte) error {
	f.blobs.Store(digest, data)
	return nil
}

func (f *fixture) fetchBlob(_ context.Context, digest string) ([]byte, error) {
	if f.isOffline.Load() {
		return nil, errors.New("no controller is reachable")
	}
	data, _ := f.blobs.Load(digest)
	return artifact.DecodeBlob(digest, data.([]byte))
}

func newFixture(t *testing.T) *fixture {
	f, sourceDirectory := &fixture{}, t.TempDir()
	require.NoError(t, errors.Join(os.WriteFile(sourceDirectory+"/file", fileContent, 0o644), os.Symlink("file", sourceDirectory+"/link")))
	source, err := artifact.Scan(t.Context(), sourceDirectory, nil)
	require.NoError(t, err)
	require.NoError(t, source.Upload(t.Context(), f, nil))
	artifacts, err := dircache.Open(t.TempDir())
	require.NoError(t, err)
	f.key = "project." + source.Digest
	handle, err := artifacts.GetOrFill(t.Context(), f.key, func(directory string) error {
		_, err := artifact.Extract(t.Context(), f.fetchBlob, source.Digest, directory, "")
		return err
	})
	require.NoError(t, err)
	handle.Release()
	f.directory = handle.Path
	f.config = Config{
		Artifacts: artifacts, ManifestDirectory: t.TempDir(), ChecksumDirectory: t.TempDir(),
		FetchBlob: func(ctx context.Context, _, digest string) ([]byte, error) { return f.fetchBlob(ctx, digest) },
	}
	require.NoError(t, New(t.Context(), f.config).CheckOnce(t.Context(), f.key))
	return f
}

// readArtifact returns the first error, and fails the test for a wrong result.
func (f *fixture) readArtifact(t *testing.T, c *Checker) error {
	if _, err := c.Lstat(f.directory, "."); err != nil {
		return err
	}
	info, err := c.Lstat(f.directory, "file")
	if err != nil {
		return err
	}
	require.EqualValues(t, len(fileContent), info.Size())
	for _, offset := range []int{0, 7, blockSize, len(fileContent) - 1} {
		buffer := make([]byte, len(fileContent)-offset)
		if err := c.ReadAt(f.directory, "file", buffer, int64(offset)); err != nil {
			return err
		}
		require.Equal(t, fileContent[offset:], buffer)
	}
	target, err := c.ReadLink(f.directory, "link")
	if err != nil {
		return err
	}
	require.Equal(t, "file", target)
	entries, err := c.ReadDir(f.directory, ".")
	if err == nil {
		require.Len(t, entries, 2)
	}
	return err
}

func TestReadRepairsOrFails(t *testing.T) {
	for name, test := range map[string]struct {
		corrupt    func(path string) error
		needsBlobs bool
	}{
		"changed byte": {func(path string) error {
			return os.WriteFile(path+"/file", append(bytes.Clone(fileContent[:len(fileContent)-1]), 'x'), 0)
		}, true},
		"swapped blocks": {func(path string) error {
			return os.WriteFile(path+"/file", bytes.Join([][]byte{fileContent[blockSize : 2*blockSize], fileContent[:blockSize], fileContent[2*blockSize:]}, nil), 0)
		}, true},
		"truncation":       {func(path string) error { return os.Truncate(path+"/file", blockSize) }, true},
		"missing file":     {func(path string) error { return os.Remove(path + "/file") }, true},
		"mode of the root": {func(path string) error { return os.Chmod(path, 0o775) }, false},
		"extra file":       {func(path string) error { return os.WriteFile(path+"/extra", nil, 0o644) }, false},
		"link target":      {func(path string) error { return errors.Join(os.Remove(path+"/link"), os.Symlink("fila", path+"/link")) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			c := New(t.Context(), f.config)
			require.NoError(t, test.corrupt(f.directory))
			f.isOffline.Store(true)
			err := f.readArtifact(t, c)
			require.Equal(t, test.needsBlobs, err != nil, err)
			require.NotErrorIs(t, err, fs.ErrNotExist)
			f.isOffline.Store(false)
			require.NoError(t, f.readArtifact(t, c))
			_, err = c.Lstat(f.directory, "extra")
			require.ErrorIs(t, err, fs.ErrNotExist)
		})
	}
}

func TestModificationTimeIsThatOfTheDeploy(t *testing.T) {
	f := newFixture(t)
	c, expectedTimes := New(t.Context(), f.config), map[string]time.Time{}
	for _, name := range []string{".", "file"} {
		info, err := os.Lstat(filepath.Join(f.directory, name))
		require.NoError(t, err)
		expectedTimes[name] = info.ModTime()
		// A repair leaves this state between its writes and its end, also in the artifacts that share the file.
		require.NoError(t, os.Chtimes(filepath.Join(f.directory, name), time.Time{}, time.Now().Add(time.Hour)))
	}
	for name, expected := range expectedTimes {
		info, err := c.Lstat(f.directory, name)
		require.NoError(t, err)
		require.WithinDuration(t, expected, info.ModTime(), 0, name)
	}
}

func TestIntactArtifactIsReadableWithoutStoredChecksums(t *testing.T) {
	for name, breakChecksums := range map[string]func(f *fixture) error{
		"corrupt": func(f *fixture) error { return os.Truncate(filepath.Join(f.config.ChecksumDirectory, f.key), 40) },
		"of another format": func(f *fixture) error {
			return checkedfile.Write(filepath.Join(f.config.ChecksumDirectory, f.key), fileContent)
		},
		"missing, as is the manifest": func(f *fixture) error {
			return errors.Join(os.RemoveAll(f.config.ChecksumDirectory), os.RemoveAll(f.config.ManifestDirectory))
		},
		"not writable": func(f *fixture) error {
			return errors.Join(os.RemoveAll(f.config.ChecksumDirectory), os.WriteFile(f.config.ChecksumDirectory, nil, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.isOffline.Store(true)
			require.NoError(t, breakChecksums(f))
			require.NoError(t, f.readArtifact(t, New(t.Context(), f.config)))
		})
	}
}

func TestChecksumsAreCollectedWithTheirArtifact(t *testing.T) {
	f := newFixture(t)
	c, path := New(t.Context(), f.config), filepath.Join(f.config.ChecksumDirectory, f.key)
	require.NoError(t, c.Collect(time.Now().Add(time.Hour)))
	require.FileExists(t, path)
	require.NoError(t, errors.Join(os.RemoveAll(f.directory), c.Collect(time.Now().Add(time.Hour))))
	require.NoFileExists(t, path)
}
