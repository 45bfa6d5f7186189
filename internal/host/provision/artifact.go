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
func (p *Provisioner) acquireVerifiedArtifact(ctx context.Context, request Request, shouldReread bool) (_ Artifact, err error) {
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
		return Artifact{}, err
	}
	return p.completeArtifact(ctx, request, artifact)
}

func (p *Provisioner) acquireArtifact(ctx context.Context, request Request) (Artifact, error) {
	handle, err := p.extractArtifact(ctx, request, func() string { return p.findPreviousKey(request) })
	if err != nil {
		return Artifact{}, err
	}
	return p.completeArtifact(ctx, request, handle)
}

// extractArtifact downloads the artifact unless the host has it. findBaseKey names one of the same project whose files it may reuse, or none.
func (p *Provisioner) extractArtifact(ctx context.Context, request Request, findBaseKey func() string) (dircache.Handle, error) {
	key := formatArtifactKey(request.ServiceKey, request.ArtifactDigest)
	return p.config.Artifacts.GetOrFill(ctx, key, func(directory string) error {
		defer p.mayHaveGarbage.Store(true)
		project, _ := naming.SplitKey(request.ServiceKey)
		release, err := p.reserveArtifactSpace(request)
		if err != nil {
			return p.explainDiskFull(err)
		}
		defer release()
		base, hasBase := p.config.Artifacts.Find(findBaseKey())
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

// findPreviousKey returns the key of the service's newest other artifact that is on this host, or "".
func (p *Provisioner) findPreviousKey(request Request) string {
	revisions, _ := p.config.Catalog.FindService(request.ServiceKey)
	revisions = slices.SortedFunc(slices.Values(revisions), func(a, b catalog.Revision) int { return cmp.Compare(b.Number, a.Number) })
	for _, revision := range revisions {
		digest := revision.GetSettings().ArtifactDigest
		if key := formatArtifactKey(request.ServiceKey, digest); digest != request.ArtifactDigest && p.config.Artifacts.Contains(key) {
			return key
		}
	}
	return ""
}

// listArtifactKeys returns the key of a service's artifact, and those of its layers if it is an image on this host.
func (p *Provisioner) listArtifactKeys(serviceKey, digest string) []string {
	key := formatArtifactKey(serviceKey, digest)
	return append(p.listLayerKeys(key), key)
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
