package host

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	telemetryv1 "cirrus.example/cirrus/api/telemetry/v1"
	"cirrus.example/cirrus/internal/model/naming"
)

// telemetryService implements the services of package telemetryv1connect.
type telemetryService struct{ *host }

func (s telemetryService) ReadHistory(_ context.Context, request *connect.Request[telemetryv1.ReadHistoryRequest],
) (*connect.Response[telemetryv1.ReadHistoryResponse], error) {
	query := request.Msg
	step := time.Duration(query.StepSeconds) * time.Second
	if step < time.Minute {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("step_seconds %d is below the minimum of 60", query.StepSeconds))
	}
	response, err := s.telemetry.ReadHistory(naming.ServiceIdentity(query.ServiceIdentity), time.Unix(query.StartUnixSeconds, 0), step)
	return connect.NewResponse(response), err
}

func (s telemetryService) ReadTotals(ctx context.Context, request *connect.Request[telemetryv1.ReadTotalsRequest],
) (*connect.Response[telemetryv1.ReadTotalsResponse], error) {
	response := &telemetryv1.ReadTotalsResponse{Services: map[string]*telemetryv1.Totals{}}
	for _, identity := range request.Msg.ServiceIdentities {
		rows, err := s.telemetry.ReadTotals(naming.ServiceIdentity(identity))
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		if len(rows) > 0 {
			response.Services[identity] = &telemetryv1.Totals{Rows: rows}
		}
	}
	return connect.NewResponse(response), nil
}

// ReportRefusals ignores names that no service has, and results from before the creation of a service:
// those of an earlier service with its name, which may have belonged to another project.
func (s telemetryService) ReportRefusals(_ context.Context, request *connect.Request[telemetryv1.ReportRefusalsRequest],
) (*connect.Response[telemetryv1.ReportRefusalsResponse], error) {
	if !s.hasLoadedRecords.Load() {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the host has not loaded its records"))
	}
	for _, report := range request.Msg.Services {
		if identity, isFound := s.catalog.FindIdentity(report.ServiceKey, time.UnixMilli(report.FirstUnixMillis)); isFound {
			s.telemetry.AddRefusals(identity, report)
		}
	}
	return connect.NewResponse(&telemetryv1.ReportRefusalsResponse{}), nil
}
