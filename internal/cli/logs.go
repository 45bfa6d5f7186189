package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func init() {
	registerCommand(newLogsCommand)
}

func newLogsCommand() *cobra.Command {
	var follow bool
	var tail int32
	command := newServiceCommand("logs NAME", "Print the output of a service's instances, without waking it", cobra.ExactArgs(1), func(ctx context.Context, call *invocation) error {
		request := &cirrusv1.GetLogsRequest{Project: call.project, Service: call.arguments[0], Tail: tail}
		if !follow && tail == 0 {
			return errors.New("--tail 0 prints nothing without --follow")
		}
		if !follow {
			batch, err := call.GetLogs(ctx, request)
			if err != nil {
				return err
			}
			return call.printLogs(batch)
		}
		return followLogs(ctx, call, request)
	})
	command.Flags().BoolVarP(&follow, "follow", "f", false, "keep printing new lines")
	command.Flags().Int32Var(&tail, "tail", 1000, "number of most recent lines to start with, at most 10000")
	return command
}

// printLogs prints one line, or one JSON object, per entry.
func (p printer) printLogs(batch *cirrusv1.GetLogsResponse) error {
	p.warnUnreachable(batch.GetUnreachableHosts())
	buffer := bufio.NewWriter(p.stdout)
	p.stdout = buffer
	for _, entry := range batch.GetEntries() {
		if !p.useJSON {
			fmt.Fprintln(buffer, entry.GetTime().AsTime().Local().Format("2006-01-02 15:04:05.000"), entry.GetRevision(), entry.GetInstance(), escapeControlCharacters(entry.GetText(), "\t"))
		} else if err := p.printTable(entry); err != nil {
			return err
		}
	}
	return buffer.Flush()
}
