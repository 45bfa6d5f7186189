package http1server

import (
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/router/uploads"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/util/quota"
)

// An upload stalls when its app does not read. The client's FIN then waits behind
// data that the router does not accept, so only a deadline releases the lease of a
// client that has gone. HTTP/2 needs none: its flow control leaves the socket readable.

const (
	// uploadBufferSize is SO_RCVBUF for a connection that is beyond autotunedUploadSize body bytes and gets no
	// uploads.Charge. The kernel doubles it. Autotuning follows the read rate up to tcp_rmem, and a stall
	// would fill all of that. Setting it earlier would enlarge the buffers of uploads whose app never reads.
	uploadBufferSize    = 256 << 10
	autotunedUploadSize = 1 << 20
	// An upload counts against Config.MaxStalledUploads after this part of Config.UploadStallTimeout.
	stallThresholdDivisor = 12
)

// upload is the state of a request body that has a lease.
type upload struct {
	// timer runs while isLeased and isPaused.
	timer         reactor.Timer
	stallCharge   quota.Charge
	bufferCharge  uploads.Charge
	byteCount     int32 // over all requests of the connection, until autotunedUploadSize
	isBufferFixed bool  // SO_RCVBUF is set, which ends autotuning for good
	isLeased      bool
	isPaused      bool // the exchange accepts no more of the body
}

// uploadTimerHandler is a connection in its role as the handler of upload.timer.
type uploadTimerHandler connection

func (c *connection) countUploadedBytes(byteCount int) {
	if byteCount == 0 || c.upload.isBufferFixed {
		return
	}
	c.upload.byteCount = min(c.upload.byteCount+int32(byteCount), autotunedUploadSize)
	if c.upload.byteCount == autotunedUploadSize && !c.upload.bufferCharge.TryAcquire(c.worker.server.config.LargeUploads, c.exchange.GetService()) {
		c.upload.isBufferFixed = true
		_ = unix.SetsockoptInt(c.conn.FD(), unix.SOL_SOCKET, unix.SO_RCVBUF, uploadBufferSize) // fails only for a closed socket
	}
}

func (c *connection) startUpload() {
	if !c.body.IsDone() {
		c.upload.isLeased = true
		c.restartUploadTimer()
	}
}

func (c *connection) pauseUpload() {
	c.conn.PauseRead()
	c.upload.isPaused = true
	c.restartUploadTimer()
}

func (c *connection) resumeUpload() {
	c.conn.ResumeRead()
	c.upload.isPaused = false
	c.restartUploadTimer()
}

func (c *connection) finishUpload() {
	c.upload.isLeased, c.upload.isPaused = false, false
	c.upload.bufferCharge.Release()
	c.restartUploadTimer()
}

// restartUploadTimer follows any progress. Response data counts too, since a write detects a closed socket.
func (c *connection) restartUploadTimer() {
	c.upload.stallCharge.Release()
	if c.upload.isLeased && c.upload.isPaused {
		c.worker.Loop.StartTimer(&c.upload.timer, c.worker.server.getStallThreshold(), (*uploadTimerHandler)(c))
	} else {
		c.worker.Loop.StopTimer(&c.upload.timer)
	}
}

func (s *Server) getStallThreshold() time.Duration {
	return s.config.UploadStallTimeout / stallThresholdDivisor
}

func (h *uploadTimerHandler) OnTimer() {
	c, server := (*connection)(h), h.worker.server
	project, _ := naming.SplitKey(c.exchange.GetService())
	switch config := &server.config; {
	case c.upload.stallCharge.IsHeld():
		c.failUpload(fmt.Sprintf("the app neither read the request body nor responded within the upload stall timeout of %v", config.UploadStallTimeout))
	case c.upload.stallCharge.TryAcquire(&server.stalledUploads, project, config.MaxStalledUploads):
		c.worker.Loop.StartTimer(&c.upload.timer, config.UploadStallTimeout-server.getStallThreshold(), h)
	default:
		c.failUpload(fmt.Sprintf("the app does not read the request body, and its project is at the limit of %d stalled uploads", config.MaxStalledUploads))
	}
}

func (c *connection) failUpload(message string) {
	c.exchange.RejectBody(rewrite.Refusal{Description: failure.Description{
		Name: "upload_stalled", Status: http.StatusGatewayTimeout, Delivery: failure.DeliveryUnknown, Message: message,
	}})
}
