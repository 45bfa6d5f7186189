package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/host/catalog"
	"cirrus.example/cirrus/internal/host/dircache"
	"cirrus.example/cirrus/internal/model/naming"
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

// acquireVerifiedArtifact reads an existing artifact at its first use by this process, or if
// shouldReread is set. Deploys and builds set it, since a snapshot carries what it read to other hosts.
func (p *Provisioner) acquireVerifiedArtifact(ctx context.Context, request Request, shouldReread bool) (_ dircache.Handle, err error) {
	key := formatArtifactKey(request.ServiceKey, request.ArtifactDigest)
	artifact, isFound := p.config.Artifacts.Find(key)
	switch {
	case !isFound:
		return p.acquireArtifact(ctx, request)
	case shouldReread:
		err = p.config.Checker.Check(ctx, key)
	default:
		err = p.config.Checker.CheckOnce(ctx, key)
	}
	if err != nil {
		artifact.Release()
		return dircache.Handle{}, err
	}
	return artifact, nil
}

func (p *Provisioner) acquireArtifact(ctx context.Context, request Request) (dircache.Handle, error) {
	key := formatArtifactKey(request.ServiceKey, request.ArtifactDigest)
	return p.config.Artifacts.GetOrFill(ctx, key, func(directory string) error {
		defer p.mayHaveGarbage.Store(true)
		project, _ := naming.SplitKey(request.ServiceKey)
		release, err := p.reserveArtifactSpace(request)
		if err != nil {
			return p.explainDiskFull(err)
		}
		defer release()
		base, hasBase := p.findBaseArtifact(request.ServiceKey)
		if hasBase {
			defer base.Release()
		}
		writtenPaths, err := p.config.Controllers.FetchArtifact(p.ctx, project, request.ArtifactDigest, directory, base.Path)
		if err == nil {
			err = syncTree(directory, writtenPaths)
		}
		if err == nil {
			err = p.config.Checker.RecordExtraction(key, directory)
		}
		return p.explainDiskFull(err)
	})
}

// PrefetchArtifact stores the artifact of a deploy whose snapshot another host is building.
func (p *Provisioner) PrefetchArtifact(ctx context.Context, serviceKey, digest string) error {
	artifact, err := p.acquireArtifact(ctx, Request{ServiceKey: serviceKey, ArtifactDigest: digest})
	if err != nil {
		return err
	}
	defer artifact.Release()
	return artifact.Touch() // No record refers to it until the deploy commits.
}

// findBaseArtifact returns the newest artifact of the service that is on this host.
func (p *Provisioner) findBaseArtifact(serviceKey string) (base dircache.Handle, isFound bool) {
	revisions, _ := p.config.Catalog.FindService(serviceKey)
	revisions = slices.SortedFunc(slices.Values(revisions), func(a, b catalog.Revision) int { return cmp.Compare(b.Number, a.Number) })
	for _, revision := range revisions {
		if base, isFound = p.config.Artifacts.Find(formatArtifactKey(serviceKey, revision.GetSettings().ArtifactDigest)); isFound {
			break
		}
	}
	return base, isFound
}

// syncTree makes a tree durable. Without it, a power loss could leave an
// artifact that has its final name and truncated files. paths omits the hard
// links, whose content became durable with the base artifact.
func syncTree(directory string, paths []string) error {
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
