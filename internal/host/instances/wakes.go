package instances

import (
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/model/naming"
)

const (
	// wakeHistorySize is for the whole host, so a dormant service has no memory of its own.
	wakeHistorySize = 2048
	maxListedWakes  = 5
)

// wakeTimes are the steps of one wake. Only runInstance uses them, except for recordLease.
type wakeTimes struct {
	startTime, filesTime, restoredTime time.Time
	restoreDiskTime                    time.Duration // the result of ReadDiskTime at restoredTime
	resumeBackground                   func()
	queueNanos                         atomic.Int64 // positive once a request that waited for the instance has a lease
}

// recordLease takes the time for which a request has waited on this host. It runs under Shell.mutex.
func (w *wakeTimes) recordLease(waited time.Duration) {
	w.queueNanos.Store(max(w.queueNanos.Load(), int64(waited-time.Since(w.startTime)), 1))
}

// splitParts moves the waits for the disk, of diskTime in total, out of the parts in which they occurred.
func (w *wakeTimes) splitParts(responseTime time.Time, diskTime time.Duration) wakeParts {
	app := max(responseTime.Sub(w.restoredTime), 0) // A response can overtake the driver's report.
	restore := responseTime.Sub(w.filesTime) - app
	restoreDisk, appDisk := min(w.restoreDiskTime, restore), min(diskTime-w.restoreDiskTime, app)
	return wakeParts{
		queue: time.Duration(w.queueNanos.Load()), disk: w.filesTime.Sub(w.startTime) + restoreDisk + appDisk,
		restore: restore - restoreDisk, app: app - appDisk,
	}
}

type wakeParts struct{ queue, disk, restore, app time.Duration }

type wakeRecord struct {
	wakeParts
	serviceKey      string
	serviceIdentity naming.ServiceIdentity
	revision        naming.Revision
	startTime       time.Time
}

// wakeHistory is a ring buffer.
type wakeHistory struct {
	mutex      sync.Mutex
	records    [wakeHistorySize]*wakeRecord
	totalCount int
}

func (s *Shell) recordWake(i *instance, responseTime time.Time) {
	i.process.EndWake()
	i.wake.resumeBackground()
	if i.wake.queueNanos.Load() == 0 {
		return // The instance was started ahead of its first request.
	}
	parts := i.wake.splitParts(responseTime, i.process.ReadDiskTime())
	s.countWake(i, parts)
	s.wakes.mutex.Lock()
	defer s.wakes.mutex.Unlock()
	s.wakes.records[s.wakes.totalCount%wakeHistorySize] = &wakeRecord{parts, i.serviceKey, i.serviceIdentity, i.revision, i.wake.startTime.Add(-parts.queue)}
	s.wakes.totalCount++
}

// listWakes returns the latest wakes of a service, newest first.
func (h *wakeHistory) listWakes(serviceKey string) (wakes []*hostv1.Wake) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index := h.totalCount - 1; index >= max(0, h.totalCount-wakeHistorySize) && len(wakes) < maxListedWakes; index-- {
		if record := h.records[index%wakeHistorySize]; record.serviceKey == serviceKey {
			wakes = append(wakes, &hostv1.Wake{
				ServiceIdentity: string(record.serviceIdentity), Revision: uint64(record.revision), StartTime: timestamppb.New(record.startTime),
				Queue: durationpb.New(record.queue), Disk: durationpb.New(record.disk), Restore: durationpb.New(record.restore), App: durationpb.New(record.app),
			})
		}
	}
	return wakes
}
