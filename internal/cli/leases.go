package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func init() {
	registerCommand(newLeasesCommand)
}

func newLeasesCommand() *cobra.Command {
	return newServiceCommand("leases NAME", "List the open requests and streams that keep a service's instances up", cobra.ExactArgs(1), func(ctx context.Context, call *invocation) error {
		result, err := call.ListLeases(ctx, &cirrusv1.ListLeasesRequest{Project: call.project, Service: call.arguments[0]})
		if err != nil {
			return err
		}
		call.warnUnreachable(result.GetUnreachableHosts())
		if len(result.GetLeases()) == 0 && len(result.GetUnreachableHosts()) == 0 {
			call.printProgress("no open leases; an instance that is still up is released after its idle timeout")
		}
		rows := []row{{"LEASE", "AGE", "REVISION", "INSTANCE", "HOST", "ROUTER", "DEADLINE", "CLIENT", "METHOD", "PATH"}}
		for _, lease := range result.GetLeases() {
			rows = append(rows, row{
				lease.GetId(), formatAge(lease.GetStartTime()), cmp.Or(lease.GetRevision(), "-"), cmp.Or(lease.GetInstance(), "waiting"),
				lease.GetHost(), lease.GetOwner(), formatTime(lease.GetDeadline()),
				cmp.Or(lease.GetClient(), "-"), cmp.Or(lease.GetMethod(), "-"), cmp.Or(lease.GetPath(), "-"),
			})
		}
		return call.printTable(result, rows...)
	})
}
