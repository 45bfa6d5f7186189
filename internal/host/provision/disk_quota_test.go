package provision

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/host/fakedriver"
	"cirrus.example/cirrus/internal/model/artifact"
)

func TestProjectIsLimitedToItsShareOfTheDisk(t *testing.T) {
	provisioner := newTestCluster(t).addHost("a", &fakedriver.Driver{})
	var artifactBytes int64
	provisioner.config.Disk = &DiskConfig{
		ReadSpace: func() (int64, int64, error) { return 1 << 30, 1 << 20, nil },
		FetchManifest: func(context.Context, string, string) (*artifact.Manifest, error) {
			return &artifact.Manifest{Entries: []artifact.Entry{{Type: artifact.TypeFile, Size: artifactBytes}}, Blobs: []artifact.Blob{{Size: artifactBytes}}}, nil
		},
	}
	deployCount := 0
	deployService := func(serviceKey string) error {
		deployCount++
		key := fmt.Sprintf("%064x", deployCount)
		files, err := provisioner.Acquire(t.Context(), Request{ServiceKey: serviceKey, Revision: 2, SnapshotKey: key, ArtifactDigest: key, Spec: &hostv1.BootSpec{}})
		if err == nil {
			files.Release()
		}
		return err
	}
	stored, err := provisioner.config.Artifacts.GetOrFill(t.Context(), formatArtifactKey("web", "earlier"), func(directory string) error {
		return os.WriteFile(filepath.Join(directory, "data"), make([]byte, 4<<20), 0o644)
	})
	require.NoError(t, err)
	defer stored.Release()

	err = deployService("web")
	require.ErrorContains(t, err, `project "default" needs 4.0 MiB`)
	require.True(t, IsDiskFull(err))
	require.NoError(t, deployService("web.other"))
	acquireAndRelease(t, provisioner) // a committed revision of the same project

	artifactBytes = 1 << 30
	require.ErrorContains(t, deployService("web.other"), `project "other" needs 1.0 GiB`)
}
