package controller_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/model/artifact"
)

// roundRobinUploader distributes blobs as a load balancer does.
type roundRobinUploader struct {
	clients     []*client.Client
	uploadCount atomic.Int64
}

func (u *roundRobinUploader) FindMissingBlobs(_ context.Context, digests []string) ([]string, error) {
	return digests, nil
}

func (u *roundRobinUploader) UploadBlob(ctx context.Context, digest string, data []byte) error {
	api := u.clients[int(u.uploadCount.Add(1))%len(u.clients)]
	return getError(api.UploadBlob(ctx, &cirrusv1.UploadBlobRequest{Project: "acme", Digest: digest, Data: data}))
}

func TestStorageQuotaCoversUploadsToAllControllers(t *testing.T) {
	c := startCluster(t, clusterOptions{controllerCount: 3})
	setQuota := func(size int64) {
		require.NoError(t, getError(c.api.SetProject(t.Context(), &cirrusv1.SetProjectRequest{Name: "acme", Quota: &cirrusv1.Quota{MaxStorageBytes: &size}})))
	}
	setQuota(10 << 20)
	directory, random, content := writeApp(t, "app"), rand.NewChaCha8([32]byte{}), make([]byte, 1<<20)
	for index := range 24 {
		_, _ = random.Read(content)
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), content, 0o600))
	}
	uploader := &roundRobinUploader{}
	for _, config := range c.configs {
		uploader.clients = append(uploader.clients, c.newClient(c.secrets.AdminToken, config))
	}
	source, err := artifact.Scan(t.Context(), directory, nil)
	require.NoError(t, err)
	require.NoError(t, source.Upload(t.Context(), uploader, nil))

	request := newDeployRequest("web")
	request.Project, request.ArtifactDigest = "acme", source.Digest
	requireError(t, getError(c.api.DeployRevision(t.Context(), request, nil)), connect.CodeResourceExhausted, "storage quota")
	setQuota(30 << 20)
	require.NoError(t, getError(c.api.DeployRevision(t.Context(), request, nil)))
	setQuota(1)
	require.NoError(t, getError(c.api.DeployRevision(t.Context(), request, nil)), "a stored artifact needs no quota")
}
