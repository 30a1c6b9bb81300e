//go:build !client

package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/operator/dashboard"
	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) dashboardCommand() *cobra.Command {
	var address, metricsAddress, certificate, key, passwordFile, history string
	window := report.Night
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve a read-only web page of last night's backups and the cluster's health",
		Long: `Serves a read-only web page, behind a password, until it is interrupted. It needs the
auditor role. Without --password-file it makes a password and prints it.
Any address but loopback needs --tls-cert and --tls-key.`,
		Args: cobra.NoArgs,
		Example: `  lockvault dashboard --config auditor.json
  lockvault dashboard --listen :8443 --tls-cert cert.pem --tls-key key.pem --password-file password.txt`,
		RunE: func(command *cobra.Command, _ []string) error {
			a.startDaemon()
			path, err := a.auditorConfig()
			if err != nil {
				return err
			}
			password, made, err := dashboardPassword(passwordFile)
			if err != nil {
				return err
			}
			board, err := dashboard.New(dashboard.Config{
				Connect: a.eachTime(path), Password: password, Window: window, Zone: time.Local,
				History: cmp.Or(history, path+".space"), Logger: a.log.Logger,
			})
			if err != nil {
				return err
			}
			listener, url, err := board.Listen(address, certificate, key)
			if err != nil {
				return err
			}
			defer listener.Close()
			var metrics net.Listener
			if metricsAddress != "" {
				if metrics, err = new(net.ListenConfig).Listen(command.Context(), "tcp", metricsAddress); err != nil {
					return fmt.Errorf("--metrics-listen: %w", err)
				}
				defer metrics.Close()
			}
			if err := a.print(map[string]string{"url": url, "password": made}, func(w io.Writer) {
				if human.Printf(w, "The dashboard is at %s\n", url); made != "" {
					human.Printf(w, "Its password is %s\n", made)
				}
			}); err != nil {
				return err
			}
			return board.Serve(command.Context(), listener, metrics)
		},
	}
	flags := command.Flags()
	flags.StringVar(&address, "listen", "127.0.0.1:7380", "the `ADDRESS` to serve on")
	flags.StringVar(&certificate, "tls-cert", "", "a PEM `FILE` with the certificate to show to browsers")
	flags.StringVar(&key, "tls-key", "", "a PEM `FILE` with its key")
	flags.StringVar(&passwordFile, "password-file", "", "a `FILE` that holds the password")
	flags.StringVar(&history, "history", "", "the `FILE` that records space over time (default: the config's path and .space)")
	flags.Var(&window, "window", windowHelp)
	flags.StringVar(&metricsAddress, "metrics-listen", "", "an `ADDRESS` on which to serve the report's counts to Prometheus, with no login")
	return command
}

// auditorConfig returns the config's path, if it can read all that the dashboard shows.
func (a *app) auditorConfig() (string, error) {
	if err := a.needRole(vault.RoleAuditor, `the dashboard needs the auditor role: see "lockvault credential issue --help"`); err != nil {
		return "", err
	}
	if _, err := a.connect(); err != nil { // which checks --site
		return "", err
	}
	return a.configFile()
}

// dashboardPassword returns the password, and again as made if it is a new one.
func dashboardPassword(file string) (password, made string, err error) {
	if file == "" {
		made = rand.Text()
		return made, made, nil
	}
	raw, err := config.ReadFile(file)
	if err == nil {
		password, err = config.ReadText(bytes.NewReader(raw))
	}
	if err != nil {
		return "", "", vault.Errorf(vault.Invalid, "read the password from %q: %v", file, err)
	}
	return strings.TrimSpace(password), "", nil
}

// eachTime reads the config afresh for each use, because a dashboard outlives its certificate.
func (a *app) eachTime(path string) dashboard.Connect {
	return func(ctx context.Context, use func(report.Cluster) error) error {
		c, err := client.Open(path, client.Options{Site: a.site})
		if err != nil {
			return err
		}
		defer c.Close()
		if err := use(c); err != nil {
			return err
		}
		if _, err := c.RenewIfDue(ctx, path); err != nil {
			a.note("the credential was not renewed: %v", err)
		}
		return nil
	}
}
