package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

const maxTokenBytes = 64 << 10

func (a *app) enrolCommand() *cobra.Command {
	var replace bool
	command := &cobra.Command{
		Use:     "enrol",
		Aliases: []string{"enroll"},
		Short:   "Turn a one-time token into this machine's own credential",
		Long: `Turns a one-time token into this machine's own credential, and saves it as the config.

The token comes from $LOCKVAULT_TOKEN or standard input, where other users cannot see it.
The key is made here and never leaves. Running it again with the same token is safe.`,
		Args: cobra.NoArgs,
		Example: `  lockvault enrol --config /etc/lockvault/client.json < laptop-17.token
  LOCKVAULT_TOKEN=lvt1.eyJy... lockvault enrol --config client.json`,
		RunE: func(command *cobra.Command, _ []string) error {
			path, err := a.configFile()
			if err != nil {
				return err
			}
			token, err := a.readToken()
			if err != nil {
				return err
			}
			enrolled, err := a.enrol(command.Context(), token, path, replace)
			if err != nil {
				return err
			}
			return a.printCredentialFile(enrolled, path)
		},
	}
	replaceFlag(command, &replace)
	return command
}

func replaceFlag(command *cobra.Command, into *bool) {
	// Gains enrolment over another config (not measured). Off, since that config's key would be lost. Turn it on when the machine is to have
	// a new credential. It has no journal entry.
	command.Flags().BoolVar(into, "replace", false, "replace a config that is already there")
}

func (a *app) enrol(ctx context.Context, token, path string, replace bool) (*client.Config, error) {
	enrolled, err := enrolledBefore(token, path, replace)
	if err == nil && enrolled == nil {
		enrolled, err = client.Enrol(ctx, token, path, client.Options{Site: a.site})
	}
	if vault.Transient(err) {
		return nil, fmt.Errorf("%w. An ordinary token needs both sites. While one is down, ask for one made with --recovery", err)
	}
	return enrolled, err
}

func (a *app) readToken() (string, error) {
	if token := os.Getenv("LOCKVAULT_TOKEN"); token != "" {
		return token, nil
	}
	if human.IsTerminal(a.stdin) {
		return "", vault.Errorf(vault.Invalid, "no token: give it on standard input or in LOCKVAULT_TOKEN")
	}
	token, err := config.ReadText(io.LimitReader(a.stdin, maxTokenBytes))
	if err != nil {
		return "", fmt.Errorf("read the token: %w", err)
	}
	return token, nil
}

// enrolledBefore returns the config at path if this token made it, and refuses to lose any other.
func enrolledBefore(token, path string, replace bool) (*client.Config, error) {
	invited, err := config.ParseToken(token)
	if err != nil {
		return nil, err
	}
	if present, err := client.LoadConfig(path); err == nil {
		had, _ := present.Identity()
		if offered, _ := invited.Identity(); had.Serial == offered.Serial {
			return present, nil
		}
		replace = replace || had.Recovery // it was only a stopgap
	}
	if _, err := os.Lstat(path); err == nil && !replace {
		return nil, vault.Errorf(vault.Invalid, "%q already exists: give --replace to put the new credential in its place", path)
	}
	return nil, nil
}

func (a *app) printCredentialFile(made *client.Config, path string) error {
	id, err := made.Identity()
	if err != nil {
		return err
	}
	result := map[string]any{"config": path, "name": id.Name, "serial": id.Serial, "roles": id.Roles.Names(), "source": id.Source}
	purpose := "as " + strings.Join(id.Roles.Names(), " and ")
	if result["recovery"] = id.Recovery; id.Recovery {
		purpose = "to restore " + human.Name(id.Source) + " for a short time. To back up, enrol again once both sites are up"
	}
	return a.print(result, func(w io.Writer) {
		human.Printf(w, "%s holds credential %s, for %s %s.\n", human.Line(path), id.Serial, human.Name(id.Name), purpose)
	})
}

// renewIfDue cannot fail the command, whose own work is done.
func (a *app) renewIfDue(ctx context.Context) {
	path, err := a.configFile()
	if err == nil {
		_, err = a.client.RenewIfDue(ctx, path)
	}
	if err != nil {
		a.note("the config is due for renewal, which failed and will be tried again: %v", err)
	}
}
