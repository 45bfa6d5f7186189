package cli

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/router"
	"cirrus.example/cirrus/internal/router/activator"
	"cirrus.example/cirrus/internal/router/certificates"
	"cirrus.example/cirrus/internal/router/ingress"
)

func init() { registerCommand(newRouterCommand) }

func newRouterCommand() *cobra.Command {
	config := router.Config{BufferLimits: activator.DefaultLimits}
	command := &cobra.Command{
		Use:   "router",
		Short: "Run a router, which accepts client connections and relays requests to hosts",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runNode(command, &config.Config, pki.RoleRouter, func(ctx context.Context) error { return router.Run(ctx, config) })
		},
	}
	addNodeFlags(command, &config.Config, pki.RoleRouter)
	flags := command.Flags()
	flags.StringVar(&config.Listen, "listen", ":80", "address for HTTP/1 and h2c clients")
	flags.StringVar(&config.TLSListen, "tls-listen", ":443", "address for TLS clients; empty disables TLS")
	flags.DurationVar(&config.Ingress.HeaderTimeout, "header-timeout", 10*time.Second, "limit for a TLS handshake, and for a request head from its first byte")
	flags.DurationVar(&config.Ingress.IdleTimeout, "keep-alive-timeout", 10*time.Minute, "time after which a connection without a request is closed")
	flags.DurationVar(&config.Ingress.UploadStallTimeout, "upload-stall-timeout", ingress.DefaultUploadStallTimeout, "time after which an HTTP/1 upload fails if its app neither reads nor responds")
	flags.Int64Var(&config.Ingress.MaxStalledUploads, "project-stalled-uploads", ingress.DefaultMaxStalledUploads, "limit on the stalled HTTP/1 uploads of one project")
	flags.Func("trusted-proxies", "`addresses` or CIDR ranges whose Forwarded, X-Forwarded-* and PROXY headers are accepted; without --proxy-protocol, their connections are not pinned to a revision",
		func(list string) error { return appendPrefixes(&config.Ingress.TrustedProxies, list) })
	flags.BoolVar(&config.Ingress.ProxyProtocol, "proxy-protocol", false, "require a PROXY header (version 1 or 2) from --trusted-proxies")
	flags.Int64Var(&config.MaxConnections, "max-connections", 0, "limit on client connections (default: 80% of the descriptor limit)")
	flags.IntVar(&config.EventLoops, "event-loops", 0, "number of event loops (default: one per CPU)")
	flags.StringVar(&config.AccessLog, "access-log", "", "`file` for a JSON line per request, or - for standard output")
	flags.DurationVar(&config.DrainDelay, "drain-delay", 0, "time for which a draining router fails /readyz but still accepts connections")
	addCertificateFlags(flags, &config.Certificates)
	addBufferFlags(flags, "buffer", "in total", &config.BufferLimits.Total)
	addBufferFlags(flags, "service-buffer", "per service", &config.BufferLimits.PerService)
	return command
}

func addCertificateFlags(flags *pflag.FlagSet, options *certificates.Options) {
	flags.StringArrayVar(&options.CertificateFiles, "tls-certificate", nil, "PEM `file` with a certificate chain, chosen by SNI and reloaded when it changes (repeatable)")
	flags.StringArrayVar(&options.KeyFiles, "tls-key", nil, "PEM `file` with the key of the --tls-certificate at the same position")
	flags.StringVar(&options.ACMEEmail, "acme-email", "", "account address; enables ACME for custom domains and accepts the authority's terms")
	flags.StringVar(&options.ACMEDirectory, "acme-directory", certificates.DefaultACMEDirectory, "directory `URL` of the ACME authority")
	flags.StringVar(&options.ACMETrustFile, "acme-trust-file", "", "PEM `file` with the roots that verify --acme-directory (default: the system's)")
	flags.StringVar(&options.ACMEKeyID, "acme-eab-key-id", "", "key `ID` of an external account binding, if the ACME authority requires one")
	flags.StringVar(&options.ACMEKeyFile, "acme-eab-key-file", "", "`file` with the HMAC key of --acme-eab-key-id, in base64url")
}

func addBufferFlags(flags *pflag.FlagSet, prefix, scope string, limit *activator.Size) {
	flags.Int64Var(&limit.Requests, prefix+"-requests", limit.Requests, "limit on requests that wait for an instance, "+scope)
	usage := fmt.Sprintf("limit on the `size` of requests that wait for an instance, %s (default %s)", scope, humanize.IBytes(uint64(limit.Bytes)))
	flags.Func(prefix+"-size", usage, func(text string) error {
		size, err := humanize.ParseBytes(text)
		limit.Bytes = int64(size)
		return err
	})
}

func appendPrefixes(prefixes *[]netip.Prefix, list string) error {
	for text := range strings.SplitSeq(list, ",") {
		text = strings.TrimSpace(text)
		if address, err := netip.ParseAddr(text); err == nil {
			text = fmt.Sprintf("%s/%d", address, address.BitLen())
		}
		prefix, err := netip.ParsePrefix(text)
		if err != nil {
			return fmt.Errorf("%q is neither an IP address nor a CIDR range", text)
		}
		*prefixes = append(*prefixes, prefix)
	}
	return nil
}
