package forwarder

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"golang.org/x/net/http2"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/reactor"
)

var grpcTimeoutUnits = map[string]time.Duration{
	"H": time.Hour, "M": time.Minute, "S": time.Second, "m": time.Millisecond, "u": time.Microsecond, "n": time.Nanosecond,
}

// computeGRPCDeadline returns zero if timeout, the value of a grpc-timeout field, is malformed or too long to expire.
func computeGRPCDeadline(startTime time.Duration, timeout string) time.Duration {
	unitIndex := max(len(timeout)-1, 0)
	unit, isUnit := grpcTimeoutUnits[timeout[unitIndex:]]
	count, err := strconv.ParseUint(timeout[:unitIndex], 10, 32)
	if !isUnit || err != nil || time.Duration(count) > (math.MaxInt64-startTime)/unit {
		return 0
	}
	return startTime + time.Duration(count)*unit
}

// streamResetError is the code of a RST_STREAM frame that precedes the end of the response.
type streamResetError http2.ErrCode

func (e streamResetError) Error() string {
	return fmt.Sprintf("the app reset the stream with %v", http2.ErrCode(e))
}

// failResetStream blames only the request, since an app that resets a stream is alive.
// A gRPC server does so when the call's timeout expires.
func (c *h2cConn) failResetStream(cause streamResetError) {
	owner, grpcDeadline := c.exchange, c.grpcDeadline
	c.abort()
	if http2.ErrCode(cause) == http2.ErrCodeCancel && grpcDeadline != 0 && reactor.ReadClock() >= grpcDeadline {
		owner.fail(OutcomeDeadlineExceeded, failure.DeadlineExceeded, fmt.Errorf("%w after the call's grpc-timeout", cause))
	} else {
		owner.failRequest(cause)
	}
}
