package peers

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/host/snapshots"
	"cirrus.example/cirrus/internal/util/background"
)

// Service implements hostv1connect.PeerServiceHandler.
type Service struct {
	Snapshots          *snapshots.Store
	CompatibilityClass string
	// Rebuild builds a lost snapshot. Its first result is set if the app fails.
	Rebuild func(request *hostv1.RebuildSnapshotRequest) (*hostv1.BuildFailure, error)
}

// FetchSnapshot sends the export of a stored snapshot.
func (s *Service) FetchSnapshot(_ context.Context, request *connect.Request[hostv1.FetchSnapshotRequest], stream *connect.ServerStream[hostv1.FetchSnapshotResponse]) error {
	if err := s.checkClass(request.Msg.CompatibilityClass); err != nil {
		return err
	}
	err := s.Snapshots.Export(request.Msg.SnapshotKey, streamWriter{stream})
	if errors.Is(err, snapshots.ErrNotFound) {
		return connect.NewError(connect.CodeNotFound, err)
	}
	return err
}

// RebuildSnapshot passes the request of a host of the same class to Rebuild.
func (s *Service) RebuildSnapshot(_ context.Context, request *connect.Request[hostv1.RebuildSnapshotRequest]) (*connect.Response[hostv1.RebuildSnapshotResponse], error) {
	if err := s.checkClass(request.Msg.CompatibilityClass); err != nil {
		return nil, err
	}
	failure, err := s.Rebuild(request.Msg)
	return connect.NewResponse(&hostv1.RebuildSnapshotResponse{Failure: failure}), err
}

func (s *Service) checkClass(class string) error {
	if class != s.CompatibilityClass {
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("compatibility_class %q differs from this host's %q", class, s.CompatibilityClass))
	}
	return nil
}

type streamWriter struct {
	stream *connect.ServerStream[hostv1.FetchSnapshotResponse]
}

func (w streamWriter) Write(data []byte) (int, error) {
	background.Yield()
	if err := w.stream.Send(&hostv1.FetchSnapshotResponse{Data: data}); err != nil {
		return 0, err
	}
	return len(data), nil
}
