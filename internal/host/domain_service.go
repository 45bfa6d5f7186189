package host

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/host/core"
)

// domainService implements hostv1connect.DomainServiceHandler. Its method is documented in host.proto.
type domainService struct {
	*host
}

func (s *domainService) CheckDomain(_ context.Context, request *connect.Request[hostv1.CheckDomainRequest]) (*connect.Response[hostv1.CheckDomainResponse], error) {
	var isRemoved, isKnown bool
	s.shell.CallCore(func(core *core.Core, now time.Duration) {
		isRemoved, isKnown = core.CheckDomain(request.Msg.ServiceKey, request.Msg.Name, request.Msg.StoreRevision, now)
	})
	if !isKnown {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("this host admits no request for service %q", request.Msg.ServiceKey))
	}
	return connect.NewResponse(&hostv1.CheckDomainResponse{IsRemoved: isRemoved}), nil
}
