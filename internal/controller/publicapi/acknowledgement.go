package publicapi

import (
	"context"
	"strings"

	"connectrpc.com/connect"

	"cirrus.example/cirrus/api/cirrus/v1/cirrusv1connect"
)

// isProcedureWithoutRecords has the procedures with side effects that promise nothing about the store.
var isProcedureWithoutRecords = map[string]bool{
	cirrusv1connect.CirrusServiceFindMissingBlobsProcedure: true,
	cirrusv1connect.CirrusServiceUploadBlobProcedure:       true,
	cirrusv1connect.JoinServiceJoinProcedure:               true,
}

// interceptChanges passes every unary call that may change a record through runChange.
func (s *Server) interceptChanges(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		spec := request.Spec()
		callsBarrier := spec.Procedure == cirrusv1connect.AdminServiceRemoveNodeProcedure
		if spec.IdempotencyLevel == connect.IdempotencyNoSideEffects || isProcedureWithoutRecords[spec.Procedure] || callsBarrier {
			return next(ctx, request)
		}
		err = s.runChange(ctx, spec.Procedure, func() (err error) {
			response, err = next(ctx, request)
			return err
		})
		return response, err
	}
}

// runChange returns nil once change may be acknowledged: every router applies it, and
// no rollback of controllers' disks can undo it. It also covers a repeated request that commits nothing.
func (s *Server) runChange(ctx context.Context, procedure string, change func() error) error {
	// The AdminService changes nothing that routers serve, and is needed to remove them.
	if strings.HasPrefix(procedure, "/"+cirrusv1connect.CirrusServiceName+"/") {
		if err := s.Announcer.WaitForRouters(ctx); err != nil {
			return err
		}
	}
	if err := change(); err != nil {
		return err
	}
	return s.Barrier.RecordCommits(ctx)
}
