package cli

import (
	"context"
	"crypto/rand"

	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func init() {
	registerCommand(newDeleteCommand)
}

func newDeleteCommand() *cobra.Command {
	return newServiceCommand("delete NAME", "Delete a service; its open streams continue to their end", cobra.ExactArgs(1), func(ctx context.Context, call *invocation) error {
		request := &cirrusv1.DeleteServiceRequest{Project: call.project, Service: call.arguments[0], IdempotencyKey: rand.Text()}
		return call.Retry(ctx, func() error {
			result, err := call.DeleteService(ctx, request)
			if err != nil {
				return err
			}
			return call.printLine(result, "deleted %s", request.GetService())
		})
	})
}
