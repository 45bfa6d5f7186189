package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func init() {
	registerCommand(newTrafficCommand)
}

func newTrafficCommand() *cobra.Command {
	command := newServiceCommand("traffic NAME REVISION=PERCENT...", "Split new connections between revisions", cobra.MinimumNArgs(2), func(ctx context.Context, call *invocation) error {
		request := &cirrusv1.SetTrafficRequest{Project: call.project, Service: call.arguments[0], IdempotencyKey: rand.Text()}
		for _, argument := range call.arguments[1:] {
			revision, percentText, _ := strings.Cut(argument, "=")
			percent, err := strconv.ParseInt(strings.TrimSuffix(percentText, "%"), 10, 32)
			if err != nil {
				return fmt.Errorf("argument %q is not of the form REVISION=PERCENT, such as r2=10", argument)
			}
			request.Traffic = append(request.Traffic, &cirrusv1.TrafficTarget{Revision: revision, Percent: int32(percent)})
		}
		return call.Retry(ctx, func() error {
			result, err := call.SetTraffic(ctx, request)
			if err != nil {
				return err
			}
			return call.printLine(result, "%s now serves %s", request.GetService(), formatTraffic(result.GetTraffic()))
		})
	})
	command.Example = "  cirrus traffic hello r1=90 r2=10"
	return command
}
