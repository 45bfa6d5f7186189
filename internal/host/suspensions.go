package host

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/host/core"
	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/provision"
	"cirrus.example/cirrus/internal/host/suspension"
	"cirrus.example/cirrus/internal/util/quota"
)

// Suspended instances may use these fractions of the disk and of RLIMIT_NOFILE.
const suspendedDiskDivisor, keptConnectionDivisor = 4, 8

func (h *host) newSuspensionManager() (*suspension.Manager, error) {
	readDiskSpace := func() (int64, int64, error) {
		used, free, err := provision.ReadDiskSpace(h.config.DataDir)
		return used.Bytes, free.Bytes, err
	}
	var limit unix.Rlimit
	usedBytes, freeBytes, err := readDiskSpace()
	if err := errors.Join(err, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)); err != nil {
		return nil, err
	}
	return suspension.New(suspension.Config{
		HostName:      h.config.Name,
		Driver:        h.driver,
		Catalog:       h.catalog,
		Logs:          h.logs,
		ReadClock:     readClock,
		ReadDiskSpace: readDiskSpace,
		DiskBytes:     quota.NewPool((usedBytes + freeBytes) / suspendedDiskDivisor),
		Connections:   quota.NewPool(int64(limit.Cur / keptConnectionDivisor)),
		Metrics:       h.metrics,
		ProcessID:     h.processID,
		SendMessage:   h.network.Send,
		FindPromise: func(key string) (promise escrow.Promise) {
			h.shell.CallCore(func(core *core.Core, _ time.Duration) { promise = core.FindPromise(key) })
			return promise
		},
	}), nil
}
