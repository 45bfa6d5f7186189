package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/cli/login"
)

// completionTimeout keeps an unreachable cluster from blocking the user's shell.
const completionTimeout = 2 * time.Second

// candidatesFunc returns the values for a word that starts with prefix, or none after an error. The shell filters them.
type candidatesFunc func(ctx context.Context, call *invocation, prefix string) []string

func completeFrom(listCandidates candidatesFunc) cobra.CompletionFunc {
	return func(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
		apiClient, err := login.Connect()
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
		defer cancel()
		project, _ := command.Flags().GetString("project")
		return listCandidates(ctx, &invocation{Client: apiClient, arguments: arguments, project: project}, prefix), cobra.ShellCompDirectiveNoFileComp
	}
}

// completeArguments takes one function for each position.
func completeArguments(byPosition ...candidatesFunc) cobra.CompletionFunc {
	return func(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
		if len(arguments) >= len(byPosition) {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return completeFrom(byPosition[len(arguments)])(command, arguments, prefix)
	}
}

func collectNames[Item any](items []Item, getName func(Item) string) (names []string) {
	for _, item := range items {
		names = append(names, getName(item))
	}
	return names
}

func listServiceNames(ctx context.Context, call *invocation, prefix string) []string {
	page, _ := call.ListServices(ctx, &cirrusv1.ListServicesRequest{Project: call.project, Query: prefix})
	return collectNames(page.GetServices(), (*cirrusv1.Service).GetName)
}

func listRevisionNames(ctx context.Context, call *invocation, _ string) []string {
	result, _ := call.ListRevisions(ctx, &cirrusv1.ListRevisionsRequest{Project: call.project, Service: call.arguments[0]})
	return collectNames(result.GetRevisions(), (*cirrusv1.Revision).GetRevision)
}

func listNodeNames(ctx context.Context, call *invocation, _ string) []string {
	result, _ := call.ListNodes(ctx, &cirrusv1.ListNodesRequest{})
	return collectNames(result.GetNodes(), (*cirrusv1.Node).GetName)
}

func listProjectNames(ctx context.Context, call *invocation, _ string) []string {
	result, _ := call.ListProjects(ctx, &cirrusv1.ListProjectsRequest{})
	return collectNames(result.GetProjects(), (*cirrusv1.Project).GetName)
}
