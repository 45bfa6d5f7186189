package controllers_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
	"cirrus.example/cirrus/internal/model/imagefs/imagefstest"
	"cirrus.example/cirrus/internal/model/imagesource/imagesourcetest"
	"cirrus.example/cirrus/test/harness"
)

// writeTestImage returns an archive whose first layer has the test app. Each further layer has one file.
func writeTestImage(t *testing.T, contents ...string) string {
	sandboxtest.SkipWithoutArtifactFilesystem(t)
	layers := [][]byte{imagefstest.EncodeLayer(t, imagefstest.Member{Name: "testapp", Content: readFile(t, harness.BuildProgram(t, "bench/testapp"))})}
	for _, content := range contents {
		layers = append(layers, imagefstest.EncodeLayer(t, imagefstest.Member{Name: "file", Content: content}))
	}
	return imagesourcetest.WriteArchive(t, imagesourcetest.NewImage(t, v1.Config{Cmd: []string{"/testapp"}}, layers...))
}

func TestImagesWaitForTheEndOfARollingUpgrade(t *testing.T) {
	t.Parallel()
	site, released, image := newInstallation(t), harness.BuildRelease(t, harness.ThirdRelease), writeTestImage(t)
	site.executable = released
	site.createFirstController("controller-0", "init", "--domain", "localhost", "--shards", "8")
	site.joinNode(pki.RoleController, "controller-1")
	site.joinNode(pki.RoleController, "controller-2")
	host, router := site.joinNode(pki.RoleHost, "host-0"), site.joinNode(pki.RoleRouter, "router-0")
	restartAs := func(node *machine, executable string) {
		node.stopProcess(syscall.SIGTERM)
		site.executable = executable
		node.startProcess()
		site.executable = ""
	}
	site.executable = ""
	require.ErrorContains(t, site.tryCommand("deploy", "web", "--image", image), "a release without images")
	// The host is first, so its record is written by a controller that omits its format version.
	for _, node := range append([]*machine{host}, site.controllers[:2]...) {
		restartAs(node, "")
		node.waitUntilReady()
	}
	require.ErrorContains(t, site.tryCommand("deploy", "web", "--image", image), "controller-2")
	restartAs(site.controllers[2], "")
	site.controllers[2].waitUntilReady()
	harness.WaitUntil(t, "the host's record has its format version", func() bool {
		err := site.tryCommand("deploy", "failing", "--image", image, "--", "/missing")
		return !strings.Contains(err.Error(), "earlier release")
	})

	// A failed deploy has not raised the format version, so a downgrade still works.
	restartAs(host, released)
	host.waitUntilReady()
	require.ErrorContains(t, site.tryCommand("deploy", "web", "--image", image), "host-0")
	require.ErrorContains(t, site.tryCommand("deploy", "web", harness.BuildTestApp(t), "--port", "3000", "--", "./testapp"), "host-0")
	restartAs(host, "")
	host.waitUntilReady()
	site.runCommand("deploy", "web", "--image", image)
	router.waitForAppInfo("web")

	restartAs(site.controllers[2], released)
	require.Error(t, site.controllers[2].wait())
	require.Contains(t, readFile(t, site.controllers[2].dataDir+".log"), "the store has format version 2")
	restartAs(host, released)
	harness.WaitUntil(t, "the host is refused", func() bool {
		logs := readFile(t, site.controllers[0].dataDir+".log") + readFile(t, site.controllers[1].dataDir+".log")
		return strings.Contains(logs, "host host-0 cannot run the services of this cluster")
	})
	host.waitForProblem("waiting for a controller")
}

func TestImagesInABucketAreCollectedBackedUpAndRestored(t *testing.T) {
	t.Parallel()
	server := startSeaweedFS(t)
	site := installCluster(t, "8", "--artifact-bucket", server.EndpointURL().JoinPath(bucketName, "cirrus").String(), "--garbage-retention", "5s")
	site.joinNode(pki.RoleHost, "host-0")
	site.runCommand("project", "set", "team")
	site.runCommand("base", "add", "app", writeTestImage(t))
	image := writeTestImage(t, "shared", "kept")
	site.runCommand("deploy", "deleted", "--project", "team", "--image", writeTestImage(t, "shared", "deleted"))
	site.runCommand("deploy", "web", "--project", "team", "--image", image)
	site.runCommand("delete", "deleted", "--project", "team")
	harness.WaitUntil(t, "the project has one image and two layers, and only in the bucket", func() bool {
		objectCount := 0
		for object := range server.ListObjectsIter(t.Context(), bucketName, minio.ListObjectsOptions{Recursive: true}) {
			require.NoError(t, object.Err)
			if object.Size > 0 && strings.Contains(object.Key, "/blobs-v1/") && !strings.Contains(object.Key, "/_bases/") {
				objectCount++
			}
		}
		paths, _ := filepath.Glob(filepath.Join(site.controllers[0].dataDir, "blobs-v1", "*", "*"))
		return objectCount == 5 && len(paths) == 0
	})
	backupPath, keyFlag := filepath.Join(site.directory, "cirrus.backup"), "--key-file="+filepath.Join(site.directory, "backup.key")
	site.runCommand("backup", backupPath, keyFlag)

	restored := newInstallation(t)
	restored.controllerArguments = []string{"--garbage-retention", "1s"}
	site.controllers[0].stopProcess(syscall.SIGKILL)
	restored.createFirstController("restored-0", "restore", backupPath, keyFlag)
	// Each sweep of a marker proves a pass of the collector, which takes three to delete an unreferenced layer.
	for range 4 {
		marker := filepath.Join(restored.controllers[0].dataDir, "blobs-v1", "_bases", "marker")
		require.NoError(t, os.WriteFile(marker, nil, 0o600))
		harness.WaitUntil(t, "the collector has deleted the marker", func() bool {
			_, err := os.Stat(marker)
			return err != nil
		})
	}
	restored.joinNode(pki.RoleHost, "host-1")
	restored.joinNode(pki.RoleRouter, "router-1").waitForAppInfo("web.team")
	output, err := restored.newCommand("deploy", "other", "--project", "team", "--image", image).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "1 in a base, 2 already uploaded, 0 new")
}
