// Command cirrus-check records what a machine's instances do, and checks the
// files of a run on any number of machines against the promises in docs/using/guarantees.md.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "cirrus-check", Short: "Check a run against the promises of Cirrus", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(newRecordCommand(), newVerifyCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "cirrus-check:", err)
		os.Exit(1)
	}
}
