package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func init() {
	registerCommand(newUsageCommand)
}

func newUsageCommand() *cobra.Command {
	return newServiceCommand("usage [NAME]", "Show the instance-seconds, requests and wakes of a service or of the project", cobra.MaximumNArgs(1), func(ctx context.Context, call *invocation) error {
		result, err := call.GetUsage(ctx, &cirrusv1.GetUsageRequest{Project: call.project, Service: strings.Join(call.arguments, "")})
		if err != nil {
			return err
		}
		return call.printTable(result,
			row{"Instance-seconds", fmt.Sprintf("%.3f", result.GetInstanceSeconds())},
			row{"Requests", result.GetRequestCount()},
			row{"Wakes", result.GetWakeCount()})
	})
}
