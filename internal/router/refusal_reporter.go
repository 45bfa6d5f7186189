package router

import (
	"context"

	"connectrpc.com/connect"

	telemetryv1 "cirrus.example/cirrus/api/telemetry/v1"
	"cirrus.example/cirrus/api/telemetry/v1/telemetryv1connect"
	"cirrus.example/cirrus/internal/router/refusals"
)

// reportRefusals runs until ctx ends.
func (r *router) reportRefusals(ctx context.Context) error {
	reporter := refusals.Reporter{
		Collector: r.refusals,
		ListReplicas: func(serviceKey string) (names []string) {
			for _, host := range r.table.ListReplicas(serviceKey) {
				if host.IsAdmitting() {
					names = append(names, host.Name)
				}
			}
			return names
		},
		Send: func(ctx context.Context, hostName string, report *telemetryv1.ReportRefusalsRequest) error {
			client := telemetryv1connect.NewRefusalServiceClient(r.hostClients.getClient(r.table.GetHost(hostName)))
			_, err := client.ReportRefusals(ctx, connect.NewRequest(report))
			return err
		},
	}
	reporter.Run(ctx)
	return nil
}
