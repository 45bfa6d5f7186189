package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/cli/dev"
	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/internal/cli/dev/exampleapp"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/model/naming"
)

func init() {
	registerCommand(newDevCommand)
	registerCommand(newExampleAppCommand)
}

func newDevCommand() *cobra.Command {
	var config dev.Config
	var port int
	var deploysExample bool
	extraArguments := map[pki.Role]*[]string{}
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster on this machine",
		Long:  "Run a cluster on loopback, with each node as its own process, until SIGINT, SIGTERM or SIGHUP.\nStarting again with the same --data-dir resumes the same cluster.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.DataDir == "" {
				if config.DataDir, err = clusterfile.GetDefaultDirectory(); err != nil {
					return fmt.Errorf("pass --data-dir: %w", err)
				}
			}
			if command.Flags().Changed("port") {
				config.Port = &port
			}
			config.ExtraArguments = map[pki.Role][]string{}
			for role, arguments := range extraArguments {
				config.ExtraArguments[role] = *arguments
			}
			handleSIGPIPE()
			config.Output = command.ErrOrStderr()
			config.OnReady = func(ctx context.Context, cluster *clusterfile.Cluster) error {
				output := command.OutOrStdout()
				routerAddress := cluster.ListNodes(pki.RoleRouter)[0].Address
				fmt.Fprintf(output, "Cirrus is ready.\n  Router           http://%s\n  API and console  %s\n  Token and nodes  %s\n", routerAddress, cluster.APIURL, clusterfile.GetPath(config.DataDir))
				if !deploysExample {
					return nil
				}
				err := exampleapp.Deploy(ctx, client.Config{URLs: cluster.ListAPIURLs(), Token: cluster.Token})
				if err != nil {
					return fmt.Errorf("deploy the example: %w", err)
				}
				fmt.Fprintf(output, "\nThe service %q is asleep. Wake it with:\n\n  curl -i -H 'Host: %s' http://%s/\n\n", exampleapp.ServiceName, naming.FormatHost(exampleapp.ServiceName, 0, cluster.Domain), routerAddress)
				return nil
			}
			return dev.Run(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.DataDir, "data-dir", "", "directory for the cluster's data (default ~/.local/share/cirrus/dev)")
	flags.IntVar(&config.ControllerCount, "controllers", 0, fmt.Sprintf("number of controllers: 1, 3 or 5 (default %d)", dev.DefaultControllerCount))
	flags.IntVar(&config.RouterCount, "routers", 0, fmt.Sprintf("number of routers (default %d)", dev.DefaultRouterCount))
	flags.IntVar(&config.HostCount, "hosts", 0, fmt.Sprintf("number of hosts (default %d)", dev.DefaultHostCount))
	flags.IntVar(&port, "port", dev.DefaultPort, "HTTP port of the first router; the others count up from it, and 0 picks free ports")
	flags.BoolVar(&deploysExample, "example", false, "deploy a built-in service and print the command that wakes it")
	flags.BoolVar(&config.Restart, "restart", true, "restart nodes that exit")
	for _, role := range []pki.Role{pki.RoleController, pki.RoleRouter, pki.RoleHost} {
		extraArguments[role] = flags.StringArray(string(role)+"-arg", nil, fmt.Sprintf("extra `argument` for every cirrus %s; repeatable", role))
	}
	return command
}

func newExampleAppCommand() *cobra.Command {
	return &cobra.Command{Use: exampleapp.CommandName, Hidden: true, RunE: func(*cobra.Command, []string) error { return exampleapp.Serve() }}
}
