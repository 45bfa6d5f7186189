package cli

import (
	"context"

	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func init() {
	registerCommand(newRestartCommand)
}

func newRestartCommand() *cobra.Command {
	return newServiceCommand("restart NAME", "Boot a service's app again, as a new revision that gets all traffic", cobra.ExactArgs(1), func(ctx context.Context, call *invocation) error {
		result, err := call.DeployRevision(ctx, &cirrusv1.DeployRequest{Project: call.project, Service: call.arguments[0], Restart: true}, call.printProgress)
		if err != nil {
			return err
		}
		return call.printNewRevision(result, "restarted", result.GetUrl())
	})
}
