// Package artifactcheck compares a host's extracted artifacts with their manifests, and repairs
// those that differ. It keeps a copy of each manifest, so that only a repair needs a controller.
// It also verifies each read of an instance, against checksums that it computes from an intact artifact.
package artifactcheck

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"

	"cirrus.example/cirrus/internal/host/dircache"
	"cirrus.example/cirrus/internal/model/artifact"
)

const manifestTimeout = 5 * time.Second

var errNoManifest = errors.New("its manifest is unavailable")

// Config configures a Checker.
type Config struct {
	// Artifacts has keys of the form PROJECT.DIGEST.
	Artifacts         *dircache.Cache
	ManifestDirectory string
	ChecksumDirectory string
	FetchBlob         func(ctx context.Context, project, digest string) ([]byte, error)
	Metrics           prometheus.Registerer // optional
}

// Checker is safe for concurrent use.
type Checker struct {
	config Config
	// ctx bounds checks, which outlive the callers that wait for them.
	ctx           context.Context
	flights       singleflight.Group
	repairCounter prometheus.Counter
	checksums     *checksumStore
	// downloadingKeys has the key of each artifact whose repair waits for a blob.
	downloadingKeys sync.Map
	waitingReads    waitingReads

	mutex sync.RWMutex
	// verified has the key's hash of each artifact that this process extracted or found intact.
	verified map[uint64]struct{}
}

// New returns a checker whose background work ends with ctx.
func New(ctx context.Context, config Config) *Checker {
	return &Checker{config: config, ctx: ctx, checksums: newChecksumStore(config.ChecksumDirectory), verified: map[uint64]struct{}{}, repairCounter: promauto.With(config.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "cirrus_host_artifact_repairs_total",
		Help: "Extracted artifacts that were found corrupt and have been repaired.",
	})}
}

func (c *Checker) setVerified(key string, isVerified bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isVerified {
		c.verified[xxhash.Sum64String(key)] = struct{}{}
	} else {
		delete(c.verified, xxhash.Sum64String(key))
	}
}

// RecordExtraction notes that an artifact was just written to directory from verified blobs. It stores
// its checksums, and its manifest in the background.
func (c *Checker) RecordExtraction(key, directory string) error {
	if err := c.checksums.renewSet(key, directory); err != nil {
		return fmt.Errorf("compute the checksums of artifact %s: %w", key, err)
	}
	c.setVerified(key, true)
	go func() { _, _ = c.loadManifest(key) }() // The next check repeats a failed download.
	return nil
}

// CheckOnce is Check unless this process has verified the artifact, in which case it makes no
// system call. It accepts an artifact without a manifest, because a wake must not depend on controllers.
func (c *Checker) CheckOnce(ctx context.Context, key string) error {
	c.mutex.RLock()
	_, isVerified := c.verified[xxhash.Sum64String(key)]
	c.mutex.RUnlock()
	if isVerified {
		return nil
	}
	if err := c.Check(ctx, key); !errors.Is(err, errNoManifest) {
		return err
	}
	c.setVerified(key, true)
	return nil
}

// Check reads the whole artifact, if the host has it. It returns nil if the artifact is intact or has been repaired.
func (c *Checker) Check(ctx context.Context, key string) error {
	select {
	case result := <-c.startCheck(key):
		return result.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// startCheck joins the check in progress, if there is one.
func (c *Checker) startCheck(key string) <-chan singleflight.Result {
	return c.flights.DoChan(key, func() (any, error) {
		if err := c.verifyOrRepair(key); err != nil {
			return nil, fmt.Errorf("check artifact %s: %w", key, err)
		}
		return nil, nil
	})
}

func (c *Checker) verifyOrRepair(key string) error {
	directory, isFound := c.config.Artifacts.Find(key)
	if !isFound {
		return nil
	}
	defer directory.Release()
	description, err := c.LoadDescription(key)
	manifest := description.Manifest
	if err != nil {
		return errors.Join(fmt.Errorf("%w: %w", errNoManifest, err), c.addMissingChecksums(key, directory.Path))
	}
	defect := artifact.Verify(c.ctx, manifest, directory.Path)
	if defect == nil {
		err = c.addMissingChecksums(key, directory.Path)
		c.setVerified(key, err == nil)
		return err
	}
	c.setVerified(key, false) // Wakes wait for the repair.
	if c.ctx.Err() != nil {
		return defect
	}
	slog.Error("repairing a corrupt artifact", "artifact", key, "cause", defect)
	project, _, _ := strings.Cut(key, ".")
	fetchBlob := func(ctx context.Context, digest string) ([]byte, error) {
		c.downloadingKeys.Store(key, nil)
		defer c.downloadingKeys.Delete(key)
		return c.config.FetchBlob(ctx, project, digest)
	}
	if err = artifact.Repair(c.ctx, manifest, fetchBlob, directory.Path); err == nil {
		err = artifact.Verify(c.ctx, manifest, directory.Path)
	}
	if err == nil { // Checksums that were computed without a manifest may be those of the corrupt files.
		err = c.checksums.renewSet(key, directory.Path)
	}
	if err != nil {
		return fmt.Errorf("%w, and the repair failed: %w", defect, err)
	}
	c.repairCounter.Inc()
	c.setVerified(key, true)
	return nil
}

// addMissingChecksums is for an artifact from an earlier release, or one whose checksums are corrupt.
func (c *Checker) addMissingChecksums(key, directory string) error {
	if c.checksums.hasSet(key) {
		return nil
	}
	return c.checksums.renewSet(key, directory)
}

// LoadDescription parses the local copy of a manifest.
func (c *Checker) LoadDescription(key string) (artifact.Description, error) {
	content, err := c.loadManifest(key)
	if err != nil {
		return artifact.Description{}, err
	}
	return artifact.Parse(content)
}

// loadManifest replaces a local copy that is missing or does not match its digest.
func (c *Checker) loadManifest(key string) ([]byte, error) {
	project, digest, _ := strings.Cut(key, ".")
	path := filepath.Join(c.config.ManifestDirectory, key)
	data, _ := os.ReadFile(path)
	content, err := artifact.DecodeBlob(digest, data)
	if err != nil {
		ctx, cancel := context.WithTimeout(c.ctx, manifestTimeout)
		defer cancel()
		if content, err = c.config.FetchBlob(ctx, project, digest); err != nil {
			return nil, err
		}
		if err := errors.Join(os.MkdirAll(c.config.ManifestDirectory, 0o700), os.WriteFile(path, artifact.EncodeBlob(content), 0o600)); err != nil {
			slog.Warn("cannot store the manifest of an artifact", "error", err)
		}
	}
	return content, nil
}

// Collect forgets the artifacts that the host no longer has, unless their manifest or checksums
// were stored after cutoff: such an extraction may not have its final name yet.
func (c *Checker) Collect(cutoff time.Time) error {
	return errors.Join(c.collectFiles(c.config.ManifestDirectory, cutoff), c.collectFiles(c.config.ChecksumDirectory, cutoff))
}

func (c *Checker) collectFiles(parent string, cutoff time.Time) (err error) {
	entries, _ := os.ReadDir(parent) // The first file creates the directory.
	for _, entry := range entries {
		key, path := entry.Name(), filepath.Join(parent, entry.Name())
		if c.config.Artifacts.Contains(key) {
			continue
		}
		if info, statError := os.Stat(path); statError == nil && info.ModTime().Before(cutoff) {
			c.setVerified(key, false)
			c.checksums.forgetSet(key)
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}
