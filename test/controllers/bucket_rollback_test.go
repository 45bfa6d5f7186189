package controllers_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/controller/controllertest"
	"cirrus.example/cirrus/test/harness"
)

// bucketSite has one controller with a bucket and a short retention, and a simulated host.
type bucketSite struct {
	*installation
	server *minio.Client
	host   *controllertest.Host
}

func installBucketSite(t *testing.T) *bucketSite {
	server := startSeaweedFS(t)
	site := installCluster(t, "8", "--artifact-bucket", server.EndpointURL().JoinPath(bucketName, "site").String(), "--garbage-retention", "2s")
	return &bucketSite{site, server, controllertest.StartHost(t, site.provisionHost("host-0"), controllertest.Hooks{})}
}

func (s *bucketSite) writeApp(content string) (directory string) {
	directory = s.t.TempDir()
	require.NoError(s.t, os.WriteFile(filepath.Join(directory, "app"), []byte(content), 0o600))
	return directory
}

func (s *bucketSite) deployDirectory(service, directory string) error {
	_, err := s.newClient().DeployDirectory(s.t.Context(), directory, &cirrusv1.DeployRequest{Service: service, Command: []string{"./app"}}, nil)
	return err
}

// listBlobKeys omits the empty objects of the health probe.
func (s *bucketSite) listBlobKeys() (keys []string) {
	for object := range s.server.ListObjectsIter(s.t.Context(), bucketName, minio.ListObjectsOptions{Prefix: "site/", Recursive: true}) {
		require.NoError(s.t, object.Err)
		if object.Size > 0 {
			keys = append(keys, object.Key)
		}
	}
	return keys
}

// waitForCacheExpiry also waits for a pass of garbage collection, which sweeps the bucket before the disk.
func (s *bucketSite) waitForCacheExpiry() {
	harness.WaitUntil(s.t, "the controller's disk has no blob", func() bool {
		paths, _ := filepath.Glob(filepath.Join(s.controllers[0].dataDir, "blobs-v1", "*", "*"))
		return len(paths) == 0
	})
}

func TestControllerWithOldDiskDeletesNothingInBucket(t *testing.T) {
	t.Parallel()
	site := installBucketSite(t)
	controller := site.controllers[0]
	require.NoError(t, site.deployDirectory("web", site.writeApp("first")))
	revertDisk := controller.saveDisk()
	require.NoError(t, site.deployDirectory("web", site.writeApp("second")))
	expectedKeys := site.listBlobKeys()

	killMachines(controller)
	site.host.Stop()
	revertDisk()
	controller.startProcess()
	controller.waitUntilReady()
	for range 2 {
		_, err := site.newClient().UploadDirectory(t.Context(), "", site.writeApp("unused"), nil)
		require.NoError(t, err)
		site.waitForCacheExpiry()
	}
	require.Equal(t, expectedKeys, site.listBlobKeys())
}
