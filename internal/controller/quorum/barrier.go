package quorum

import (
	"context"
	"time"

	"connectrpc.com/connect"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/rpcerror"
)

// minIndexPollInterval is the first delay of WaitForIndex. etcd exports no notification for an index.
const minIndexPollInterval = 200 * time.Microsecond

// WaitForIndex implements controllerv1connect.QuorumServiceHandler.
func (m *Member) WaitForIndex(ctx context.Context, request *connect.Request[controllerv1.WaitForIndexRequest]) (*connect.Response[controllerv1.WaitForIndexResponse], error) {
	server := m.server.Load()
	if server == nil || uint64(server.etcd.Server.MemberID()) != request.Msg.MemberId {
		return nil, rpcerror.NewUnavailable("controller %q does not run member %x", m.config.Name, request.Msg.MemberId)
	}
	for delay := minIndexPollInterval; server.etcd.Server.AppliedIndex() < request.Msg.Index; delay = min(delay*5/4, maxRetryDelay) {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(delay):
		}
	}
	return connect.NewResponse(&controllerv1.WaitForIndexResponse{}), nil
}
