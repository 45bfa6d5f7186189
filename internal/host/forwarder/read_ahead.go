package forwarder

// guaranteedReadAheadSize covers the default buffers of both sockets. An app that sets
// SO_SNDBUF can leave more, which is read only while its project is within its quota.
const guaranteedReadAheadSize = 1 << 20

// readAheadIfAppClosed moves the rest of a paused response from the app's closed socket to the host's memory.
// Linux resets such a socket, and discards its unsent data, once the host's window has been closed for about 5 min.
func (e *exchange) readAheadIfAppClosed() {
	if e.connection == nil || !e.connection.conn.IsReadPaused() || !e.endpoint.instance.HasClosedConnection(e.connection.localAddress) {
		return
	}
	conn, quotas := e.connection.conn, e.router.quotas
	isWithinQuota := quotas == nil || !quotas.SocketMemory.IsExceeded(e.getProject())
	for isWithinQuota || conn.CountRetainedMemory() <= guaranteedReadAheadSize {
		if !conn.ReadAhead() {
			return
		}
	}
}
