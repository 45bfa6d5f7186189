package cli

import (
	"context"
	"fmt"
	"net/netip"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/driver/sandbox/egress"
	"cirrus.example/cirrus/internal/host"
)

func init() {
	registerCommand(newHostCommand)
}

func newHostCommand() *cobra.Command {
	var config host.Config
	var allowedNetworks, deniedNetworks []string
	command := &cobra.Command{
		Use:   "host",
		Short: "Run a host, which stores snapshots and runs instances",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var err error
			if config.EgressPolicy.AllowedNetworks, err = parseNetworks("--allow-network", allowedNetworks); err != nil {
				return err
			}
			if config.EgressPolicy.DeniedNetworks, err = parseNetworks("--deny-network", deniedNetworks); err != nil {
				return err
			}
			return runNode(command, &config.Config, pki.RoleHost, func(ctx context.Context) error { return host.Run(ctx, config) })
		},
	}
	addNodeFlags(command, &config.Config, pki.RoleHost)
	flags := command.Flags()
	flags.StringVar(&config.SessionListen, "session-listen", ":7420", "address for sessions from routers")
	flags.BoolVar(&config.AllowPartialIsolation, "allow-partial-isolation", false, "start even if this machine cannot enforce every isolation guarantee")
	flags.StringSliceVar(&allowedNetworks, "allow-network", nil, "private network that instances can reach, as ADDRESS/BITS; repeatable; a node or metadata address needs /32")
	flags.StringSliceVar(&deniedNetworks, "deny-network", nil, "network that instances cannot reach, in addition to private, node and metadata addresses, as ADDRESS/BITS; repeatable")
	flags.BoolVar(&config.EgressPolicy.AllowsHostAccess, "allow-host-access", false,
		"let instances reach every port of this machine's 127.0.0.1 as "+egress.HostName+" and *.localhost; for development")
	flags.IntVar(&config.EventLoopCount, "event-loops", 0, "threads that forward requests (default: by the number of cores)")
	flags.DurationVar(&config.GarbageDelay, "garbage-delay", host.DefaultGarbageDelay, "minimum age of an unreferenced snapshot or artifact that is deleted")
	return command
}

func parseNetworks(flag string, texts []string) (networks []netip.Prefix, err error) {
	for _, text := range texts {
		network, err := netip.ParsePrefix(text)
		if err != nil {
			return nil, fmt.Errorf("%s %q is not of the form ADDRESS/BITS: %w", flag, text, err)
		}
		networks = append(networks, network)
	}
	return networks, nil
}
