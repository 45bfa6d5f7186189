package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/cluster/controllerlist"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/util/checkedfile"
	"cirrus.example/cirrus/internal/util/logqueue"
)

// defaultPorts differ by role so that one machine can run a node of each.
var defaultPorts = map[pki.Role]struct{ cluster, admin int }{
	pki.RoleController: {7401, 7409},
	pki.RoleRouter:     {7411, 7419},
	pki.RoleHost:       {7421, 7429},
}

// addNodeFlags defines the flags that every role has.
func addNodeFlags(command *cobra.Command, config *node.Config, role pki.Role) {
	hostname, _ := os.Hostname()
	flags := command.Flags()
	flags.StringVar(&config.DataDir, "data-dir", "/var/lib/cirrus/"+string(role), "directory for the node's credentials and data")
	flags.StringVar(&config.Name, "name", "", "node name (default: the name in the node's certificate)")
	flags.StringVar(&config.Machine, "machine", hostname, "name of the machine; nodes with the same value fail together")
	flags.StringVar(&config.Zone, "zone", "", "name of the availability zone")
	flags.StringVar(&config.ClusterListen, "cluster-listen", fmt.Sprintf(":%d", defaultPorts[role].cluster), "address for calls from other nodes")
	flags.StringVar(&config.AdminListen, "admin-listen", fmt.Sprintf("127.0.0.1:%d", defaultPorts[role].admin), "address for metrics, health and pprof; empty disables them")
	flags.StringVar(&config.HealthListen, "health-listen", "", "`address` that serves only /healthz and /readyz, for a load balancer")
	flags.StringVar(&config.AdvertiseHost, "advertise-host", hostname, "host name or IP address at which other nodes reach this one")
	flags.StringSliceVar(&config.Controllers, "controllers", nil, "--cluster-listen addresses of the controllers (default: those that the node has stored since cirrus join)")
	flags.String("log-level", "info", "debug, info, warn or error")
}

// runNode sets up logging, opens the data directory (which sets
// config.Identity) and calls run, which returns when the node has stopped.
func runNode(command *cobra.Command, config *node.Config, role pki.Role, run func(context.Context) error) (err error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(command.Flag("log-level").Value.String())); err != nil {
		return fmt.Errorf("--log-level: %w", err)
	}
	if config.DataDir, err = filepath.Abs(config.DataDir); err != nil {
		return fmt.Errorf("--data-dir: %w", err)
	}
	if len(config.Controllers) == 0 {
		config.Controllers = controllerlist.Load(config.DataDir, nil)
	}
	unlock, err := config.Open(role)
	if err != nil {
		return err
	}
	handleSIGPIPE()
	logOutput := logqueue.New(os.Stderr)
	command.Root().SetErr(logOutput) // Execute flushes it.
	slog.SetDefault(slog.New(slog.NewTextHandler(logOutput, &slog.HandlerOptions{Level: level})).With("node", config.Name))
	go checkedfile.RunScrubber(command.Context(), config.DataDir, filepath.Dir(pki.KeyPairPath(config.DataDir)))
	if role != pki.RoleController { // A controller signs its own certificates.
		go func() {
			if err := clusterclient.RenewCertificates(command.Context(), *config); err != nil && command.Context().Err() == nil {
				slog.Error("certificate renewal stopped", "error", err)
			}
		}()
	}
	return errors.Join(run(command.Context()), unlock())
}

// handleSIGPIPE keeps Go from ending the process at a write to a closed standard output or error. Children would inherit signal.Ignore.
func handleSIGPIPE() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }
