package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func init() {
	registerCommand(newRollbackCommand)
}

func newRollbackCommand() *cobra.Command {
	command := newServiceCommand("rollback NAME [REVISION]", "Send all traffic to an earlier revision, by default the previous one", cobra.RangeArgs(1, 2), func(ctx context.Context, call *invocation) error {
		request := &cirrusv1.RollbackRequest{Project: call.project, Service: call.arguments[0], Revision: strings.Join(call.arguments[1:], ""), IdempotencyKey: rand.Text()}
		return call.Retry(ctx, func() error {
			result, err := call.Rollback(ctx, request)
			if err != nil {
				return err
			}
			if names := result.GetOutdatedSecrets(); len(names) > 0 {
				call.printWarning(fmt.Sprintf("%s predates changes to the secrets %s; the next deploy, or `cirrus update %s`, applies them again",
					result.GetRevision(), strings.Join(names, ", "), result.GetService()))
			}
			return call.printLine(result, "%s now serves %s at %s", result.GetService(), result.GetRevision(), result.GetUrl())
		})
	})
	command.ValidArgsFunction = completeArguments(listServiceNames, listRevisionNames)
	return command
}
