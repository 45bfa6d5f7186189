package cli

import (
	"context"
	"errors"
	"os"
	"strings"

	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func init() {
	registerCommand(newDomainsCommand)
	registerCommand(newDomainCommand)
}

func newDomainsCommand() *cobra.Command {
	return newServiceCommand("domains [NAME]", "List the custom domains of a service or of the project", cobra.MaximumNArgs(1), func(ctx context.Context, call *invocation) error {
		result, err := call.ListDomains(ctx, &cirrusv1.ListDomainsRequest{Project: call.project, Service: strings.Join(call.arguments, "")})
		if err != nil {
			return err
		}
		rows := []row{{"DOMAIN", "SERVICE", "SUPPLIED CERTIFICATE EXPIRES"}}
		for _, domain := range result.GetDomains() {
			rows = append(rows, row{domain.GetName(), domain.GetService(), formatTime(domain.GetCertificateExpireTime())})
		}
		return call.printTable(result, rows...)
	})
}

func newDomainCommand() *cobra.Command {
	var certificateFile, keyFile string
	add := newServiceCommand("add NAME DOMAIN", "Serve a service at a custom domain, or replace the domain's certificate", cobra.ExactArgs(2), func(ctx context.Context, call *invocation) error {
		request := &cirrusv1.SetDomainRequest{Project: call.project, Service: call.arguments[0], Name: call.arguments[1]}
		if certificateFile != "" {
			certificate, certificateError := os.ReadFile(certificateFile)
			key, keyError := os.ReadFile(keyFile)
			if err := errors.Join(certificateError, keyError); err != nil {
				return err
			}
			request.CertificatePem, request.PrivateKeyPem = string(certificate), string(key)
		}
		result, err := call.SetDomain(ctx, request)
		if err != nil {
			return err
		}
		if certificateFile == "" && result.GetCertificateExpireTime() != nil {
			call.printProgress("keeping the supplied certificate; to use ACME, remove the domain and add it again")
		}
		return call.printLine(result, "%s now serves %s", result.GetName(), result.GetService())
	})
	add.Flags().StringVar(&certificateFile, "certificate", "", "PEM certificate chain `file` (default: the one supplied earlier, or else one from ACME)")
	add.Flags().StringVar(&keyFile, "key", "", "PEM private key `file`")
	add.MarkFlagsRequiredTogether("certificate", "key")
	remove := newProjectCommand("remove DOMAIN", "Stop serving a custom domain", cobra.ExactArgs(1), func(ctx context.Context, call *invocation) error {
		result, err := call.DeleteDomain(ctx, &cirrusv1.DeleteDomainRequest{Project: call.project, Name: call.arguments[0]})
		if err != nil {
			return err
		}
		return call.printLine(result, "removed %s", call.arguments[0])
	})
	return newCommandGroup("domain", "Add or remove a custom domain", add, remove)
}
