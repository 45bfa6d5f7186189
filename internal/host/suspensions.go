package host

import (
	"errors"

	"golang.org/x/sys/unix"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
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
		HostName:        h.config.Name,
		Driver:          h.driver,
		Catalog:         h.catalog,
		Logs:            h.logs,
		ReadClock:       readClock,
		ReadDiskSpace:   readDiskSpace,
		DiskBytes:       quota.NewPool((usedBytes + freeBytes) / suspendedDiskDivisor),
		Connections:     quota.NewPool(int64(limit.Cur / keptConnectionDivisor)),
		Metrics:         h.metrics,
		IsHostReachable: h.network.IsReachable,
		GetHostState:    func(hostName string) clusterv1.NodeState { return h.follower.GetNode(hostName).GetState() },
		SendStartNotice: func(homeName, serviceKey string) {
			h.network.Send(escrow.Envelope{To: homeName, Message: escrow.Message{Kind: escrow.KindStart, StartingService: serviceKey}})
		},
	}), nil
}
