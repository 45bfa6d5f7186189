package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/model/appconfig"
)

func init() {
	registerCommand(newProjectsCommand)
	registerCommand(newProjectGroupCommand)
}

func newProjectsCommand() *cobra.Command {
	return newAPICommand("projects", "List projects with their use and quotas", cobra.NoArgs, func(ctx context.Context, call *invocation) error {
		result, err := call.ListProjects(ctx, &cirrusv1.ListProjectsRequest{})
		if err != nil {
			return err
		}
		return call.printTable(result, formatProjects(result.GetProjects()...)...)
	})
}

func formatProjects(projects ...*cirrusv1.Project) []row {
	formatLimit := func(limit int64, format func(uint64) string) string {
		if limit == 0 {
			return "unlimited"
		}
		return format(uint64(limit))
	}
	formatCount := func(limit int32) string {
		return formatLimit(int64(limit), func(count uint64) string { return strconv.FormatUint(count, 10) })
	}
	rows := []row{{"NAME", "SERVICES", "MAX SERVICES", "STORAGE", "MAX STORAGE", "MAX CONCURRENCY", "MAX MEMORY", "MAX CPU", "MAX DOMAINS", "ALLOWED DOMAINS"}}
	for _, project := range projects {
		quota := project.GetQuota()
		rows = append(rows, row{project.GetName(), project.GetServiceCount(), formatCount(quota.GetMaxServices()),
			humanize.IBytes(uint64(project.GetStorageBytes())), formatLimit(quota.GetMaxStorageBytes(), humanize.IBytes),
			formatCount(quota.GetMaxConcurrency()), formatLimit(quota.GetMaxMemoryBytes(), humanize.IBytes),
			formatLimit(int64(quota.GetMaxCpuMillicores()), func(millicores uint64) string { return fmt.Sprint(float64(millicores) / 1000) }), formatCount(quota.GetMaxDomains()),
			cmp.Or(strings.Join(project.GetAllowedDomains().GetNames(), ","), "-")})
	}
	return rows
}

func newProjectGroupCommand() *cobra.Command {
	quota := &cirrusv1.Quota{}
	var allowedDomains []string
	set := newAPICommand("set PROJECT", "Create a project or change its quotas; 0 means unlimited", cobra.ExactArgs(1), func(ctx context.Context, call *invocation) error {
		request := &cirrusv1.SetProjectRequest{Name: call.arguments[0], Quota: quota}
		if allowedDomains != nil {
			request.AllowedDomains = &cirrusv1.DomainList{Names: allowedDomains}
		}
		result, err := call.SetProject(ctx, request)
		if err != nil {
			return err
		}
		return call.printTable(result, formatProjects(result)...)
	})
	set.Aliases = []string{"create"}
	flags := set.Flags()
	flags.StringSliceVar(&allowedDomains, "allowed-domains", nil, "custom `domains`, with their subdomains, that the project's tokens may add; replaces the earlier list")
	flags.Func("max-services", "largest `count` of services", func(text string) error { return appconfig.ParseCount(text, &quota.MaxServices) })
	flags.Func("max-domains", "largest `count` of custom domains", func(text string) error { return appconfig.ParseCount(text, &quota.MaxDomains) })
	flags.Func("max-concurrency", "largest `count` that a service's --max-concurrency may be", func(text string) error { return appconfig.ParseCount(text, &quota.MaxConcurrency) })
	flags.Func("max-memory", "largest `size` that a service's --memory may be", func(text string) error { return appconfig.ParseSize(text, &quota.MaxMemoryBytes) })
	flags.Func("max-cpu", "largest number of `cores` that a service's --cpu may be", func(text string) error { return appconfig.ParseCores(text, &quota.MaxCpuMillicores) })
	flags.Func("max-storage", "largest total `size` of uploaded files", func(text string) error { return appconfig.ParseSize(text, &quota.MaxStorageBytes) })
	remove := newAPICommand("delete PROJECT", "Delete a project that has no services, and revoke its tokens", cobra.ExactArgs(1), func(ctx context.Context, call *invocation) error {
		result, err := call.DeleteProject(ctx, &cirrusv1.DeleteProjectRequest{Name: call.arguments[0]})
		if err != nil {
			return err
		}
		return call.printLine(result, "deleted %s", call.arguments[0])
	})
	set.ValidArgsFunction, remove.ValidArgsFunction = completeArguments(listProjectNames), completeArguments(listProjectNames)
	return newCommandGroup("project", "Create, change or delete a project", set, remove)
}
