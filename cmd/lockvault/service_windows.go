package main

import (
	"context"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/operator/service"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) serviceCommands() []*cobra.Command {
	command := &cobra.Command{Use: "service", Short: "Run the agent as a service of Windows"}
	command.AddCommand(a.serviceInstallCommand(), a.serviceRemoveCommand(), serviceRunCommand())
	return []*cobra.Command{command}
}

func (a *app) serviceInstallCommand() *cobra.Command {
	var tokenFile string
	var replace, trustRestarts bool
	command := &cobra.Command{
		Use:   "install",
		Short: "Enrol this machine, and run its agent now and at each start",
		Long: `Copies this program to Program Files, turns a one-time token into a credential that only the system
and administrators can read, and starts the agent as the service "Lockvault". It asks nothing.

The token comes from --token-file or $LOCKVAULT_TOKEN. A machine that is enrolled already needs none,
so running a newer program's "service install" upgrades it.`,
		Example: `  lockvault service install --token-file laptop-17.token`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			token, err := serviceToken(tokenFile)
			if err != nil {
				return err
			}
			home, err := service.MakeHome()
			if err != nil {
				return err
			}
			self, err := a.enrolService(command.Context(), token, home.Config, replace)
			if err != nil {
				return err
			}
			args := []string{"service", "run"}
			if trustRestarts {
				args = append(args, "--", "--trust-restarts")
			}
			if err := service.Install(command.Context(), home, args...); err != nil {
				return err
			}
			result := map[string]any{"service": service.Name, "source": self.Source, "config": home.Config, "log": home.Log}
			return a.print(result, func(w io.Writer) {
				human.Printf(w, "The service %s runs the jobs of %s. Its log is %s.\n", service.Name, human.Name(self.Source), home.Log)
			})
		},
	}
	command.Flags().StringVar(&tokenFile, "token-file", "", "the `FILE` that holds the token, or - for standard input")
	replaceFlag(command, &replace)
	trustRestartsFlag(command, &trustRestarts)
	return command
}

// serviceToken reads standard input only if told to: a tool that rolls programs out may leave it open for ever.
func serviceToken(path string) (token string, err error) {
	var raw []byte
	switch path {
	case "":
		return os.Getenv("LOCKVAULT_TOKEN"), nil
	case "-":
		raw, err = io.ReadAll(io.LimitReader(os.Stdin, maxTokenBytes))
	default:
		raw, err = config.ReadUpTo(path, maxTokenBytes)
	}
	if err == nil {
		token, err = config.ReadText(strings.NewReader(string(raw)))
	}
	if err != nil {
		return "", vault.Errorf(vault.Invalid, "read the token: %v", err)
	}
	return token, nil
}

// enrolService returns who the service is to be. A token does not show that until it is spent.
func (a *app) enrolService(ctx context.Context, token, path string, replace bool) (*vault.Identity, error) {
	var enrolled *client.Config
	var err error
	if token != "" {
		enrolled, err = a.enrol(ctx, token, path, replace)
	} else if _, missing := os.Lstat(path); missing != nil {
		err = vault.Errorf(vault.Invalid, "no token: give --token-file FILE or set LOCKVAULT_TOKEN")
	} else {
		enrolled, err = client.LoadConfig(path)
	}
	if err != nil {
		return nil, err
	}
	self, err := enrolled.Identity()
	if err == nil && (!self.Has(vault.RoleSource) || !vault.OneSource(self.Source) || self.Recovery) {
		err = vault.Errorf(vault.Invalid, "the credential of %s cannot back up one machine: give a machine's token, and --replace", human.Name(self.Name))
	}
	return self, err
}

func (a *app) serviceRemoveCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "remove",
		Short:   "Stop and delete the service, and keep this machine's credential",
		Example: "  lockvault service remove",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			found, err := service.Remove(command.Context())
			if err != nil {
				return err
			}
			return a.print(map[string]any{"service": service.Name, "removed": found}, func(w io.Writer) {
				if found {
					human.Printf(w, "The service %s is removed. The machine keeps its credential.\n", service.Name)
				} else {
					human.Printf(w, "The service %s is not installed.\n", service.Name)
				}
			})
		},
	}
}

// serviceRunCommand is what Windows starts. Its arguments are further flags of the agent.
func serviceRunCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "run",
		Hidden: true,
		RunE: func(_ *cobra.Command, flags []string) error {
			home, err := service.MakeHome()
			if err != nil {
				return err
			}
			return service.Run(home, func(ctx context.Context, log io.Writer) int {
				agent := &app{stdin: os.Stdin, stdout: log, stderr: log}
				return agent.run(ctx, append([]string{"agent", "--config", home.Config, "--state", home.State, "--commands", home.Commands}, flags...))
			})
		},
	}
}
