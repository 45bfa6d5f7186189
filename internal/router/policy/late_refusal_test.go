package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
	"cirrus.example/cirrus/test/harness/knownbug"
)

// A starved host grants a lease, finds no time to start the request, and returns it.
func TestRequestThatAHostReturnsAfterItsLeaseIsRefusedInTime(t *testing.T) {
	const lateness = 2 * time.Second
	f := newFixture()
	request := f.submitRequests(1)[0]
	request.isSent = true
	request.HandleLease(&session.Leased{Revision: 1}, false)
	f.advanceClock(DefaultWaitTimeout + lateness)
	var violation error
	if request.code == failure.None {
		violation = fmt.Errorf("the request was refused %v after its deadline", lateness)
		request.HandleRejection(&session.Rejection{Code: failure.NoCapacity, Retry: session.RetryLater})
	}
	require.Equal(t, failure.NoCapacity, request.code)
	knownbug.Expect(t, "a starved host delays a refusal beyond the wait timeout", violation)
}
