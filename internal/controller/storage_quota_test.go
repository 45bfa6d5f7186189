package controller_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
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

func TestStorageQuotaCoversConcurrentDeploysThroughDifferentControllers(t *testing.T) {
	const controllerCount, fileSize = 5, 1 << 20
	c := startCluster(t, clusterOptions{controllerCount: controllerCount})
	quota := &cirrusv1.Quota{MaxStorageBytes: new(int64(2.5 * fileSize))}
	require.NoError(t, getError(c.api.SetProject(t.Context(), &cirrusv1.SetProjectRequest{Name: "acme", Quota: quota})))
	var deploys []func() error
	random, content := rand.NewChaCha8([32]byte{}), make([]byte, fileSize)
	for index, config := range c.configs {
		_, _ = random.Read(content)
		api, request := c.newClient(c.secrets.AdminToken, config), newDeployRequest(fmt.Sprint("web-", index))
		digest, err := api.UploadDirectory(t.Context(), "acme", writeApp(t, string(content)), nil)
		require.NoError(t, err)
		request.Project, request.ArtifactDigest = "acme", digest
		deploys = append(deploys, func() error { return getError(api.Deploy(t.Context(), request)) })
	}
	var successCount atomic.Int64
	var group sync.WaitGroup
	for _, deploy := range deploys {
		group.Go(func() {
			if deploy() == nil {
				successCount.Add(1)
			}
		})
	}
	group.Wait()
	require.LessOrEqual(t, successCount.Load(), int64(2))
}
