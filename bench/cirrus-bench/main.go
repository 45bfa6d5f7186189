// Command cirrus-bench measures Cirrus and its peers. bench/README.md describes it.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/target"
)

func main() {
	root := &cobra.Command{Use: "cirrus-bench", Short: "Measure Cirrus and its peers", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(newCompareCommand(), newRealMixCommand(), newCompareWakesCommand(), newWakeCommand(), newCommandsCommand(), newSoakCommand(), newDeployCommand(), newLoadCommand(), newReportCommand(), &cobra.Command{
		Use: target.ReverseProxyCommand, Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return target.ServeReverseProxy(command.Context(), arguments[0])
		},
	})
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "cirrus-bench:", err)
		os.Exit(1)
	}
}
