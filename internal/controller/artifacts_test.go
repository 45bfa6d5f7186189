package controller_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"math"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/controller"
	"cirrus.example/cirrus/internal/controller/controllertest"
	"cirrus.example/cirrus/test/harness"
)

func (c *testCluster) waitForBlobCount(count int) {
	for index := range c.configs {
		harness.WaitUntil(c.t, "the controller has the expected blobs", func() bool { return len(c.listBlobPaths(index)) == count })
	}
}

func shortenRetention(_ int, config *controller.Config) {
	config.GarbageRetention = time.Second
}

func TestCorruptBlobIsNeverServedAndIsRepaired(t *testing.T) {
	c := startCluster(t, clusterOptions{controllerCount: 3, configure: shortenRetention})
	c.deployApp("web", "content")
	c.waitForBlobCount(2)
	for _, path := range append(c.listBlobPaths(0), c.listBlobPaths(1)...) {
		require.NoError(t, os.WriteFile(path, []byte("corrupt"), 0o600))
	}
	require.Equal(t, "content", c.fetchApp("web"))
	for _, path := range c.listBlobPaths(0) {
		require.NoError(t, os.RemoveAll(path))
	}
	c.waitForBlobCount(2)
}

func TestGarbageCollectionKeepsReferencedArtifacts(t *testing.T) {
	c := startCluster(t, clusterOptions{controllerCount: 3, configure: shortenRetention})
	c.deployApp("kept", "kept")
	c.deployApp("deleted", "deleted")
	require.NoError(t, getError(c.api.UploadDirectory(t.Context(), "", writeApp(t, "never deployed"), nil)))
	require.NoError(t, getError(c.api.DeleteService(t.Context(), &cirrusv1.DeleteServiceRequest{Service: "deleted"})))
	c.waitForBlobCount(2)
	require.Equal(t, "kept", c.fetchApp("kept"))
}

// outlastRetention is a build during which the collector, with shortenRetention, can mark an artifact and delete it.
func outlastRetention(context.Context, *hostv1.BuildSnapshotRequest) (*hostv1.BuildFailure, error) {
	time.Sleep(4 * time.Second)
	return nil, nil
}

func TestDeployThatOutlastsTheRetentionKeepsItsArtifact(t *testing.T) {
	c := startCluster(t, clusterOptions{configure: shortenRetention, hooks: controllertest.Hooks{OnBuild: outlastRetention}})
	require.Equal(t, "r1", c.deployApp("web", "content"))
	require.Equal(t, "content", c.fetchApp("web"))
}

func TestDeployUploadsCollectedBlobsAgain(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	uploadCount := 0
	_, err := c.api.DeployDirectory(t.Context(), writeApp(t, "content"), newDeployRequest("web"), func(message string) {
		if !strings.HasPrefix(message, "uploaded") {
			return
		}
		if uploadCount++; uploadCount == 1 {
			for _, path := range c.listBlobPaths(0) {
				assert.NoError(t, os.Remove(path))
			}
		}
	})
	require.NoError(t, err)
	require.Greater(t, uploadCount, 1)
	require.Equal(t, "content", c.fetchApp("web"))
}

func TestFullDisksOnMajorityRejectDeploy(t *testing.T) {
	c := startCluster(t, clusterOptions{controllerCount: 3})
	fillDisk := func(index int) {
		c.stops[index]()
		c.configs[index].ReservedDiskBytes = math.MaxInt64
		c.startController(index)
		c.waitForController(index)
	}
	c.api = c.newClient(c.secrets.AdminToken, c.configs[0])
	fillDisk(2)
	c.deployApp("web", "one")
	fillDisk(1)
	_, err := c.api.DeployDirectory(t.Context(), writeApp(t, "two"), newDeployRequest("web"), nil)
	requireError(t, err, connect.CodeResourceExhausted, "disk is full")
	require.Equal(t, "one", c.fetchApp("web"))
	require.NoError(t, getError(c.api.Deploy(t.Context(), &cirrusv1.DeployRequest{Service: "web"})), "a change without an upload needs no space")
}

func TestDeployWithTarAndJSON(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	post := func(path, contentType, token string, body io.Reader) (int, map[string]any) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+c.configs[0].APIListen+path, body)
		require.NoError(t, err)
		request.Header = http.Header{"Content-Type": {contentType}, "Authorization": {"Bearer " + token}}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		var result map[string]any
		require.NoError(t, json.NewDecoder(response.Body).Decode(&result))
		return response.StatusCode, result
	}
	const deployPath, formType = "/cirrus.v1.CirrusService/Deploy", "application/x-www-form-urlencoded"
	archive, err := exec.Command("tar", "-cz", "-C", writeApp(t, "content"), ".").Output()
	require.NoError(t, err)
	status, _ := post("/v1/artifacts", formType, "wrong", bytes.NewReader(archive))
	require.Equal(t, http.StatusUnauthorized, status)
	status, _ = post("/v1/artifacts", formType, c.secrets.AdminToken, strings.NewReader("not an archive"))
	require.Equal(t, http.StatusBadRequest, status)
	_, uploaded := post("/v1/artifacts", formType, c.secrets.AdminToken, bytes.NewReader(archive))

	body := `{"service": "web", "artifact_digest": "` + uploaded["artifactDigest"].(string) + `", "command": ["./app"], "settings": {"idleTimeout": "1.5s"}}`
	status, result := post(deployPath, "application/json", c.secrets.AdminToken, strings.NewReader(strings.Replace(body, "idleTimeout", "idleTimout", 1)))
	require.Equal(t, http.StatusBadRequest, status)
	require.Contains(t, result["message"], "idleTimout")
	_, result = post(deployPath, "application/json", c.secrets.AdminToken, strings.NewReader(body))
	require.Equal(t, "r1", result["revision"])
	require.Equal(t, "content", c.fetchApp("web"))
}
