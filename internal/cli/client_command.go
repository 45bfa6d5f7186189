package cli

import (
	"context"
	"errors"
	"fmt"
	"os"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/cli/login"
)

// invocation is one run of a command that calls the API.
type invocation struct {
	*client.Client
	printer
	arguments []string
	// project is empty for the token's own project.
	project string
}

type runFunc func(context.Context, *invocation) error

// repeatIfInterrupted returns the result of send, which must be idempotent. Unlike Client.Retry, it returns a first refusal at once.
func repeatIfInterrupted[Request, Response any](ctx context.Context, call *invocation, send func(context.Context, Request) (Response, error), request Request) (Response, error) {
	response, err := send(ctx, request)
	if client.IsInterrupted(err) && ctx.Err() == nil {
		call.printWarning(fmt.Sprintf("the connection to the controller ended; repeating the call: %v", err))
		err = call.Retry(ctx, func() (err error) {
			response, err = send(ctx, request)
			return err
		})
	}
	return response, err
}

// newAPICommand returns a command that has --json and runs with a connected client.
func newAPICommand(use, summary string, checkArguments cobra.PositionalArgs, run runFunc) *cobra.Command {
	var useJSON bool
	command := &cobra.Command{
		Use:   use,
		Short: summary,
		Args:  checkArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			apiClient, err := login.Connect()
			if err != nil {
				return err
			}
			defer apiClient.Close()
			project, _ := command.Flags().GetString("project")
			output := printer{stdout: command.OutOrStdout(), stderr: command.ErrOrStderr(), useJSON: useJSON}
			apiClient.OnRetry = func(err error) {
				output.printWarning(fmt.Sprintf("retrying for up to %s: %v", client.RetryTimeout, err))
			}
			return run(command.Context(), &invocation{Client: apiClient, printer: output, arguments: arguments, project: project})
		},
	}
	addJSONFlag(command, &useJSON)
	return command
}

func addJSONFlag(command *cobra.Command, useJSON *bool) {
	command.Flags().BoolVar(useJSON, "json", false, "print the result as JSON")
}

// newProjectCommand is newAPICommand with --project.
func newProjectCommand(use, summary string, checkArguments cobra.PositionalArgs, run runFunc) *cobra.Command {
	command := newAPICommand(use, summary, checkArguments, run)
	command.Flags().String("project", os.Getenv("CIRRUS_PROJECT"), "project to act in (default: $CIRRUS_PROJECT, else the token's project)")
	_ = command.RegisterFlagCompletionFunc("project", completeFrom(listProjectNames))
	return command
}

// newServiceCommand is newProjectCommand for a command whose first argument names a service.
func newServiceCommand(use, summary string, checkArguments cobra.PositionalArgs, run runFunc) *cobra.Command {
	command := newProjectCommand(use, summary, checkArguments, run)
	command.ValidArgsFunction = completeArguments(listServiceNames)
	return command
}

// newCommandGroup returns a command that only holds subcommands, and rejects an unknown one.
func newCommandGroup(use, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: use, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error { return command.Help() }}
	group.AddCommand(subcommands...)
	return group
}

// getRefusalMessage returns the controller's message in err, or "" if err is not from a call.
func getRefusalMessage(err error) string {
	if callError, ok := errors.AsType[*connect.Error](err); ok {
		return callError.Message()
	}
	return ""
}
