package host

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/provision"
	"cirrus.example/cirrus/internal/host/suspension"
	"cirrus.example/cirrus/internal/util/quota"
	"cirrus.example/cirrus/internal/util/version"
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
		SendStartNotice: func(hostName, serviceKey string, sequence uint64) {
			h.network.Send(escrow.Envelope{To: hostName, Message: escrow.Message{Kind: escrow.KindStart, StartingService: serviceKey, StartSequence: sequence}})
		},
		SendStopReport: func(hostName, serviceKey string, startDelay time.Duration) {
			h.network.Send(escrow.Envelope{To: hostName, Message: escrow.Message{Kind: escrow.KindQueuedStop, StartingService: serviceKey, StartDelay: startDelay}})
		},
		SendShutdownReport: func(hostName, serviceKey string, isRunning bool) {
			h.network.Send(escrow.Envelope{To: hostName, Message: escrow.Message{Kind: escrow.KindShutdown, StartingService: serviceKey, IsRunning: isRunning}})
		},
		SendStartQuery: func(hostName, serviceKey string, queryID uint64) {
			h.network.Send(escrow.Envelope{To: hostName, Message: escrow.Message{Kind: escrow.KindStartQuery, StartingService: serviceKey, StartSequence: queryID}})
		},
		AnswersStartQueries: func(hostName string) bool { return answersStartQueries(h.follower.GetNode(hostName)) },
	}), nil
}

// answersStartQueries is also true for a host without start queries if both hosts report the version "(devel)".
func answersStartQueries(record *clusterv1.NodeRecord) bool {
	hasLeft := record == nil || record.Phase == clusterv1.NodePhase_NODE_PHASE_STOPPED || record.State == clusterv1.NodeState_NODE_STATE_REMOVED
	return !hasLeft && record.Version == version.Get()
}

// receiveSuspensionMessage ignores the kinds that belong to the escrow protocol.
func (h *host) receiveSuspensionMessage(sender string, message escrow.Message) {
	switch message.Kind {
	case escrow.KindStart:
		h.suspensions.RecordRemoteStart(message.StartingService)
		if message.StartSequence != 0 {
			message.Kind = escrow.KindStartAcknowledgement
			h.network.Send(escrow.Envelope{To: sender, Message: message})
		}
	case escrow.KindStartAcknowledgement:
		h.suspensions.RecordAcknowledgement(message.StartingService, message.StartSequence)
	case escrow.KindQueuedStop:
		h.suspensions.RecordRemoteStop(sender, message.StartingService, message.StartDelay)
	case escrow.KindShutdown:
		h.suspensions.RecordRemoteShutdown(sender, message.StartingService, message.IsRunning)
	case escrow.KindStartQuery:
		message.Kind, message.IsRunning = escrow.KindStartAnswer, h.suspensions.MayHaveRun(message.StartingService)
		h.network.Send(escrow.Envelope{To: sender, Message: message})
	case escrow.KindStartAnswer:
		h.suspensions.RecordStartAnswer(sender, message.StartingService, message.StartSequence, message.IsRunning)
	default:
	}
}
