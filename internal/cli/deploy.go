package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/model/appconfig"
	"cirrus.example/cirrus/internal/model/naming"
)

func init() {
	registerCommand(newDeployCommand)
}

func newDeployCommand() *cobra.Command {
	var flags revisionFlags
	var image imageFlags
	command := newProjectCommand("deploy [NAME [DIR]] [flags] [-- COMMAND [ARG...]]", "Upload an image or a directory and make it a service's new revision", limitArgumentsBeforeDash(0, 2),
		func(ctx context.Context, call *invocation) error {
			positional, _ := splitAtDash(flags.command, call.arguments)
			directory := "."
			if len(positional) == 2 {
				directory = positional[1]
			}
			if info, err := os.Stat(directory); err != nil || !info.IsDir() {
				return fmt.Errorf("DIR %q is not a directory", directory)
			}
			file, err := appconfig.LoadFile(directory)
			if err != nil {
				return err
			}
			if err := flags.apply(file, call); err != nil {
				return err
			}
			result, err := image.deployFiles(ctx, call, file, directory, len(positional) == 2)
			if err != nil {
				return fmt.Errorf("%s%w", file.Locate(getRefusalMessage(err)), err)
			}
			return flags.printResult(call, result)
		})
	command.Long = "Upload DIR (default: the current directory), run COMMAND in a copy of it until it listens on $PORT, and snapshot it.\n" +
		"An app that cannot be cloned from its snapshot, such as one with a database connection, boots instead, and is suspended when idle.\n" +
		"With --image, deploy that image instead. COMMAND then replaces its CMD, and DIR, if it is given, is put in its WORKDIR.\n" +
		"Flags override DIR/cirrus.toml. A key that was deleted from that file is unset; any other value that neither sets is kept."
	command.Example = "  cirrus deploy web --image registry.example.com/web:1.4\n  cirrus deploy hello . --idle-timeout 5s -- node server.js"
	flags.register(command)
	image.register(command)
	return command
}

// revisionFlags are the flags and arguments that describe a new revision.
type revisionFlags struct {
	command      *cobra.Command
	values       [][]string // by index in appconfig.Options
	noTraffic    bool
	resetCommand bool
}

func (f *revisionFlags) register(command *cobra.Command) {
	f.command = command
	f.values = make([][]string, len(appconfig.Options))
	for index, option := range appconfig.Options {
		command.Flags().StringArrayVar(&f.values[index], option.Flag, nil, option.Usage)
		command.Flags().Lookup(option.Flag).NoOptDefVal = option.ImplicitValue
	}
	command.Flags().BoolVar(&f.noTraffic, "no-traffic", false, "keep traffic where it is; the new revision answers at its preview URL")
	command.Flags().BoolVar(&f.resetCommand, "reset-command", false, "remove the earlier COMMAND, so that the image's CMD applies")
}

// apply overrides file.Request with the command line.
func (f *revisionFlags) apply(file *appconfig.File, call *invocation) error {
	request := file.Request
	positional, appCommand := splitAtDash(f.command, call.arguments)
	if len(positional) > 0 {
		request.Service = positional[0]
	} else if request.Service == "" {
		return fmt.Errorf("no service name: pass NAME or set name in %s", appconfig.FileName)
	}
	if len(appCommand) > 0 {
		request.Command = appCommand
	}
	request.Project = cmp.Or(call.project, request.Project)
	request.NoTraffic, request.ResetCommand = f.noTraffic, f.resetCommand
	for index, option := range appconfig.Options {
		if len(f.values[index]) > 0 {
			if err := file.Override(option, f.values[index]); err != nil {
				return err
			}
		}
	}
	return cmp.Or(file.CheckSecrets(), naming.ValidateName("service name", request.Service))
}

func (f *revisionFlags) printResult(call *invocation, result *cirrusv1.DeployResponse) error {
	url := result.GetUrl()
	if f.noTraffic {
		url = result.GetPreviewUrl()
	}
	return call.printNewRevision(result, "deployed", url)
}

func (p printer) printNewRevision(result *cirrusv1.DeployResponse, verb, url string) error {
	p.printProgress("start mode: " + formatStartMode(result.GetStartMode(), result.GetStartModeReason()))
	if result.GetWakeDuration() != nil {
		p.printProgress("wake time: " + formatMilliseconds(result.GetWakeDuration().AsDuration()) + " ms in one trial")
	}
	for _, warning := range result.GetWarnings() {
		p.printWarning(warning)
	}
	return p.printLine(result, "%s %s %s at %s", verb, result.GetService(), result.GetRevision(), url)
}

func formatStartMode(mode, reason string) string {
	if mode == "" {
		return "unknown until a host has built the snapshot"
	}
	return mode + " (" + reason + ")"
}

func splitAtDash(command *cobra.Command, arguments []string) (before, after []string) {
	if index := command.ArgsLenAtDash(); index >= 0 {
		return arguments[:index], arguments[index:]
	}
	return arguments, nil
}

func limitArgumentsBeforeDash(minCount, maxCount int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		positional, _ := splitAtDash(command, arguments)
		if len(positional) > maxCount {
			return fmt.Errorf("unexpected argument %q; put -- before the app's command", positional[maxCount])
		}
		return cobra.MinimumNArgs(minCount)(command, positional)
	}
}
