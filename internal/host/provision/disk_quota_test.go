package provision

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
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
		ReadSpace: func() (used, free DiskSpace, err error) {
			return DiskSpace{Bytes: 1 << 30}, DiskSpace{Bytes: 1 << 20, Inodes: unlimitedInodes}, nil
		},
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

func TestProjectIsLimitedToItsShareOfTheInodes(t *testing.T) {
	provisioner := newTestCluster(t).addHost("a", &fakedriver.Driver{})
	entryCount := 0
	provisioner.config.Disk = &DiskConfig{
		ReadSpace: func() (used, free DiskSpace, err error) {
			return DiskSpace{Inodes: 1000}, DiskSpace{Bytes: 1 << 30, Inodes: 30}, nil
		},
		FetchManifest: func(context.Context, string, string) (*artifact.Manifest, error) {
			return &artifact.Manifest{Entries: slices.Repeat([]artifact.Entry{{Type: artifact.TypeDirectory}}, entryCount)}, nil
		},
	}
	stored, err := provisioner.config.Artifacts.GetOrFill(t.Context(), formatArtifactKey("web", "earlier"), func(directory string) (err error) {
		for index := range 100 {
			err = errors.Join(err, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), nil, 0o644))
		}
		return err
	})
	require.NoError(t, err)
	defer stored.Release()

	err = provisioner.PrefetchArtifact(t.Context(), "web", fmt.Sprintf("%064x", 1))
	require.ErrorContains(t, err, `project "default" needs 102 inodes`)
	require.True(t, IsDiskFull(err))
	require.NoError(t, provisioner.PrefetchArtifact(t.Context(), "web.other", fmt.Sprintf("%064x", 2)))
	acquireAndRelease(t, provisioner) // a committed revision of the same project

	entryCount = 25
	require.ErrorContains(t, provisioner.PrefetchArtifact(t.Context(), "web.third", fmt.Sprintf("%064x", 3)), `project "third" needs 26 inodes`)
}

func TestShareDoesNotRefuseTheSnapshotOfAnAcknowledgedRevision(t *testing.T) {
	provisioner := newTestCluster(t).addHost("a", &fakedriver.Driver{})
	acquireAndRelease(t, provisioner)
	require.NoError(t, provisioner.config.Snapshots.RemoveUnused(testRequest.SnapshotKey))
	provisioner.config.Disk = &DiskConfig{ReadSpace: func() (used, free DiskSpace, err error) {
		return DiskSpace{Bytes: 1 << 30}, DiskSpace{Inodes: unlimitedInodes}, nil
	}}
	deploy := testRequest
	deploy.Spec = &hostv1.BootSpec{}
	acquireAndRelease(t, provisioner)

	deploy.SnapshotKey = fmt.Sprintf("%064x", 1)
	_, err := provisioner.Acquire(t.Context(), deploy)
	require.ErrorContains(t, err, "above its share")
}
