package forwarder

import (
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/util/quota"
)

// socketSampleInterval is how often the queues of an exchange's app connection are measured.
const socketSampleInterval = 2 * time.Second

// Quotas are the resources of the host that all projects share. A project above
// its share of either gets no new stream, and keeps those that are open.
type Quotas struct {
	Descriptors, SocketMemory *quota.Pool
}

// quotaCharge is what one exchange has taken from Quotas.
type quotaCharge struct {
	hasDescriptor bool
	socketBytes   int32
}

func (e *exchange) getProject() string {
	project, _ := naming.SplitKey(e.service)
	return project
}

// acquireQuota reports whether the exchange may have an app connection.
func (e *exchange) acquireQuota() bool {
	quotas, project := e.router.quotas, e.getProject()
	if quotas == nil || e.charge.hasDescriptor {
		return true
	}
	e.charge.hasDescriptor = !quotas.SocketMemory.IsExceeded(project) && quotas.Descriptors.TryAcquire(project, 1)
	return e.charge.hasDescriptor
}

// sampleSocketMemory charges the request bytes that the app has not received, and
// the response bytes that the host has not forwarded, in either socket.
func (e *exchange) sampleSocketMemory() {
	if !e.charge.hasDescriptor || e.connection == nil || e.connection.isClosed {
		return
	}
	socket := e.connection.conn.FD()
	sendBytes, _ := unix.IoctlGetUint32(socket, unix.SIOCOUTQ) // a broken connection has no queues
	receiveBytes, _ := unix.IoctlGetUint32(socket, unix.SIOCINQ)
	if receiveBytes > 0 { // Otherwise the app's socket has been able to send everything.
		receiveBytes += uint32(e.endpoint.instance.CountUnsentBytes(e.connection.localAddress))
	}
	e.chargeSocketMemory(int32(sendBytes + receiveBytes))
}

func (e *exchange) chargeSocketMemory(size int32) {
	if size != e.charge.socketBytes {
		e.router.quotas.SocketMemory.AddUsage(e.getProject(), int64(size-e.charge.socketBytes))
		e.charge.socketBytes = size
	}
}

func (e *exchange) releaseQuota() {
	if e.charge.hasDescriptor {
		e.chargeSocketMemory(0)
		e.router.quotas.Descriptors.Release(e.getProject(), 1)
		e.charge.hasDescriptor = false
	}
}
