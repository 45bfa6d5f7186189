package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func init() {
	registerCommand(newEventsCommand)
}

func newEventsCommand() *cobra.Command {
	var since sinceFlag
	request := &cirrusv1.ListEventsRequest{}
	const summary = "List recent deploys with their tokens, and the failures, restarts and drains of nodes"
	command := newAPICommand("events", summary, cobra.NoArgs, func(ctx context.Context, call *invocation) error {
		if request.Since = since.timestamp; request.Tail == 0 {
			return errors.New("--tail 0 prints nothing")
		}
		result, err := call.ListEvents(ctx, request)
		if err != nil {
			return err
		}
		if len(result.GetEvents()) == int(request.Tail) {
			call.printProgress(fmt.Sprintf("the last %d matches; --tail shows more", request.Tail))
		}
		rows := []row{{"TIME", "KIND", "SUBJECT", "TOKEN", "MESSAGE"}}
		for _, event := range result.GetEvents() {
			token := cmp.Or(event.GetTokenId(), "-")
			if event.GetTokenDescription() != "" {
				token += " (" + event.GetTokenDescription() + ")"
			}
			subject := cmp.Or(event.GetNode(), event.GetProject()+"/"+event.GetService())
			rows = append(rows, row{formatTime(event.GetTime()), event.GetKind(), subject, token, event.GetMessage()})
		}
		return call.printTable(result, rows...)
	})
	command.Flags().Int32Var(&request.Tail, "tail", 100, "number of most recent matching events, at most 10000")
	command.Flags().Var(&since, "since", "list only later events: "+sinceUsage)
	command.Flags().StringVar(&request.Kind, "kind", "", "list only this kind, such as deploy, failure, start or drain")
	command.Flags().StringVar(&request.Contains, "contains", "", "list only events with this `text` in their subject, token or message")
	return command
}
