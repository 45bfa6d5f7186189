package agent

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"connectrpc.com/connect"

	membershipv1 "cirrus.example/cirrus/api/membership/v1"
	"cirrus.example/cirrus/api/membership/v1/membershipv1connect"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/peer"
	"cirrus.example/cirrus/internal/membership/wire"
)

// CountRequestsFunc returns, by host name and service key, the requests of this router that hold or
// await a lease on hostNames, in any of their incarnations. It is called a few times a second while
// hosts are fenced. Those can be a whole zone, so its cost must not multiply with their number.
type CountRequestsFunc func(ctx context.Context, hostNames []string) (map[string]map[string]uint32, error)

// Witness is a router's WitnessService. It is safe for concurrent use.
type Witness struct {
	agent         *Agent
	countRequests CountRequestsFunc

	mutex sync.Mutex
	state *membership.Witness
}

// NewWitness returns the witness of the router that a registers. Serve it from
// the start of the process, also while no controller is reachable.
func (a *Agent) NewWitness(countRequests CountRequestsFunc) *Witness {
	return &Witness{agent: a, countRequests: countRequests, state: membership.NewWitness(a.config.Timing, a.identity.ProcessID, a.readClock())}
}

// Register adds the service to the mux of the router's cluster listener.
func (w *Witness) Register(mux *http.ServeMux) {
	_, handler := membershipv1connect.NewWitnessServiceHandler(w, peer.HandlerOptions)
	mux.Handle(membershipv1connect.WitnessServiceRenewLeaseProcedure, node.RequireRole(handler, pki.RoleHost))
	mux.Handle(membershipv1connect.WitnessServiceInspectProcedure, node.RequireRole(handler, pki.RoleController))
}

// RecordLostRequest must be called before a request leaves the count of
// CountRequestsFunc, if its bytes were sent and the host is unresponsive: the
// session timed out, or the router aborted the request on a silent session. It
// is not needed if the host's side closed the session.
func (w *Witness) RecordLostRequest(hostName, serviceKey string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.state.RecordLostRequest(hostName, serviceKey, w.agent.readClock())
}

// RenewLease implements membershipv1connect.WitnessServiceHandler.
func (w *Witness) RenewLease(ctx context.Context, request *connect.Request[membershipv1.RenewLeaseRequest]) (*connect.Response[membershipv1.RenewLeaseResponse], error) {
	// A restored cluster never fences the hosts of its predecessor, so their leases must expire.
	if hostID, ownID := request.Msg.ClusterId, w.agent.config.Controllers.GetClusterID(); hostID != "" && ownID != "" && hostID != ownID {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("cluster_id %q differs from this router's %q", hostID, ownID))
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	reply := w.state.RenewLease(membership.RenewLeaseRequest{Host: node.GetCaller(ctx).Name, Revision: request.Msg.Revision}, w.agent.readClock())
	return connect.NewResponse(&membershipv1.RenewLeaseResponse{Admitted: reply.Admitted, UptimeNanoseconds: reply.Uptime.Nanoseconds()}), nil
}

// Inspect implements membershipv1connect.WitnessServiceHandler.
func (w *Witness) Inspect(ctx context.Context, message *connect.Request[membershipv1.InspectRequest]) (*connect.Response[membershipv1.InspectResponse], error) {
	request := wire.DecodeInspectRequest(message.Msg)
	var fencedHosts []string
	for _, query := range request.Hosts {
		if query.CountRequests {
			fencedHosts = append(fencedHosts, query.Host)
		}
	}
	var openRequests map[string]map[string]uint32
	if len(fencedHosts) > 0 {
		var err error
		if openRequests, err = w.countRequests(ctx, fencedHosts); err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("count requests on %d hosts: %w", len(fencedHosts), err))
		}
	}
	w.mutex.Lock()
	reply := w.state.Inspect(request, openRequests, w.agent.readClock())
	w.mutex.Unlock()
	return connect.NewResponse(wire.EncodeInspectReply(reply)), nil
}
