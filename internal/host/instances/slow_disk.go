package instances

import (
	"context"
	"time"
)

const (
	// diskCheckDelay is the age of a restore at which the disk is first probed.
	diskCheckDelay = 120 * time.Millisecond
	// maxDiskCheckInterval bounds the growing interval while the disk is fast, as during a boot.
	maxDiskCheckInterval = time.Second
)

// DiskProber is the part of health.ReadProber that the shell uses.
type DiskProber interface {
	WasSlow() bool
	ProbeIsSlow(ctx context.Context) bool
}

// watchDisk moves the requests that wait for a restore to other replicas while reads are slow, until
// stop is called. It probes the disk, because a boot, a download or a busy CPU also delays a restore.
func (s *Shell) watchDisk(ctx context.Context, i *instance) (stop func()) {
	disk := s.config.Disk
	if disk == nil {
		return func() {}
	}
	if disk.WasSlow() && s.config.Provisioner.IsHomeWithReplica(i.serviceKey) {
		s.divertRequests(i)
	}
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(diskCheckDelay, func() {
		for interval := diskCheckDelay; ctx.Err() == nil; interval = min(interval*3/2, maxDiskCheckInterval) {
			// Only the home diverts, so a burst that slows every disk at most doubles the restores.
			if s.config.Provisioner.IsHomeWithReplica(i.serviceKey) && disk.ProbeIsSlow(ctx) {
				s.divertRequests(i)
				interval = diskCheckDelay
			}
			select {
			case <-ctx.Done():
			case <-time.After(interval):
			}
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

func (s *Shell) divertRequests(i *instance) {
	now := s.lockCore()
	defer s.unlockCore(now)
	s.metrics.diversions.Add(float64(s.core.DivertWaiters(i.id, now)))
}
