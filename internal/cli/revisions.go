package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func init() {
	registerCommand(newRevisionsCommand)
}

func newRevisionsCommand() *cobra.Command {
	return newServiceCommand("revisions NAME", "List a service's revisions, newest first", cobra.ExactArgs(1), func(ctx context.Context, call *invocation) error {
		result, err := call.ListRevisions(ctx, &cirrusv1.ListRevisionsRequest{Project: call.project, Service: call.arguments[0]})
		if err != nil {
			return err
		}
		rows := []row{{"REVISION", "TRAFFIC", "CREATED", "PREVIEW URL", "COMMAND", "IMAGE"}}
		for _, revision := range result.GetRevisions() {
			rows = append(rows, row{revision.GetRevision(), fmt.Sprintf("%d%%", revision.GetTrafficPercent()), formatTime(revision.GetCreateTime()), revision.GetPreviewUrl(), strings.Join(revision.GetCommand(), " "), revision.GetImage()})
		}
		return call.printTable(result, rows...)
	})
}
