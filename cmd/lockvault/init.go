//go:build !client

package main

import (
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/operator/install"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

const initAdvice = `
%[1]s holds the master secret and the root key.
  Keep it and the plan offline, in two places, neither of them this cluster. With them and the
  disks of either site you can restore everything. Without the master secret, no backup can be read.
%[2]s is an administrator's credential, with serial %[3]s.
%[4]s has a folder for each host. Its files hold the master secret too.
  Move each folder's files to /etc/lockvault/nodes/ on its host, and leave no copy here.
`

func (a *app) initCommand() *cobra.Command {
	var out, secretsPath, tiebreakerDir string
	command := &cobra.Command{
		Use:   "init PLAN --out FOLDER",
		Short: "Make a cluster's configs and secrets from a list of its hosts and disks",
		Long: `Makes each node's config and certificate, an administrator's credential and the
cluster's secrets. It contacts no host. Without --out, it only checks the plan.

PLAN is a YAML file with two sites. Each disk becomes a node, and a site needs at least 8:

  sites:
    east:
      - {host: e1.example.org, rack: a, disks: [/srv/lockvault/0, /srv/lockvault/1]}
      - ...
    west:
      - ...`,
		Args: cobra.ExactArgs(1),
		Example: `  lockvault init cluster.yaml
  lockvault init cluster.yaml --out vault --tiebreaker /mnt/office/lockvault
  lockvault init cluster.yaml --secrets secrets.json --out recovered`,
		RunE: func(_ *cobra.Command, args []string) error {
			plan, err := install.ReadPlan(args[0])
			if err != nil {
				return err
			}
			if out == "" && secretsPath != "" {
				return vault.Errorf(vault.Invalid, "name a folder for the configs with --out")
			}
			if tiebreakerDir != "" && (out == "" || secretsPath != "") {
				return vault.Errorf(vault.Invalid, "--tiebreaker goes with --out, for a new cluster: one that exists takes lockvault tiebreaker set")
			}
			advice := func(w io.Writer) { human.Printf(w, "\nThe plan can work. Give --out FOLDER to make its configs.\n") }
			if out != "" {
				if advice, err = a.writeConfigs(plan, out, secretsPath, tiebreakerDir); err != nil {
					return err
				}
			}
			nodes := plan.Nodes()
			for _, warning := range plan.Warnings() {
				a.note("warning: %s", warning)
			}
			return a.print(nodes, func(w io.Writer) {
				printNodes(w, nodes)
				advice(w)
			})
		},
	}
	command.Flags().StringVar(&out, "out", "", "the new `FOLDER` to write")
	command.Flags().StringVar(&secretsPath, "secrets", "", "make an existing cluster's configs again, from its secrets `FILE`")
	command.Flags().StringVar(&tiebreakerDir, "tiebreaker", "", "the `FOLDER` outside both sites that lets only one replace the other (default: one on this machine)")
	return command
}

func (a *app) writeConfigs(plan *install.Plan, out, secretsPath, tiebreakerDir string) (advice func(io.Writer), err error) {
	var cluster *config.Cluster
	if secretsPath != "" {
		cluster, err = config.LoadCluster(secretsPath)
	} else if cluster, err = plan.NewCluster(); err == nil {
		err = a.foundTiebreaker(tiebreakerDir, cluster.Map)
	}
	if err != nil {
		return nil, err
	}
	admin, err := issueOffline(cluster, client.Grant{Name: "admin", Roles: client.RoleAdmin}, 0)
	if err != nil {
		return nil, err
	}
	id, err := admin.Identity()
	if err != nil {
		return nil, err
	}
	if secretsPath == "" {
		cluster.NoteFounder(id)
	}
	in := func(name string) string { return human.Line(filepath.Join(out, name)) }
	return func(w io.Writer) {
		human.Printf(w, initAdvice, in(install.SecretsFile), in(install.AdminFile), id.Serial, in(install.HostsDir))
	}, plan.Write(out, cluster, admin)
}
