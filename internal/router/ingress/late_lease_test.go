package ingress_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/router/routertest"
)

func TestLateLeaseDoesNotRestoreAReleasedPin(t *testing.T) {
	t.Parallel()
	f := routertest.Start(t, func(w http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Late") != "" {
			w.WriteHeader(http.StatusEarlyHints) // shows the client that the router has the lease
			<-t.Context().Done()
		}
	})
	type acquisition struct {
		pinnedRevision naming.Revision
		waiter         forwarder.Waiter
	}
	acquisitions := make(chan acquisition, 5)
	f.Hosts[0].SetDecision(func(_ *routertest.ScriptedHost, request forwarder.Request, waiter forwarder.Waiter) forwarder.Decision {
		acquisitions <- acquisition{request.Revision, waiter}
		return forwarder.Decision{}
	})
	client := newFrameClient(t, f)
	sendRequest := func(streamID uint32, expectedPin naming.Revision, fields ...string) forwarder.Waiter {
		client.sendHead(streamID, true, append(fields, "user-agent", "undici")...)
		acquired := <-acquisitions
		require.Equal(t, expectedPin, acquired.pinnedRevision, "pin of stream %d", streamID)
		return acquired.waiter
	}
	grantLease := func(waiter forwarder.Waiter, revision naming.Revision, isSuperseded bool, expectedEvent string) {
		decision := f.Hosts[0].GrantLease(revision)
		decision.Leased.IsSuperseded = isSuperseded
		waiter.Deliver(decision)
		require.Equal(t, expectedEvent, client.readEvent())
	}

	grantLease(sendRequest(1, 0), 1, false, "HEADERS 200")
	earlyWaiter, lateWaiter := sendRequest(3, 1), sendRequest(5, 1, "late", "1")
	grantLease(earlyWaiter, 1, true, "HEADERS 200")
	grantLease(sendRequest(7, 0), 2, false, "HEADERS 200")
	grantLease(lateWaiter, 1, true, "HEADERS 103")
	grantLease(sendRequest(9, 2), 2, false, "HEADERS 200")
}
