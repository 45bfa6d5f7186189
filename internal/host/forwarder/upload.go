package forwarder

import (
	"time"

	"cirrus.example/cirrus/internal/transport/reactor"
)

const (
	// answeredUploadTimeout is how long an app that has answered may read nothing of a request that the client has finished.
	answeredUploadTimeout = time.Minute
	// refusedUploadTimeout applies after an error status, even while the client still sends.
	// An HTTP/1 client's next request waits for the end of the upload.
	refusedUploadTimeout = 2 * time.Second

	// No event reports that the app has read from its socket.
	minUploadPollInterval = time.Millisecond
	maxUploadPollInterval = 250 * time.Millisecond
)

// answeredUpload ends an exchange whose response is complete, once the app has read the request or has stopped reading.
type answeredUpload struct {
	exchange     *exchange
	timer        reactor.Timer
	pollInterval time.Duration
	// stallDuration sums intervals, so that a pause of the machine does not count.
	stallDuration time.Duration
	readBytes     int64
}

// endResponseEarly ends the response and keeps the lease, since the app may still read the request body.
func (e *exchange) endResponseEarly(trailers []byte) {
	e.upload = &answeredUpload{exchange: e, pollInterval: minUploadPollInterval}
	e.router.loop.StartTimer(&e.upload.timer, minUploadPollInterval, e.upload)
	e.stream.EndEarly(trailers)
}

func (u *answeredUpload) OnTimer() {
	e := u.exchange
	unreadBytes := e.connection.upstream.countUnreadBytes()
	if readBytes := e.requestBodyBytes - int64(unreadBytes); readBytes != u.readBytes || unreadBytes == 0 {
		u.readBytes, u.stallDuration = readBytes, 0
	} else {
		u.stallDuration += u.pollInterval
	}
	if e.hasRequestEnded && (unreadBytes == 0 || u.stallDuration >= answeredUploadTimeout) || e.hasErrorStatus && u.stallDuration >= refusedUploadTimeout {
		e.connection.upstream.endUpload()
		return
	}
	u.pollInterval = min(2*u.pollInterval, maxUploadPollInterval)
	e.router.loop.StartTimer(&u.timer, u.pollInterval, u)
}
