package controllers_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/controllertest"
	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/test/harness"
)

const (
	bucketName      = "artifacts"
	bucketAccessKey = "test-access-key"
	bucketSecretKey = "test-secret-key"
)

func startSeaweedFS(t *testing.T) *minio.Client {
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("SeaweedFS is not installed:", err)
	}
	directory, ip := t.TempDir(), controllertest.NewLoopbackIP()
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, bucketAccessKey, bucketSecretKey)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600))
	command := exec.Command("weed", "server", "-ip", ip, "-ip.bind", ip, "-dir", directory, "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=16", "-volume.max=100", "-s3", "-s3.config", "s3.json", "-filer.localSocket", "filer.sock", "-s3.localSocket", "s3.sock")
	command.Dir, command.Env = directory, append(os.Environ(), "TMPDIR="+directory)
	// The services call each other on sockets in /tmp that are named by port, so concurrent runs need different ports.
	firstPort := 20_000 + rand.IntN(10_000)
	for index, service := range []string{"master", "volume", "filer", "s3"} {
		command.Args = append(command.Args, fmt.Sprintf("-%s.port.grpc=%d", service, firstPort+index))
		t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", service, firstPort+index)) })
	}
	startLogged(t, command, filepath.Join(directory, "weed.log"))
	server, err := minio.New(ip+":8333", &minio.Options{Creds: credentials.NewStaticV4(bucketAccessKey, bucketSecretKey, "")})
	require.NoError(t, err)
	harness.WaitUntil(t, "SeaweedFS accepts writes", func() bool {
		_ = server.MakeBucket(t.Context(), bucketName, minio.MakeBucketOptions{})
		_, err := server.PutObject(t.Context(), bucketName, "cirrus/unrelated", strings.NewReader("x"), 1, minio.PutObjectOptions{})
		return err == nil
	})
	return server
}

// provisionHost returns the configuration of a simulated host.
func (s *installation) provisionHost(name string) node.Config {
	authority, err := pki.LoadAuthority(s.controllers[0].dataDir)
	require.NoError(s.t, err)
	dataDir := filepath.Join(s.directory, name)
	identity, err := authority.Provision(dataDir, pki.Peer{Role: pki.RoleHost, Name: name})
	require.NoError(s.t, err)
	return node.Config{DataDir: dataDir, Identity: identity, Controllers: s.listAddresses("", "7401")}
}

func TestBucketStoresAndCollectsArtifacts(t *testing.T) {
	t.Parallel()
	server := startSeaweedFS(t)
	site := installCluster(t, "8", "--artifact-bucket", server.EndpointURL().JoinPath(bucketName, "cirrus").String(), "--garbage-retention", "2s")
	host, api := controllertest.StartHost(t, site.provisionHost("host-0"), controllertest.Hooks{}), site.newClient()
	directory, library := t.TempDir(), strings.Repeat("library ", 1<<18)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "library"), []byte(library), 0o600))
	for _, service := range []string{"deleted", "kept"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "app"), []byte(service), 0o600))
		_, err := api.DeployDirectory(t.Context(), directory, &cirrusv1.DeployRequest{Service: service, Command: []string{"./app"}}, nil)
		require.NoError(t, err)
		harness.WaitUntil(t, "the controller's disk has no blob", func() bool {
			paths, _ := filepath.Glob(filepath.Join(site.controllers[0].dataDir, "blobs-v1", "*", "*"))
			return len(paths) == 0
		})
		missing, err := api.FindMissingBlobs(t.Context(), &cirrusv1.FindMissingBlobsRequest{Digests: []string{artifact.ComputeDigest([]byte(library))}})
		require.NoError(t, err)
		require.Empty(t, missing.Digests)
	}

	site.runCommand("delete", "deleted")
	harness.WaitUntil(t, "the bucket has the unrelated object and one artifact's three blobs", func() bool {
		count := 0
		for object := range server.ListObjectsIter(t.Context(), bucketName, minio.ListObjectsOptions{Recursive: true}) {
			require.NoError(t, object.Err)
			if object.Size > 0 {
				count++
			}
		}
		return count == 4
	})
	source, err := artifact.Scan(t.Context(), directory, nil)
	require.NoError(t, err)
	output := t.TempDir()
	_, err = host.Client.FetchArtifact(t.Context(), "default", source.Digest, output, "")
	require.NoError(t, err)
	require.Equal(t, "kept", readFile(t, filepath.Join(output, "app")))
	require.Len(t, readFile(t, filepath.Join(output, "library")), len(library))
}
