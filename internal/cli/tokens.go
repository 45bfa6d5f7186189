package cli

import (
	"cmp"
	"context"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func init() {
	registerCommand(newTokensCommand)
	registerCommand(newTokenCommand)
}

func newTokensCommand() *cobra.Command {
	return newProjectCommand("tokens", "List API tokens", cobra.NoArgs, func(ctx context.Context, call *invocation) error {
		result, err := call.ListTokens(ctx, &cirrusv1.ListTokensRequest{Project: call.project})
		if err != nil {
			return err
		}
		rows := []row{{"ID", "SCOPE", "PROJECT", "CREATED", "EXPIRES", "DESCRIPTION"}}
		for _, token := range result.GetTokens() {
			rows = append(rows, row{token.GetId(), token.GetScope(), cmp.Or(token.GetProject(), "-"), formatTime(token.GetCreateTime()), formatTime(token.GetExpireTime()), token.GetDescription()})
		}
		return call.printTable(result, rows...)
	})
}

func newTokenCommand() *cobra.Command {
	request := &cirrusv1.CreateTokenRequest{}
	var lifetime time.Duration
	create := newProjectCommand("create", "Create a token and print it; it cannot be shown again", cobra.NoArgs, func(ctx context.Context, call *invocation) error {
		request.Project = call.project
		if lifetime != 0 {
			request.Ttl = durationpb.New(lifetime)
		}
		result, err := call.CreateToken(ctx, request)
		if err != nil {
			return err
		}
		call.printProgress("created token with ID " + result.GetToken().GetId())
		return call.printLine(result, "%s", result.GetSecret())
	})
	create.Flags().StringVar(&request.Scope, "scope", "deploy", "read, deploy, admin, join-host, join-router or join-controller")
	create.Flags().StringVar(&request.Description, "description", "", "note shown by cirrus tokens")
	create.Flags().DurationVar(&lifetime, "ttl", 0, "lifetime (default: 1h for a join token, otherwise unlimited)")
	revoke := newAPICommand("revoke ID", "Revoke a token", cobra.ExactArgs(1), func(ctx context.Context, call *invocation) error {
		result, err := call.RevokeToken(ctx, &cirrusv1.RevokeTokenRequest{Id: call.arguments[0]})
		if err != nil {
			return err
		}
		return call.printLine(result, "revoked %s", call.arguments[0])
	})
	return newCommandGroup("token", "Create or revoke an API token", create, revoke)
}
