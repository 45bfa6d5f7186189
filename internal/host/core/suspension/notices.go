package suspension

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/escrow"
)

// Notices are no part of a proof. They make the home stop a suspended instance whose lock another host needs,
// make a start wait for a predecessor on another host, and give the home a run clock from after the last exit.

const (
	noticeInterval = time.Second
	// These timeouts end the effect of a report whose sender has gone, or whose final report was lost.
	shutdownReportTimeout   = 2 * noticeInterval
	queuedStopReportTimeout = 7 * noticeInterval
)

// activity is what a service does on this host.
type activity uint8

const (
	activityNone activity = iota
	activityAwake
	activityShutdown // it has only processes without requests, or queued stops
)

// noticeSender tells other hosts about one service.
type noticeSender struct {
	// activity, homeName and reportsQueuedStop describe the latest messages, which are repeated at nextAt.
	activity          activity
	homeName          string
	reportsQueuedStop bool
	nextAt            time.Duration
	// finalMark is that of the notice after the last exit, until the home has acknowledged it.
	finalMark uint64
}

func (n *noticeSender) hasPendingNotice() bool { return n.finalMark != 0 }

// findRemoteHome returns "" if this host is the home, or the last known home can have no suspended instance.
func (r *service) findRemoteHome() string {
	if r.shard == nil || r.shard.Home == r.state.config.Name ||
		!r.isMember && !r.state.peers.getOrCreatePeer(r.shard.Home).mayAdmit() {
		return ""
	}
	return r.shard.Home
}

func (r *service) getActivity() activity {
	switch {
	case r.isAwake():
		return activityAwake
	case r.isActive():
		return activityShutdown
	}
	return activityNone
}

// sendDueNotices sends at each change, and every noticeInterval while there is something to report.
func (n *noticeSender) sendDueNotices(row *service, now time.Duration) {
	previous := *n
	n.activity, n.homeName = row.getActivity(), row.findRemoteHome()
	n.reportsQueuedStop = slices.ContainsFunc(row.instances, func(i *instance) bool { return i.stop.wasLimited })
	hasChanged := n.activity != previous.activity || n.homeName != previous.homeName ||
		n.reportsQueuedStop != previous.reportsQueuedStop
	hasExited := n.activity == activityNone && previous.activity != activityNone
	if n.homeName == "" || n.activity != activityNone {
		n.finalMark = 0
	}
	if hasChanged || now >= n.nextAt {
		n.nextAt = now + noticeInterval
		if n.homeName != "" && (n.activity != activityNone || hasExited || n.hasPendingNotice()) {
			n.notifyHome(row, hasExited)
		}
		if n.reportsQueuedStop || previous.reportsQueuedStop {
			n.reportQueuedStop(row)
		}
	}
	if n.homeName != "" && n.activity != activityNone || n.hasPendingNotice() || n.reportsQueuedStop {
		row.hasElapsed(n.nextAt, now)
	}
}

// notifyHome orders the messages so that a start on the home waits until it has the run clock from after the exit.
func (n *noticeSender) notifyHome(row *service, hasExited bool) {
	state := row.state
	if n.activity == activityShutdown {
		state.sendMessage(n.homeName, escrow.Message{Kind: escrow.KindShutdown, StartingService: row.key, IsRunning: true})
	}
	if n.activity != activityNone || hasExited {
		state.marks.recordRun(row.key) // A start that has not booted yet needs the home's locks too.
	}
	mark := state.marks.readMark(row.key)
	if n.activity == activityNone {
		n.finalMark = mark
	}
	state.sendMessage(n.homeName, escrow.Message{Kind: escrow.KindStart, StartingService: row.key, StartSequence: mark})
	if hasExited {
		state.sendMessage(n.homeName, escrow.Message{Kind: escrow.KindShutdown, StartingService: row.key})
	}
}

// reportQueuedStop tells every host that could start a successor, as the new home does after a drain.
func (n *noticeSender) reportQueuedStop(row *service) {
	report := escrow.Message{Kind: escrow.KindQueuedStop, StartingService: row.key}
	if n.reportsQueuedStop {
		report.StartDelay = queuedStopDelay
	}
	for _, name := range row.listOtherHosts() {
		row.state.sendMessage(name, report)
	}
}

func (r *service) receiveMessage(from *peer, message escrow.Message, now time.Duration) {
	reply := escrow.Message{StartingService: r.key, StartSequence: message.StartSequence}
	switch message.Kind {
	case escrow.KindStart:
		for _, instance := range r.instances {
			instance.proof.applyNotice(from, message)
			instance.stop.hasRemoteSuccessor = instance.stop.hasRemoteSuccessor || instance.state != running
		}
		if reply.Kind = escrow.KindStartAcknowledgement; message.StartSequence != 0 {
			r.state.sendMessage(from.name, reply)
		}
	case escrow.KindStartAcknowledgement:
		if message.StartSequence == r.notices.finalMark {
			r.notices.finalMark = 0
		}
	case escrow.KindStartQuery:
		reply.Kind, reply.IsRunning = escrow.KindStartAnswer, r.isActive() || r.notices.hasPendingNotice()
		r.state.sendMessage(from.name, reply)
	case escrow.KindMarkAnswer:
		if r.retained != nil && len(r.starts) > 0 && r.starts[0].query != nil {
			r.retained.proof.applyAnswer(from, message, r.starts[0].query)
		}
	case escrow.KindShutdown:
		r.remoteStops.setReport(remoteStop{hostName: from.name, expiresAt: now + shutdownReportTimeout}, message.IsRunning)
	case escrow.KindQueuedStop:
		stop := remoteStop{
			hostName: from.name, isQueued: true, delay: min(message.StartDelay, queuedStopDelay), expiresAt: now + queuedStopReportTimeout,
		}
		if r.remoteStops.setReport(stop, message.StartDelay > 0); r.isAwake() {
			r.remoteStops.notifyHosts(r)
		}
	default:
	}
}

// remoteStop is another host's latest KindShutdown or, with isQueued, KindQueuedStop.
type remoteStop struct {
	hostName         string
	isQueued         bool
	delay, expiresAt time.Duration
}

type remoteStopList []remoteStop

func (l *remoteStopList) setReport(stop remoteStop, isPresent bool) {
	*l = slices.DeleteFunc(*l, func(other remoteStop) bool {
		return other.hostName == stop.hostName && other.isQueued == stop.isQueued
	})
	if isPresent {
		*l = append(*l, stop)
	}
}

func (l *remoteStopList) deleteExpired(row *service, now time.Duration) {
	*l = slices.DeleteFunc(*l, func(stop remoteStop) bool { return row.hasElapsed(stop.expiresAt, now) })
}

// computeTimeout returns how long a start waits for the reported exits.
func (l *remoteStopList) computeTimeout(includesShutdowns bool) (timeout time.Duration) {
	for _, stop := range *l {
		if stop.isQueued || includesShutdowns {
			timeout = max(timeout, stop.delay+handoverTimeout)
		}
	}
	return timeout
}

// notifyHosts moves the queued stops on other hosts to the front of their queues.
func (l *remoteStopList) notifyHosts(row *service) {
	for _, stop := range *l {
		if stop.isQueued {
			row.state.sendMessage(stop.hostName, escrow.Message{Kind: escrow.KindStart, StartingService: row.key})
		}
	}
}
