// Package cli implements the cirrus command line, with one file per command.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/util/logqueue"
	"cirrus.example/cirrus/internal/util/version"
)

var errHangup = fmt.Errorf("%w by SIGHUP", node.ErrInterrupted)

// commandConstructors lists the top-level commands. Each command's file appends
// to it, so that a build constraint on the file decides where the command exists.
var commandConstructors []func() *cobra.Command

func registerCommand(constructor func() *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "cirrus",
		Short:         "Run services that sleep at zero cost and wake from a memory snapshot",
		Version:       version.Get(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	// Without this flag, the parser would take the COMMAND in "cirrus --json COMMAND" for the flag's value.
	addJSONFlag(root, new(bool))
	root.Flag("json").Hidden = true
	for _, constructor := range commandConstructors {
		root.AddCommand(constructor())
	}
	groupCommands(root)
	addUsageToErrors(root)
	return root
}

// Execute runs the command named by os.Args and returns the process exit code.
// The first SIGINT or SIGTERM cancels the command's context; a second one
// terminates the process. SIGHUP acts as a first SIGINT, but gives a non-zero exit code.
func Execute() int {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	// A terminal that closes can send SIGHUP twice, so its handler stays. nohup has set it to be ignored.
	hangups := make(chan os.Signal, 1)
	if !signal.Ignored(syscall.SIGHUP) {
		signal.Notify(hangups, syscall.SIGHUP)
	}
	go func() {
		var cause error
		select {
		case received := <-signals:
			if received == os.Interrupt {
				cause = node.ErrInterrupted
			}
		case <-hangups:
			cause = errHangup
		}
		signal.Stop(signals)
		cancel(cause)
	}()
	root := newRootCommand()
	defer func() {
		if logOutput, isNode := root.ErrOrStderr().(*logqueue.Writer); isNode {
			logOutput.Flush()
		}
	}()
	err := root.ExecuteContext(ctx)
	if err == nil && errors.Is(context.Cause(ctx), errHangup) {
		err = errHangup // A supervisor restarts a node that fails.
	}
	if err != nil {
		fmt.Fprintln(root.ErrOrStderr(), "cirrus:", escapeControlCharacters(err.Error(), "\n\t"))
		return 1
	}
	return 0
}
