package controller_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"testing"

	"connectrpc.com/connect"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/controller/controllertest"
	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/model/imagefs/imagefstest"
	"cirrus.example/cirrus/internal/model/imagesource/imagesourcetest"
	"cirrus.example/cirrus/internal/model/naming"
)

func encodeLayer(t *testing.T, content string) []byte {
	return imagefstest.EncodeLayer(t, imagefstest.Member{Name: "file", Content: content})
}

// writeImage returns an archive with a layer for each content. The image has one blob, and each layer has two.
func writeImage(t *testing.T, contents ...string) string {
	var layers [][]byte
	for _, content := range contents {
		layers = append(layers, encodeLayer(t, content))
	}
	return imagesourcetest.WriteArchive(t, imagesourcetest.NewImage(t, v1.Config{Cmd: []string{"/file"}}, layers...))
}

// deployImage returns the lines of progress.
func deployImage(t *testing.T, api *client.Client, service, path string) (string, error) {
	var progress strings.Builder
	_, err := api.DeployImage(t.Context(), "", &cirrusv1.DeployRequest{Service: service, Image: path}, func(line string) { fmt.Fprintln(&progress, line) })
	return progress.String(), err
}

func requireDeploy(t *testing.T, api *client.Client, service, expectedProgress string, contents ...string) {
	t.Helper()
	progress, err := deployImage(t, api, service, writeImage(t, contents...))
	require.NoError(t, err)
	require.Contains(t, progress, expectedProgress)
}

// fetchLayers downloads the service's image as a host does, and returns the content of each layer.
func (c *testCluster) fetchLayers(project, service string) (contents []string) {
	fetchBlob := func(project, digest string) []byte {
		content, err := c.hosts[0].Client.FetchBlob(c.t.Context(), project, digest)
		require.NoError(c.t, err)
		return content
	}
	status, err := c.api.GetService(c.t.Context(), &cirrusv1.GetServiceRequest{Project: project, Service: service})
	require.NoError(c.t, err)
	image, err := artifact.Parse(fetchBlob(project, status.Revision.ArtifactDigest))
	require.NoError(c.t, err)
	for _, reference := range image.Image.ListLayers() {
		layer, err := artifact.Parse(fetchBlob(reference.GetProject(project), reference.Digest))
		require.NoError(c.t, err)
		contents = append(contents, string(fetchBlob(reference.GetProject(project), layer.Layer.Blobs[0].Digest)))
	}
	return contents
}

func (c *testCluster) newTenant(project string) *client.Client {
	require.NoError(c.t, getError(c.api.SetProject(c.t.Context(), &cirrusv1.SetProjectRequest{Name: project})))
	token, err := c.api.CreateToken(c.t.Context(), &cirrusv1.CreateTokenRequest{Project: project, Scope: "deploy"})
	require.NoError(c.t, err)
	return c.newClient(token.Secret, c.configs...)
}

func TestLayersAreSharedRepairedAndCollected(t *testing.T) {
	c := startCluster(t, clusterOptions{controllerCount: 3, configure: shortenRetention})
	requireDeploy(t, c.api, "deleted", "0 already uploaded, 2 new", "shared", "first")
	requireDeploy(t, c.api, "kept", "1 already uploaded, 2 new", "shared", "second", "shared again")
	require.NoError(t, getError(c.api.DeleteService(t.Context(), &cirrusv1.DeleteServiceRequest{Service: "deleted"})))
	c.waitForBlobCount(7)
	for _, path := range c.listBlobPaths(0) {
		require.NoError(t, os.RemoveAll(path))
	}
	c.waitForBlobCount(7)
	require.Equal(t, []string{"shared", "second", "shared again"}, c.fetchLayers("default", "kept"))
	require.NoError(t, getError(c.api.DeleteService(t.Context(), &cirrusv1.DeleteServiceRequest{Service: "kept"})))
	c.waitForBlobCount(0)
}

func TestDeployThatOutlastsTheRetentionKeepsItsLayers(t *testing.T) {
	c := startCluster(t, clusterOptions{configure: shortenRetention, hooks: controllertest.Hooks{OnBuild: outlastRetention}})
	requireDeploy(t, c.api, "web", "", "repeated", "repeated")
	require.Equal(t, []string{"repeated", "repeated"}, c.fetchLayers("default", "web"))
}

func TestDeployUploadsLostLayersAgain(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	require.NoError(t, getError(c.api.AddBase(t.Context(), "base", writeImage(t, "public"), nil)))
	requireDeploy(t, c.api, "web", "1 in a base, 0 already uploaded, 1 new", "public", "private")
	for _, path := range c.listBlobPaths(0) {
		require.NoError(t, os.RemoveAll(path))
	}
	requireDeploy(t, c.api, "web", "0 in a base, 0 already uploaded, 2 new", "public", "private")
	require.Equal(t, []string{"public", "private"}, c.fetchLayers("default", "web"))
}

func TestOneCommandReplacesAllCorruptLayers(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	contents := strings.Fields("a b c d e f g h")
	for _, upload := range []func(){
		func() { requireDeploy(t, c.api, "web", "", contents...) },
		func() {
			require.NoError(t, getError(c.api.AddBase(t.Context(), "base", writeImage(t, contents...), nil)))
		},
	} {
		upload()
		for _, path := range c.listBlobPaths(0) {
			require.NoError(t, os.WriteFile(path, []byte("corrupt"), 0o600))
		}
		upload()
	}
	requireDeploy(t, c.api, "web", "8 in a base", contents...)
	require.Equal(t, contents, c.fetchLayers("default", "web"))
}

func TestProjectsShareOnlyBases(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	first, second := c.newTenant("first"), c.newTenant("second")
	requireError(t, getError(first.AddBase(t.Context(), "base", writeImage(t, "public"), nil)), connect.CodePermissionDenied, "")
	require.NoError(t, getError(c.api.AddBase(t.Context(), "base", writeImage(t, "public"), nil)))
	requireDeploy(t, first, "web", "1 in a base, 0 already uploaded, 1 new", "public", "private")
	bases, err := second.ListBases(t.Context(), &cirrusv1.ListBasesRequest{})
	require.NoError(t, err)
	require.Equal(t, artifact.ComputeDigest(encodeLayer(t, "public")), bases.Bases[0].Layers[0].DiffId)

	// Knowing the digests of the first project gives the second nothing.
	request := &cirrusv1.FindLayersRequest{DiffIds: []string{artifact.ComputeDigest(encodeLayer(t, "private"))}}
	found, err := first.FindLayers(t.Context(), request)
	require.NoError(t, err)
	for _, isPublished := range []bool{false, true} {
		content, err := (&artifact.Image{Layers: []artifact.LayerReference{{Digest: found.Layers[0].Digest, IsPublished: isPublished}}}).Encode()
		require.NoError(t, err)
		upload := &cirrusv1.UploadBlobRequest{Digest: artifact.ComputeDigest(content), Data: artifact.EncodeBlob(content)}
		require.NoError(t, getError(second.UploadBlob(t.Context(), upload)))
		deploy := &cirrusv1.DeployRequest{Service: "web", Image: "guessed", ArtifactDigest: upload.Digest, Command: []string{"/file"}}
		requireError(t, getError(second.Deploy(t.Context(), deploy)), connect.CodeAborted, "incomplete")
		upload.Project = naming.BaseProject
		requireError(t, getError(second.UploadBlob(t.Context(), upload)), connect.CodePermissionDenied, "")
	}
	requireDeploy(t, second, "web", "1 in a base, 0 already uploaded, 1 new\nread 7 B of new layers, and uploaded the 7 B", "public", "private")
}

func TestRemovedBaseStaysWhileARevisionUsesIt(t *testing.T) {
	c := startCluster(t, clusterOptions{configure: shortenRetention})
	require.NoError(t, getError(c.api.AddBase(t.Context(), "kept", writeImage(t, "kept"), nil)))
	require.NoError(t, getError(c.api.AddBase(t.Context(), "removed", writeImage(t, "used", "unused"), nil)))
	requireDeploy(t, c.api, "web", "1 in a base", "used")
	require.NoError(t, getError(c.api.DeleteBase(t.Context(), &cirrusv1.DeleteBaseRequest{Name: "removed"})))
	requireError(t, getError(c.api.DeleteBase(t.Context(), &cirrusv1.DeleteBaseRequest{Name: "removed"})), connect.CodeNotFound, "removed")
	c.waitForBlobCount(6)
	require.Equal(t, []string{"used"}, c.fetchLayers("default", "web"))
	requireDeploy(t, c.api, "other", "1 in a base, 0 already uploaded, 1 new", "kept", "used")
}

func TestStorageQuotaCountsEachLayerOnceAndNoBase(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	tenant := c.newTenant("acme")
	require.NoError(t, getError(c.api.SetProject(t.Context(), &cirrusv1.SetProjectRequest{Name: "acme", Quota: &cirrusv1.Quota{MaxStorageBytes: new(int64(3 << 19))}})))
	generateContent := func(seed byte) string {
		content := make([]byte, 1<<20)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
		return string(content)
	}
	require.NoError(t, getError(c.api.AddBase(t.Context(), "base", writeImage(t, generateContent(0)), nil)))
	requireDeploy(t, tenant, "first", "", generateContent(0), generateContent(1), "first")
	requireDeploy(t, tenant, "second", "", generateContent(0), generateContent(1), "second")
	requireError(t, getError(deployImage(t, tenant, "third", writeImage(t, generateContent(2)))), connect.CodeResourceExhausted, "storage quota")
}

func TestCommandAndImageAreInherited(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	requireRevision := func(hasImage bool, command ...string) {
		t.Helper()
		revision := c.getService("web").Revision
		require.Equal(t, command, revision.Command)
		require.Equal(t, hasImage, strings.HasPrefix(revision.Image, "image.tar@sha256:"))
	}
	update := func(request *cirrusv1.DeployRequest) error {
		request.Service = "web"
		return getError(c.api.DeployRevision(t.Context(), request, nil))
	}
	c.deployApp("web", "content")
	directoryDigest := c.getService("web").Revision.ArtifactDigest
	requireDeploy(t, c.api, "web", "", "first")
	requireRevision(true)
	require.NoError(t, update(&cirrusv1.DeployRequest{Command: []string{"worker"}}))
	requireDeploy(t, c.api, "web", "", "second")
	requireRevision(true, "worker")
	require.NoError(t, update(&cirrusv1.DeployRequest{ResetCommand: true}))
	requireRevision(true)

	requireError(t, update(&cirrusv1.DeployRequest{Image: "web:1"}), connect.CodeInvalidArgument, "needs the artifact_digest")
	requireError(t, update(&cirrusv1.DeployRequest{Image: "web:1", ArtifactDigest: directoryDigest}), connect.CodeInvalidArgument, "kind directory")
	requireError(t, update(&cirrusv1.DeployRequest{Settings: &cirrusv1.Settings{Port: new(int32(65536))}}), connect.CodeInvalidArgument, "port 65536")
	withoutCommand := imagesourcetest.WriteArchive(t, imagesourcetest.NewImage(t, v1.Config{}))
	requireError(t, getError(deployImage(t, c.api, "web", withoutCommand)), connect.CodeInvalidArgument, "no ENTRYPOINT or CMD")
	request := &cirrusv1.DeployRequest{ArtifactDigest: c.getService("web").Revision.ArtifactDigest, Command: []string{"./app"}}
	requireError(t, update(request), connect.CodeFailedPrecondition, "--no-image")
	request.ResetImage = true
	requireError(t, update(request), connect.CodeInvalidArgument, "kind image")
	request.ArtifactDigest = directoryDigest
	require.NoError(t, update(request))
	requireRevision(false, "./app")
}

func TestDeployOfAnImageWithTarAndJSON(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	post := func(path string, body []byte) (status int, result map[string]any) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+c.configs[0].APIListen+path, bytes.NewReader(body))
		require.NoError(t, err)
		request.Header = http.Header{"Content-Type": {"application/x-www-form-urlencoded"}, "Authorization": {"Bearer " + c.secrets.AdminToken}}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.NoError(t, json.NewDecoder(response.Body).Decode(&result))
		return response.StatusCode, result
	}
	require.NoError(t, getError(c.api.AddBase(t.Context(), "base", writeImage(t, "public"), nil)))
	path := writeImage(t, "public", "private")
	archive, err := os.ReadFile(path)
	require.NoError(t, err)
	status, _ := post("/v1/images", archive[:len(archive)/2])
	require.Equal(t, http.StatusBadRequest, status)
	_, request := post("/v1/images", archive)
	request["service"] = "web"
	body, err := json.Marshal(request)
	require.NoError(t, err)
	_, result := post("/cirrus.v1.CirrusService/Deploy", body)
	require.Equal(t, "r1", result["revision"], result)
	require.Equal(t, []string{"public", "private"}, c.fetchLayers("default", "web"))
	require.NoError(t, getError(deployImage(t, c.api, "same", path)))
	require.Equal(t, request["artifactDigest"], c.getService("same").Revision.ArtifactDigest)
}
