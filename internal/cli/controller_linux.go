package cli

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller"
	"cirrus.example/cirrus/internal/controller/bucket"
)

func init() {
	registerCommand(newControllerCommand)
}

func newControllerCommand() *cobra.Command {
	var config controller.Config
	var reservedDisk string
	command := &cobra.Command{
		Use:   "controller",
		Short: "Run a controller: the API, the store and the artifacts",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.ReservedDiskBytes, err = humanize.ParseBytes(reservedDisk); err != nil {
				return fmt.Errorf("--reserved-disk %q is not a size such as 512MiB", reservedDisk)
			}
			return runNode(command, &config.Config, pki.RoleController, func(ctx context.Context) error { return controller.Run(ctx, config) })
		},
	}
	addNodeFlags(command, &config.Config, pki.RoleController)
	flags := command.Flags()
	flags.StringVar(&config.APIListen, "api-listen", ":7400", "address for the API and the console; HTTPS unless it is a loopback address")
	flags.BoolVar(&config.APIPlaintext, "api-plaintext", false, "serve the API without TLS, such as behind a proxy that terminates it")
	flags.StringVar(&config.APICertificateFile, "api-certificate", "", "PEM `file` with the API's certificate chain (default: one signed by the cluster's authority)")
	flags.StringVar(&config.APIKeyFile, "api-key", "", "PEM `file` with the key of --api-certificate")
	flags.StringVar(&config.StoreListen, "store-listen", ":7402", "address for the replication of the store between controllers")
	flags.StringSliceVar(&config.InitialCluster, "initial-cluster", nil, "NAME=STORE_ADDRESS of each controller, for a cluster that was not created by cirrus init")
	flags.StringVar(&config.Domain, "domain", "", "with --initial-cluster: see cirrus init")
	flags.Uint32Var(&config.ShardCount, "shards", 0, "with --initial-cluster: see cirrus init")
	flags.StringVar(&config.PublicScheme, "public-scheme", "http", "scheme in the URLs of services: http or https")
	flags.IntVar(&config.PublicPort, "public-port", 0, "port in the URLs of services (default: that of the scheme)")
	flags.StringVar(&config.Bucket.URL, "artifact-bucket", "", "https://ENDPOINT/BUCKET[/PREFIX] of an S3 bucket for artifacts")
	flags.StringVar(&config.Bucket.Region, "artifact-bucket-region", "", "region of --artifact-bucket (default: ask the server)")
	flags.StringVar(&config.Bucket.Credentials, "artifact-bucket-credentials", bucket.CredentialsKeys,
		"keys (AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or the shared credentials file), role (EC2, ECS or EKS) or none")
	flags.DurationVar(&config.GarbageRetention, "garbage-retention", controller.DefaultGarbageRetention, "how long unused uploads and artifacts are kept")
	flags.StringVar(&reservedDisk, "reserved-disk", humanize.IBytes(controller.DefaultReservedDiskBytes), "free space below which uploads are refused")
	command.MarkFlagsRequiredTogether("api-certificate", "api-key")
	command.MarkFlagsMutuallyExclusive("api-certificate", "api-plaintext")
	return command
}
