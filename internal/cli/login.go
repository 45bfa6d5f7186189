package cli

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"
	"google.golang.org/protobuf/types/known/emptypb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/cli/login"
)

func init() {
	registerCommand(newLoginCommand)
	registerCommand(newLogoutCommand)
}

func newLoginCommand() *cobra.Command {
	var authorityFile string
	var useJSON bool
	command := &cobra.Command{
		Use:     "login API_URL[,API_URL...]",
		Short:   "Check a token, read from standard input, and save it for later commands",
		Example: "  cirrus login https://cirrus.example.com:7400 < token.txt",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			token, err := readToken(command)
			if err != nil {
				return fmt.Errorf("read the token from standard input: %w", err)
			}
			config, err := login.BuildConfig(arguments[0], token, authorityFile)
			if err != nil {
				return err
			}
			config.OnDiscovery = func(urls []string) { config.DiscoveredURLs = urls }
			apiClient, err := client.New(config)
			if err != nil {
				return err
			}
			identity, err := apiClient.GetIdentity(command.Context(), &cirrusv1.GetIdentityRequest{})
			if err != nil {
				return err
			}
			if err := login.Save(config); err != nil {
				return err
			}
			return printer{stdout: command.OutOrStdout(), useJSON: useJSON}.printLine(identity, "logged in with scope %s in %s", identity.GetScope(), cmp.Or(identity.GetProject(), "every project"))
		},
	}
	command.Flags().StringVar(&authorityFile, "ca-file", "", "PEM `file` with the authority that signed the API's certificate")
	addJSONFlag(command, &useJSON)
	return command
}

func readToken(command *cobra.Command) (token string, err error) {
	if descriptor := int(os.Stdin.Fd()); term.IsTerminal(descriptor) {
		command.PrintErr("Token: ")
		defer command.PrintErrln()
		typed, err := term.ReadPassword(descriptor)
		return string(typed), err
	}
	_, err = fmt.Fscan(command.InOrStdin(), &token)
	return token, err
}

func newLogoutCommand() *cobra.Command {
	var useJSON bool
	command := &cobra.Command{Use: "logout", Short: "Delete the saved login", Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
		if err := login.Delete(); err != nil {
			return err
		}
		return printer{stdout: command.OutOrStdout(), useJSON: useJSON}.printLine(&emptypb.Empty{}, "logged out")
	}}
	addJSONFlag(command, &useJSON)
	return command
}
