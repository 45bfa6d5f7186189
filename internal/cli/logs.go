package cli

import (
	"bufio"
	"cmp"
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
	var since sinceFlag
	request := &cirrusv1.GetLogsRequest{}
	command := newServiceCommand("logs NAME", "Print the output or the requests of a service, without waking it", cobra.ExactArgs(1), func(ctx context.Context, call *invocation) error {
		request.Project, request.Service, request.Since = call.project, call.arguments[0], since.timestamp
		if !follow && request.Tail == 0 {
			return errors.New("--tail 0 prints nothing without --follow")
		}
		if !follow {
			batch, err := call.GetLogs(ctx, request)
			if err == nil {
				err = checkFilterSupport(request, batch)
			}
			if err != nil {
				return err
			}
			return call.printLogs(batch)
		}
		return followLogs(ctx, call, request)
	})
	command.Flags().BoolVarP(&follow, "follow", "f", false, "keep printing new lines")
	command.Flags().Int32Var(&request.Tail, "tail", 1000, "number of most recent matching lines to start with, at most 10000")
	command.Flags().BoolVar(&request.Requests, "requests", false, "print a line for each request, in place of the app's output")
	command.Flags().Var(&since, "since", "print only later lines: "+sinceUsage)
	command.Flags().StringVar(&request.Revision, "revision", "", "print only the lines of this revision")
	command.Flags().StringVar(&request.Contains, "contains", "", "print only the lines with this `text`, in upper or lower case")
	return command
}

// checkFilterSupport fails if tail comes from a controller that has ignored a part of request.
func checkFilterSupport(request *cirrusv1.GetLogsRequest, tail *cirrusv1.GetLogsResponse) error {
	hasFilter := request.Requests || request.Since != nil || request.Revision != "" || request.Contains != ""
	if hasFilter && !tail.GetSupportsFilters() {
		return errors.New("the controller's release does not support --requests, --since, --revision or --contains; omit them until it is upgraded")
	}
	return nil
}

// printLogs prints one line, or one JSON object, per entry.
func (p printer) printLogs(batch *cirrusv1.GetLogsResponse) error {
	p.warnUnreachable(batch.GetUnreachableHosts())
	if batch.GetDiscardedBefore() != nil {
		p.printWarning("the log has reached its size limit, and has discarded lines from before " + formatTime(batch.GetDiscardedBefore()))
	}
	buffer := bufio.NewWriter(p.stdout)
	p.stdout = buffer
	for _, entry := range batch.GetEntries() {
		if !p.useJSON {
			timeText := cmp.Or(entry.GetRequest().GetStartTime(), entry.GetTime()).AsTime().Local().Format("2006-01-02 15:04:05.000")
			fmt.Fprintln(buffer, timeText, cmp.Or(entry.GetRevision(), "-"), entry.GetInstance(), escapeControlCharacters(entry.GetText(), "\t"))
		} else if err := p.printTable(entry); err != nil {
			return err
		}
	}
	return buffer.Flush()
}
