package provision

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/host/catalog"
	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/util/quota"
)

// A project's artifacts and snapshots may take quota.Factor times the free bytes and the free
// inodes of the disk. Usage is measured only on a disk that is full enough for that to matter.
const (
	// committedDiskFactor applies to the artifacts of acknowledged revisions, so that
	// a project at its limit still wakes and fails over, and only its deploys fail.
	committedDiskFactor = 3 * quota.Factor
	// maxMeasurementAge is how long a project's usage is extrapolated from its additions.
	maxMeasurementAge = 30 * time.Second
	// entryOverheadBytes bounds the unused part of a file's last block.
	entryOverheadBytes = 4096
	// unlimitedInodes does not overflow when it is multiplied by committedDiskFactor.
	unlimitedInodes = 1 << 48
)

// DiskSpace is an amount of the two resources of a filesystem.
type DiskSpace struct{ Bytes, Inodes int64 }

func (s DiskSpace) add(other DiskSpace) DiskSpace {
	return DiskSpace{s.Bytes + other.Bytes, s.Inodes + other.Inodes}
}

func (s DiskSpace) subtract(other DiskSpace) DiskSpace {
	return DiskSpace{s.Bytes - other.Bytes, s.Inodes - other.Inodes}
}

func newDiskSpace(byteCount, inodeCount int64) DiskSpace { return DiskSpace{byteCount, inodeCount} }

// DiskConfig enables the limit on each project's share of the disk.
type DiskConfig struct {
	ReadSpace     func() (used, free DiskSpace, err error)
	FetchManifest func(ctx context.Context, project, digest string) (*artifact.Manifest, error)
}

// ReadDiskSpace describes the filesystem of directory.
func ReadDiskSpace(directory string) (used, free DiskSpace, err error) {
	var status unix.Statfs_t
	err = unix.Statfs(directory, &status)
	used.Bytes, free.Bytes = int64(status.Blocks-status.Bfree)*status.Bsize, int64(status.Bavail)*status.Bsize
	free.Inodes = unlimitedInodes
	if status.Files > status.Ffree { // A filesystem without a limit, such as btrfs, reports zeros.
		used.Inodes, free.Inodes = int64(min(status.Files-status.Ffree, unlimitedInodes)), int64(min(status.Ffree, unlimitedInodes))
	}
	return used, free, err
}

// diskLedger attributes disk space to projects. The zero value is ready for use.
type diskLedger struct {
	measurements singleflight.Group

	mutex    sync.Mutex
	accounts map[string]*diskAccount
	// reserved is the sum over accounts.
	reserved DiskSpace
}

type diskAccount struct {
	stored          DiskSpace
	measurementTime time.Time
	reserved        DiskSpace // for artifacts that are being written
	// recentSnapshots has the creation time by key. It attributes snapshots that no record refers to.
	recentSnapshots map[string]time.Time
}

// updateAccount calls update under the mutex.
func (l *diskLedger) updateAccount(project string, update func(*diskAccount)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.accounts == nil {
		l.accounts = map[string]*diskAccount{}
	}
	if l.accounts[project] == nil {
		l.accounts[project] = &diskAccount{recentSnapshots: map[string]time.Time{}}
	}
	update(l.accounts[project])
}

// expireEntries forgets the measurements, and the snapshots that were created before cutoff.
func (l *diskLedger) expireEntries(cutoff time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.accounts, func(_ string, account *diskAccount) bool {
		account.measurementTime = time.Time{}
		maps.DeleteFunc(account.recentSnapshots, func(_ string, created time.Time) bool { return created.Before(cutoff) })
		return len(account.recentSnapshots) == 0 && account.reserved == DiskSpace{}
	})
}

func (p *Provisioner) refreshDiskUsage(project string) {
	_, _, _ = p.disk.measurements.Do(project, func() (any, error) {
		var snapshots map[string]time.Time
		p.disk.updateAccount(project, func(account *diskAccount) {
			if time.Since(account.measurementTime) > maxMeasurementAge {
				snapshots, account.stored = maps.Clone(account.recentSnapshots), DiskSpace{}
			}
		})
		if snapshots == nil {
			return nil, nil
		}
		p.config.Catalog.VisitRevisions(func(serviceKey string, settings catalog.Settings) {
			if owner, _ := naming.SplitKey(serviceKey); owner == project {
				snapshots[settings.SnapshotKey] = time.Time{}
			}
		})
		total := newDiskSpace(p.config.Artifacts.MeasureDiskUsage(project + "."))
		if p.config.Images != nil {
			total = total.add(newDiskSpace(p.config.Images.MeasureDiskUsage(project)))
		}
		for key := range snapshots {
			total = total.add(newDiskSpace(p.config.Snapshots.MeasureDiskUsage(key)))
		}
		p.disk.updateAccount(project, func(account *diskAccount) {
			account.stored = account.stored.add(total)
			account.measurementTime = time.Now()
		})
		return nil, nil
	})
}

// isCommitted reports whether the request is for an acknowledged revision.
func (r Request) isCommitted() bool { return r.Spec == nil && r.Revision != 0 }

// reserveDisk returns an error that satisfies IsDiskFull if the project of request has
// no room for size in addition. Otherwise the caller calls release after it has written its files.
func (p *Provisioner) reserveDisk(request Request, size DiskSpace) (release func(), err error) {
	used, free, err := p.config.Disk.ReadSpace()
	if err != nil {
		return nil, err
	}
	project, _ := naming.SplitKey(request.ServiceKey)
	factor := int64(quota.Factor)
	if request.isCommitted() {
		factor = committedDiskFactor
	}
	var needed DiskSpace
	var hasBytes bool
	tryReserve := func(isMeasured bool) (isReserved bool) {
		p.disk.updateAccount(project, func(account *diskAccount) {
			needed = used.add(account.reserved).add(size) // an upper bound
			if isMeasured {
				needed = account.stored.add(account.reserved).add(size)
			}
			remaining := free.subtract(p.disk.reserved).subtract(size)
			hasBytes = needed.Bytes <= factor*remaining.Bytes
			isReserved = hasBytes && needed.Inodes <= factor*remaining.Inodes
			if isReserved {
				account.reserved = account.reserved.add(size)
				p.disk.reserved = p.disk.reserved.add(size)
			}
		})
		return isReserved
	}
	if !tryReserve(false) {
		p.refreshDiskUsage(project)
		if !tryReserve(true) {
			neededText, freeText := humanize.IBytes(uint64(needed.Bytes)), humanize.IBytes(uint64(free.Bytes))
			if hasBytes {
				neededText, freeText = fmt.Sprint(needed.Inodes, " inodes"), fmt.Sprint(free.Inodes, " inodes")
			}
			return nil, fmt.Errorf("project %q needs %s for artifacts and snapshots, above its share of a disk with %s free: %w",
				project, neededText, freeText, syscall.EDQUOT)
		}
	}
	return func() {
		p.disk.updateAccount(project, func(account *diskAccount) {
			account.stored = account.stored.add(size)
			account.reserved = account.reserved.subtract(size)
			p.disk.reserved = p.disk.reserved.subtract(size)
		})
	}, nil
}

// reserveArtifactSpace uses the extracted size, which repeated and compressed blobs make far larger than the stored one.
func (p *Provisioner) reserveArtifactSpace(request Request) (release func(), err error) {
	if p.config.Disk == nil {
		return func() {}, nil
	}
	project, _ := naming.SplitKey(request.ServiceKey)
	manifest, err := p.config.Disk.FetchManifest(p.ctx, project, request.ArtifactDigest)
	if err != nil {
		return nil, fmt.Errorf("fetch the manifest of artifact %s: %w", request.ArtifactDigest, err)
	}
	entryCount := int64(len(manifest.Entries))
	return p.reserveDisk(request, DiskSpace{Bytes: manifest.ComputeSize() + entryCount*entryOverheadBytes, Inodes: entryCount + 1})
}

// storeWithinQuota calls store, which writes the snapshot of request, and deletes
// the result if it exceeds the project's share. Its size is not known in advance.
// The snapshot of an acknowledged revision counts, but is never refused: other writers may have taken the free space since its deploy.
func (p *Provisioner) storeWithinQuota(request Request, store func() error) error {
	if p.config.Disk == nil {
		return store()
	}
	checkShare := func() (err error) {
		if !request.isCommitted() {
			_, err = p.reserveDisk(request, DiskSpace{})
		}
		return err
	}
	if err := checkShare(); err != nil {
		return err
	}
	if err := store(); err != nil {
		return err
	}
	// Opening the snapshot extracts its files. The caller's Acquire handles any other error.
	if err := p.verifySnapshot(request.SnapshotKey); IsDiskFull(err) {
		return errors.Join(err, p.config.Snapshots.RemoveUnused(request.SnapshotKey))
	}
	project, _ := naming.SplitKey(request.ServiceKey)
	size := newDiskSpace(p.config.Snapshots.MeasureDiskUsage(request.SnapshotKey))
	p.disk.updateAccount(project, func(account *diskAccount) {
		account.stored = account.stored.add(size)
		account.recentSnapshots[request.SnapshotKey] = time.Now()
	})
	err := checkShare()
	if err != nil {
		err = errors.Join(err, p.config.Snapshots.RemoveUnused(request.SnapshotKey))
		p.disk.updateAccount(project, func(account *diskAccount) { account.stored = account.stored.subtract(size) })
	}
	return err
}
