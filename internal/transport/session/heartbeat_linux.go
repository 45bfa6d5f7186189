package session

import "bytes"

// heartbeatFrame is a WINDOW frame without a stream or credit. A loop that is
// too slow to answer pings sends it. It keeps the session open but does not end
// a silence, so it attracts no requests. See journal/192-overload-collapse.md.
var heartbeatFrame = func() []byte {
	encoded := make([]byte, frameHeaderSize+1)
	putFrameHeader(encoded, frameWindow, 0, 1)
	return encoded
}()

// skipHeartbeats returns the length of the heartbeats at the start of data.
func skipHeartbeats(data []byte) (length int) {
	for bytes.HasPrefix(data[length:], heartbeatFrame) {
		length += len(heartbeatFrame)
	}
	return length
}

func (e *linkEvents) OnLag() {
	// A host cannot know whether its unread input opens a stream.
	_, isHost := e.owner.(*Server)
	if !e.isWriteClosed && (isHost || len(e.streams) > 0) {
		e.conn.Write(heartbeatFrame)
		e.conn.Flush()
	}
}
