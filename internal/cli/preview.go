package cli

import (
	"context"
	"crypto/rand"

	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func init() {
	registerCommand(newPreviewCommand)
}

func newPreviewCommand() *cobra.Command {
	var shouldDisable bool
	command := newServiceCommand("preview NAME REVISION", "Let a revision without traffic answer at its public preview URL", cobra.ExactArgs(2), func(ctx context.Context, call *invocation) error {
		request := &cirrusv1.SetPreviewRequest{Project: call.project, Service: call.arguments[0], Revision: call.arguments[1], Disable: shouldDisable, IdempotencyKey: rand.Text()}
		return call.Retry(ctx, func() error {
			switch result, err := call.SetPreview(ctx, request); {
			case err != nil:
				return err
			case !shouldDisable:
				return call.printLine(result, "%s answers at %s", result.GetRevision(), result.GetPreviewUrl())
			case result.GetPreviewUrl() != "":
				return call.printLine(result, "%s answers at %s only while it has traffic", result.GetRevision(), result.GetPreviewUrl())
			default:
				return call.printLine(result, "disabled the preview of %s", result.GetRevision())
			}
		})
	})
	command.Flags().BoolVar(&shouldDisable, "disable", false, "refuse requests to the preview URL")
	command.ValidArgsFunction = completeArguments(listServiceNames, listRevisionNames)
	return command
}
