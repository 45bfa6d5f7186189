package cli

import (
	"context"

	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/model/appconfig"
)

func init() {
	registerCommand(newUpdateCommand)
}

func newUpdateCommand() *cobra.Command {
	var flags revisionFlags
	command := newServiceCommand("update NAME [flags] [-- COMMAND [ARG...]]", "Change a service's settings, variables or command without an upload", limitArgumentsBeforeDash(1, 1),
		func(ctx context.Context, call *invocation) error {
			file := &appconfig.File{Request: &cirrusv1.DeployRequest{}}
			if err := flags.apply(file, call); err != nil {
				return err
			}
			result, err := call.DeployRevision(ctx, file.Request, call.printProgress)
			if err != nil {
				return err
			}
			return flags.printResult(call, result)
		})
	flags.register(command)
	return command
}
