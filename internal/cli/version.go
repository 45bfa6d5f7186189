package cli

import (
	"encoding/json"
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/util/version"
)

func init() {
	registerCommand(newVersionCommand)
}

func newVersionCommand() *cobra.Command {
	var useJSON bool
	command := &cobra.Command{
		Use:   "version",
		Short: "Print the version of this program",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			if useJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(map[string]string{"version": version.Get(), "go_version": runtime.Version(), "platform": platform})
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), "cirrus", version.Get(), runtime.Version(), platform)
			return err
		},
	}
	addJSONFlag(command, &useJSON)
	return command
}
