package cli

import (
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller"
	"cirrus.example/cirrus/internal/controller/credentials"
)

func init() {
	registerCommand(newInitCommand)
}

var nameSeparatorPattern = regexp.MustCompile(`[^a-z0-9]+`)

// newNodeFlags names a node whose data directory is about to be created.
type newNodeFlags struct {
	name, dataDir string
}

func (f *newNodeFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.name, "name", "", "node name (default: ROLE-HOSTNAME)")
	command.Flags().StringVar(&f.dataDir, "data-dir", "", "empty directory for the node's credentials and data (default: /var/lib/cirrus/ROLE)")
}

func (f *newNodeFlags) applyDefaults(role pki.Role) {
	if f.name == "" {
		hostname, _ := os.Hostname()
		hostname, _, _ = strings.Cut(strings.ToLower(hostname), ".")
		f.name = strings.Trim(nameSeparatorPattern.ReplaceAllString(string(role)+"-"+hostname, "-"), "-")
	}
	if f.dataDir == "" {
		f.dataDir = "/var/lib/cirrus/" + string(role)
	}
}

func newInitCommand() *cobra.Command {
	var target newNodeFlags
	var domain string
	var shardCount uint32
	command := &cobra.Command{
		Use:   "init --domain DOMAIN",
		Short: "Create a cluster: its keys, its admin token and its first controller's data directory",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			target.applyDefaults(pki.RoleController)
			if err := controller.CreateCluster(command.Context(), target.dataDir, target.name, strings.ToLower(strings.TrimSuffix(domain, ".")), shardCount); err != nil {
				return err
			}
			return printFirstController(command, target)
		},
	}
	target.addFlags(command)
	command.Flags().StringVar(&domain, "domain", "", "services answer at NAME.DOMAIN; cannot be changed later")
	command.Flags().Uint32Var(&shardCount, "shards", controller.DefaultShardCount, "initial number of shards; it doubles whenever there are fewer than 5 for each host")
	_ = command.MarkFlagRequired("domain")
	return command
}

func printFirstController(command *cobra.Command, target newNodeFlags) error {
	_, err := fmt.Fprintf(command.OutOrStdout(), "Created controller %s.\nAdmin token:           %s\nCertificate authority: %s\nStart it with:\n  cirrus controller --data-dir %s\n",
		target.name, credentials.GetAdminTokenPath(target.dataDir), pki.AuthorityCertificatePath(target.dataDir), target.dataDir)
	return err
}
