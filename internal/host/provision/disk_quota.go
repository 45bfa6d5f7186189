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

// A project's artifacts and snapshots may take quota.Factor times the free space
// of the disk. Usage is measured only on a disk that is full enough for that to matter.
const (
	// committedDiskFactor applies to the files of acknowledged revisions, so that
	// a project at its limit still wakes and fails over, and only its deploys fail.
	committedDiskFactor = 3 * quota.Factor
	// maxMeasurementAge is how long a project's usage is extrapolated from its additions.
	maxMeasurementAge = 30 * time.Second
	// entryOverheadBytes bounds the unused part of a file's last block.
	entryOverheadBytes = 4096
)

// DiskConfig enables the limit on each project's share of the disk.
type DiskConfig struct {
	ReadSpace     func() (usedBytes, freeBytes int64, err error)
	FetchManifest func(ctx context.Context, project, digest string) (*artifact.Manifest, error)
}

// ReadDiskSpace describes the filesystem of directory.
func ReadDiskSpace(directory string) (usedBytes, freeBytes int64, err error) {
	var status unix.Statfs_t
	err = unix.Statfs(directory, &status)
	return int64(status.Blocks-status.Bfree) * status.Bsize, int64(status.Bavail) * status.Bsize, err
}

// diskLedger attributes disk space to projects. The zero value is ready for use.
type diskLedger struct {
	measurements singleflight.Group

	mutex    sync.Mutex
	accounts map[string]*diskAccount
	// reservedBytes is the sum over accounts.
	reservedBytes int64
}

type diskAccount struct {
	storedBytes     int64
	measurementTime time.Time
	reservedBytes   int64 // for artifacts that are being written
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
		return len(account.recentSnapshots) == 0 && account.reservedBytes == 0
	})
}

func (p *Provisioner) refreshDiskUsage(project string) {
	_, _, _ = p.disk.measurements.Do(project, func() (any, error) {
		var snapshots map[string]time.Time
		p.disk.updateAccount(project, func(account *diskAccount) {
			if time.Since(account.measurementTime) > maxMeasurementAge {
				snapshots, account.storedBytes = maps.Clone(account.recentSnapshots), 0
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
		total := p.config.Artifacts.MeasureDiskUsage(project + ".")
		for key := range snapshots {
			total += p.config.Snapshots.MeasureDiskUsage(key)
		}
		p.disk.updateAccount(project, func(account *diskAccount) {
			account.storedBytes += total
			account.measurementTime = time.Now()
		})
		return nil, nil
	})
}

// reserveDisk returns an error that satisfies IsDiskFull if the project of request has
// no room for size further bytes. Otherwise the caller calls release after it has written them.
func (p *Provisioner) reserveDisk(request Request, size int64) (release func(), err error) {
	usedBytes, freeBytes, err := p.config.Disk.ReadSpace()
	if err != nil {
		return nil, err
	}
	project, _ := naming.SplitKey(request.ServiceKey)
	factor := int64(quota.Factor)
	if request.Spec == nil && request.Revision != 0 {
		factor = committedDiskFactor
	}
	var projectBytes int64
	tryReserve := func(isMeasured bool) (isReserved bool) {
		p.disk.updateAccount(project, func(account *diskAccount) {
			projectBytes = usedBytes + account.reservedBytes + size // an upper bound
			if isMeasured {
				projectBytes = account.storedBytes + account.reservedBytes + size
			}
			isReserved = projectBytes <= factor*(freeBytes-p.disk.reservedBytes-size)
			if isReserved {
				account.reservedBytes += size
				p.disk.reservedBytes += size
			}
		})
		return isReserved
	}
	if !tryReserve(false) {
		p.refreshDiskUsage(project)
		if !tryReserve(true) {
			return nil, fmt.Errorf("project %q needs %s for artifacts and snapshots, above its share of a disk with %s free: %w",
				project, humanize.IBytes(uint64(projectBytes)), humanize.IBytes(uint64(freeBytes)), syscall.EDQUOT)
		}
	}
	return func() {
		p.disk.updateAccount(project, func(account *diskAccount) {
			account.storedBytes += size
			account.reservedBytes -= size
			p.disk.reservedBytes -= size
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
	return p.reserveDisk(request, manifest.ComputeSize()+int64(len(manifest.Entries))*entryOverheadBytes)
}

// storeWithinQuota calls store, which writes the snapshot of request, and deletes
// the result if it exceeds the project's share. Its size is not known in advance.
func (p *Provisioner) storeWithinQuota(request Request, store func() error) error {
	if p.config.Disk == nil {
		return store()
	}
	if _, err := p.reserveDisk(request, 0); err != nil {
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
	size := p.config.Snapshots.MeasureDiskUsage(request.SnapshotKey)
	p.disk.updateAccount(project, func(account *diskAccount) {
		account.storedBytes += size
		account.recentSnapshots[request.SnapshotKey] = time.Now()
	})
	_, err := p.reserveDisk(request, 0)
	if err != nil {
		err = errors.Join(err, p.config.Snapshots.RemoveUnused(request.SnapshotKey))
		p.disk.updateAccount(project, func(account *diskAccount) { account.storedBytes -= size })
	}
	return err
}
