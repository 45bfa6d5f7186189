package realmix

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/driver/fusemount"
	"cirrus.example/cirrus/internal/driver/sandbox/artifactfs"
)

// evictFiles removes the service's deployed files from the page cache, and all snapshots,
// because the API does not say which one is the service's. The kernel keeps mapped pages.
func (m *Mix) evictFiles(service *Service) (err error) {
	artifactCount := 0
	for _, hostDirectory := range m.HostDirectories {
		artifacts, _ := filepath.Glob(filepath.Join(hostDirectory, "artifacts", "*"+service.ArtifactDigest+"*")) // fails only for a malformed pattern
		artifactCount += len(artifacts)
		for _, directory := range artifacts {
			err = errors.Join(err, m.evictArtifact(service, directory))
		}
		for m.openWakeCount.Load() > 0 { // An eviction would discard the readahead of those wakes.
			time.Sleep(time.Millisecond)
		}
		err = errors.Join(err, evictTree(filepath.Join(hostDirectory, "snapshots")))
	}
	if artifactCount == 0 && len(m.HostDirectories) > 0 {
		return fmt.Errorf("no host has the files of %s", service.Name)
	}
	return err
}

// evictArtifact keeps the files of the base, as it keeps those of /usr.
func (m *Mix) evictArtifact(service *Service, directory string) (err error) {
	if m.BaseImage == "" {
		return errors.Join(evictTree(directory), EvictVerifiedCopy(directory))
	}
	// The service is alone in its project. The pattern matches its layers, their checksums and its tree.
	paths, _ := filepath.Glob(filepath.Join(directory, "../../*", service.Name+".*"))
	err = evictMountedTree(directory, artifactfs.Tree{Kind: artifactfs.PrivateTree, Name: filepath.Base(directory), BaseName: m.baseTree})
	for _, path := range paths {
		err = errors.Join(err, evictTree(path))
	}
	return err
}

// EvictVerifiedCopy evicts the pages that instances have read of an artifact's directory, which belong to their host's FUSE mount.
func EvictVerifiedCopy(directory string) error {
	return evictMountedTree(directory, artifactfs.Tree{Name: directory})
}

// evictMountedTree takes the directory of any artifact on the host.
func evictMountedTree(directory string, tree artifactfs.Tree) error {
	cluster, err := clusterfile.Read(filepath.Join(directory, "../../.."))
	if err != nil {
		return err
	}
	for _, host := range cluster.ListNodes(pki.RoleHost) {
		for _, root := range fusemount.ListRoots(host.PID) {
			err = errors.Join(err, evictTree(filepath.Join(root, tree.FormatSubdirectoryName())))
		}
	}
	return err
}

func evictTree(directory string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var file *os.File
			if file, err = os.Open(path); err == nil {
				defer file.Close()
				err = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
			}
		}
		if errors.Is(err, fs.ErrNotExist) { // The host has replaced or deleted it.
			return nil
		}
		return err
	})
}

// syncFilesystem writes the dirty pages of directory's filesystem, which evictTree cannot evict.
func syncFilesystem(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer file.Close()
	return unix.Syncfs(int(file.Fd()))
}
