package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func init() {
	registerCommand(newServicesCommand)
}

const maxPageSize = 50_000

func newServicesCommand() *cobra.Command {
	var limit int
	var allProjects bool
	command := newProjectCommand("services [QUERY]", "List services, or those whose name contains QUERY", cobra.MaximumNArgs(1), func(ctx context.Context, call *invocation) error {
		if limit < 0 {
			return fmt.Errorf("--limit %d is negative", limit)
		}
		request := &cirrusv1.ListServicesRequest{Project: call.project, Query: strings.Join(call.arguments, ""), AllProjects: allProjects, PageSize: maxPageSize}
		result := &cirrusv1.ListServicesResponse{}
		for {
			if limit > 0 {
				request.PageSize = int32(min(maxPageSize, limit-len(result.Services)))
			}
			page, err := call.ListServices(ctx, request)
			if err != nil {
				return err
			}
			result.Services, result.TotalCount = append(result.Services, page.GetServices()...), page.GetTotalCount()
			if request.PageToken = page.GetNextPageToken(); request.PageToken == "" || len(result.Services) == limit {
				break
			}
		}
		rows := []row{{"NAME", "STATE", "TRAFFIC", "INSTANCES", "LEASES", "URL"}}
		for _, service := range result.GetServices() {
			rows = append(rows, row{service.GetName(), service.GetState(), formatTraffic(service.GetTraffic()), service.GetInstanceCount(), service.GetLeaseCount(), service.GetUrl()})
		}
		if allProjects {
			rows[0] = append(rows[0], "PROJECT")
			for index, service := range result.GetServices() {
				rows[index+1] = append(rows[index+1], service.GetProject())
			}
		}
		if request.PageToken != "" {
			defer call.printProgress(fmt.Sprintf("listed %d of %d services", len(result.Services), result.TotalCount))
		}
		return call.printTable(result, rows...)
	})
	command.Flags().IntVar(&limit, "limit", 0, "largest number of services to list (default: all)")
	command.Flags().BoolVar(&allProjects, "all-projects", false, "list the services of every project; needs an admin token")
	return command
}
