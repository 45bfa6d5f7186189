package cli

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
)

// helpSections divides the list of commands. Cobra lists the remaining ones last.
var helpSections = []struct {
	title        string
	commandNames []string
}{
	{"Deploy services:", []string{"deploy", "update", "restart", "traffic", "rollback", "preview", "delete", "domain"}},
	{"Inspect services:", []string{"services", "status", "revisions", "metrics", "leases", "logs", "usage", "domains", "bases"}},
	{"Administer a cluster:", []string{"nodes", "node", "events", "projects", "project", "tokens", "token", "base", "backup"}},
	{"Run nodes:", []string{"dev", "init", "join", "controller", "router", "host", "restore", "recover"}},
}

func groupCommands(root *cobra.Command) {
	for _, section := range helpSections {
		for _, command := range root.Commands() {
			if !slices.Contains(section.commandNames, command.Name()) {
				continue
			}
			if command.GroupID = section.title; !root.ContainsGroup(section.title) {
				root.AddGroup(&cobra.Group{ID: section.title, Title: section.title})
			}
		}
	}
}

// addUsageToErrors appends the usage line to errors in the flags and arguments of command and its subcommands.
func addUsageToErrors(command *cobra.Command) {
	command.SetFlagErrorFunc(appendUsage)
	if checkArguments := command.Args; checkArguments != nil {
		command.Args = func(command *cobra.Command, arguments []string) error {
			return appendUsage(command, cmp.Or(checkArguments(command, arguments), command.ValidateRequiredFlags()))
		}
	}
	for _, subcommand := range command.Commands() {
		addUsageToErrors(subcommand)
	}
}

func appendUsage(command *cobra.Command, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w\nusage: %s", err, command.UseLine())
}
