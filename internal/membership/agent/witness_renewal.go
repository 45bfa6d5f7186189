package agent

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	membershipv1 "cirrus.example/cirrus/api/membership/v1"
	"cirrus.example/cirrus/api/membership/v1/membershipv1connect"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/peer"
)

// witnessLink is a host's connection to one witness.
type witnessLink struct {
	client *peer.Router
	sentAt time.Time
	// hasFailed makes the next request due at once, so that the restart of a
	// router costs as little of the lease as possible.
	hasFailed atomic.Bool
}

// renewWithWitnesses asks the witnesses while a controller's grant is overdue.
// In a healthy cluster it sends nothing and holds no connection.
func (a *Agent) renewWithWitnesses(ctx context.Context) {
	var calls sync.WaitGroup
	links := map[membership.Endpoint]*witnessLink{}
	closeLinksExcept := func(witnesses []membership.Endpoint) {
		for witness, link := range links {
			if !slices.Contains(witnesses, witness) {
				link.client.Close()
				delete(links, witness)
			}
		}
	}
	for waitForSignal(ctx, nil, a.config.Timing.RenewInterval/4) {
		now := a.readClock()
		var witnesses []membership.Endpoint
		a.mutex.Lock()
		request := a.lease.BuildWitnessRequest()
		if a.lease.NeedsWitnesses(now) {
			witnesses = a.lease.ListWitnesses()
		}
		a.mutex.Unlock()

		closeLinksExcept(witnesses)
		for _, witness := range witnesses {
			link := links[witness]
			if link == nil {
				link = &witnessLink{client: peer.NewRouter(a.config.Node.Identity, witness)}
				links[witness] = link
			}
			if link.hasFailed.Swap(false) || now.Sub(link.sentAt) >= a.config.Timing.RenewInterval {
				link.sentAt = now
				calls.Go(func() { link.hasFailed.Store(a.requestWitnessRenewal(ctx, link.client, witness, request, now) != nil) })
			}
		}
	}
	calls.Wait()
	closeLinksExcept(nil)
}

func (a *Agent) requestWitnessRenewal(ctx context.Context, client *peer.Router, witness membership.Endpoint, request membership.RenewLeaseRequest, sentAt time.Time) error {
	return client.Call(ctx, a.config.Timing.AdmissionLease, func(ctx context.Context, service membershipv1connect.WitnessServiceClient) error {
		response, err := service.RenewLease(ctx, connect.NewRequest(&membershipv1.RenewLeaseRequest{Revision: request.Revision, ClusterId: a.config.Controllers.GetClusterID()}))
		if err != nil {
			return err
		}
		reply := membership.RenewLeaseReply{Admitted: response.Msg.Admitted, Uptime: time.Duration(response.Msg.UptimeNanoseconds)}
		a.updateLease(func(lease *membership.Lease) { lease.ApplyWitnessRenewal(witness, reply, sentAt, a.readClock()) })
		return nil
	})
}
