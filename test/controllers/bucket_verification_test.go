package controllers_test

import (
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/artifact"
)

func TestDeployReplacesCorruptObjectsInBucket(t *testing.T) {
	t.Parallel()
	site := installBucketSite(t)
	original := site.writeApp("content")
	require.NoError(t, site.deployDirectory("web", original))
	// The second directory has another modification time: it is a new artifact that shares a blob.
	for _, directory := range []string{original, site.writeApp("content")} {
		site.waitForCacheExpiry()
		for _, key := range site.listBlobKeys() {
			_, err := site.server.PutObject(t.Context(), bucketName, key, strings.NewReader("x"), 1, minio.PutObjectOptions{})
			require.NoError(t, err)
		}
		require.NoError(t, site.deployDirectory("web", directory))
		site.waitForCacheExpiry()
		source, err := artifact.Scan(t.Context(), directory, nil)
		require.NoError(t, err)
		output := t.TempDir()
		_, err = site.host.Client.FetchArtifact(t.Context(), "default", source.Digest, output, "")
		require.NoError(t, err)
		require.Equal(t, "content", readFile(t, filepath.Join(output, "app")))
	}
}

func TestStorageQuotaCoversArtifactsOnDiskAndInBucket(t *testing.T) {
	t.Parallel()
	site := installBucketSite(t)
	controller := site.controllers[0]
	restartController := func(arguments ...string) {
		killMachines(controller)
		controller.extraArguments = arguments
		controller.startProcess()
		controller.waitUntilReady()
	}
	site.runCommand("project", "set", "default", "--max-storage", "2500KiB")
	restartController("--artifact-bucket=")
	incompressible := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
	require.NoError(t, site.deployDirectory("disk", site.writeApp(string(incompressible))))
	restartController()
	require.NoError(t, site.deployDirectory("bucket", site.writeApp(strings.Repeat("a", 1<<20))))
	require.ErrorContains(t, site.deployDirectory("excess", site.writeApp(strings.Repeat("b", 1<<20))), "storage quota")
}
