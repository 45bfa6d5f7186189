package publicapi

import (
	"context"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/controller/events"
)

const defaultEventCount = 100

// ListEvents returns the latest events of services and nodes.
func (s *Server) ListEvents(ctx context.Context, request *cirrusv1.ListEventsRequest) (*cirrusv1.ListEventsResponse, error) {
	count, err := resolveCount("tail", request.Tail, defaultEventCount, maxTailLength)
	if err != nil {
		return nil, err
	}
	matches, err := events.List(ctx, s.Store, request, count)
	return &cirrusv1.ListEventsResponse{Events: matches}, err
}
