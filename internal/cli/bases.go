package cli

import (
	"context"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func init() {
	registerCommand(func() *cobra.Command { return newBaseListCommand("bases") })
	registerCommand(newBaseCommand)
}

func newBaseListCommand(use string) *cobra.Command {
	return newAPICommand(use, "List the base images whose layers all projects share", cobra.NoArgs, func(ctx context.Context, call *invocation) error {
		result, err := call.ListBases(ctx, &cirrusv1.ListBasesRequest{})
		if err != nil {
			return err
		}
		return call.printTable(result, formatBases(result.GetBases()...)...)
	})
}

func formatBases(bases ...*cirrusv1.Base) []row {
	rows := []row{{"NAME", "LAYERS", "SIZE", "IMAGE"}}
	for _, base := range bases {
		var size int64
		for _, layer := range base.GetLayers() {
			size += layer.GetSizeBytes()
		}
		rows = append(rows, row{base.GetName(), len(base.GetLayers()), humanize.IBytes(uint64(size)), base.GetImage()})
	}
	return rows
}

func newBaseCommand() *cobra.Command {
	add := newAPICommand("add NAME IMAGE", "Publish an image's layers to all projects, or replace the base NAME", cobra.ExactArgs(2), func(ctx context.Context, call *invocation) error {
		result, err := call.AddBase(ctx, call.arguments[0], call.arguments[1], call.printProgress)
		if err != nil {
			return err
		}
		return call.printTable(result, formatBases(result)...)
	})
	remove := newAPICommand("remove NAME", "Withdraw a base from new deploys; revisions that use it keep it", cobra.ExactArgs(1), func(ctx context.Context, call *invocation) error {
		result, err := call.DeleteBase(ctx, &cirrusv1.DeleteBaseRequest{Name: call.arguments[0]})
		if err != nil {
			return err
		}
		return call.printLine(result, "removed %s", call.arguments[0])
	})
	return newCommandGroup("base", "Add, list or remove base images", add, newBaseListCommand("list"), remove)
}
