package provision

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/host/dircache"
	"cirrus.example/cirrus/internal/naming"
)

// One syncfs call is faster than an fsync of each of many files, but it also
// waits for unrelated writes, which would dominate the deploy of a small app.
const (
	maxFsyncFileCount = 256
	fsyncWorkerCount  = 8
)

// formatArtifactKey includes the project, so that knowing a digest gives no
// access to another project's files.
func formatArtifactKey(serviceKey, digest string) string {
	project, _ := naming.SplitKey(serviceKey)
	return project + "." + digest
}

func (p *Provisioner) acquireArtifact(ctx context.Context, request Request) (dircache.Handle, error) {
	return p.config.Artifacts.GetOrFill(ctx, formatArtifactKey(request.ServiceKey, request.ArtifactDigest), func(directory string) error {
		defer p.mayHaveGarbage.Store(true)
		project, _ := naming.SplitKey(request.ServiceKey)
		err := p.config.Controllers.FetchArtifact(p.ctx, project, request.ArtifactDigest, directory)
		if err == nil {
			err = syncTree(directory)
		}
		return p.explainDiskFull(err)
	})
}

// syncTree makes a tree durable. Without it, a power loss could leave an
// artifact that has its final name and truncated files.
func syncTree(directory string) error {
	var paths []string
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type() != fs.ModeSymlink {
			paths = append(paths, path)
		}
		if len(paths) > maxFsyncFileCount {
			return fs.SkipAll
		}
		return err
	})
	if err != nil {
		return err
	}
	if len(paths) > maxFsyncFileCount {
		return syncPath(directory, unix.Syncfs)
	}
	var workers errgroup.Group
	workers.SetLimit(fsyncWorkerCount)
	for _, path := range paths {
		workers.Go(func() error { return syncPath(path, unix.Fsync) })
	}
	return workers.Wait()
}

func syncPath(path string, syncDescriptor func(fd int) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	if err := errors.Join(syncDescriptor(int(file.Fd())), file.Close()); err != nil {
		return fmt.Errorf("sync %s: %w", path, err)
	}
	return nil
}
