package cli

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/credentials"
)

func init() {
	registerCommand(newJoinCommand)
}

func newJoinCommand() *cobra.Command {
	var target newNodeFlags
	var token string
	command := &cobra.Command{
		Use:       "join ROLE API_URL --token JOIN_TOKEN",
		Short:     "Create the data directory of a new controller, router or host",
		Example:   "  cirrus join host https://controller-1.example.com:7400 --token cirrus_...",
		ValidArgs: []string{string(pki.RoleController), string(pki.RoleRouter), string(pki.RoleHost)},
		Args:      cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			role := pki.Role(arguments[0])
			if _, isRole := defaultPorts[role]; !isRole {
				return fmt.Errorf("role %q is not controller, router or host", role)
			}
			target.applyDefaults(role)
			peer := pki.Peer{Role: role, Name: target.name}
			err := credentials.Join(command.Context(), target.dataDir, arguments[1], cmp.Or(token, os.Getenv("CIRRUS_JOIN_TOKEN")), peer)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Created %s %s. Start it with:\n  cirrus %[1]s --data-dir %[3]s\n", role, target.name, target.dataDir)
			return err
		},
	}
	target.addFlags(command)
	command.Flags().StringVar(&token, "token", "", "token with the scope join-ROLE (default: $CIRRUS_JOIN_TOKEN)")
	return command
}
