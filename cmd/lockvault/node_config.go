//go:build !client

package main

import (
	"cmp"
	"context"
	"io"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/operator/install"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// hostFlags change what a config says of its host.
var hostFlags = []string{"disk", "metrics-port", "capacity"}

func (a *app) nodeConfigCommand() *cobra.Command {
	var disk, secretsPath, out string
	var metricsPort int
	var lend bool
	var capacity human.Size
	command := &cobra.Command{
		Use: "config NODE|SITE --secrets FILE --out FOLDER", Short: "Make a node's config again", Args: cobra.ExactArgs(1),
		Long: `Makes a node's config again, or those of a whole site. Folder, metrics port and capacity
are those noted in the secrets. A flag changes one, and is noted there in turn.

With --lend, name the config file of a replaced node. It is written again with a key that lets
that node lend chunks, which it needs if the master secret has been changed since.`,
		Example: `  lockvault node config east-17 --secrets secrets.json --out new
  lockvault node config east-17 --secrets secrets.json --out new --disk /srv/lockvault/0 --metrics-port 9400
  lockvault node config old/west-3.json --lend --secrets secrets.json --out new`,
	}
	flags := command.Flags()
	flags.StringVar(&disk, "disk", "", "the absolute `PATH` of the node's folder on its host")
	flags.IntVar(&metricsPort, "metrics-port", 0, "serve metrics on this `PORT`; 0 for none")
	flags.Var(&capacity, "capacity", "store at most this much; 0 for all that the disk holds")
	flags.BoolVar(&lend, "lend", false, "give a replaced node's config a key that lets it lend chunks")
	flags.StringVar(&secretsPath, "secrets", "", "the cluster's secrets `FILE`")
	flags.StringVar(&out, "out", "", "the new `FOLDER` to write")
	command.RunE = func(command *cobra.Command, args []string) error {
		if secretsPath == "" || out == "" {
			return vault.Errorf(vault.Invalid, "give --secrets and --out")
		}
		unlock, err := a.lockSecrets(command.Context(), secretsPath)
		if err != nil {
			return err
		}
		defer unlock()
		secrets, err := a.currentSecrets(command.Context(), secretsPath)
		if err != nil {
			return err
		}
		if lend && slices.ContainsFunc(hostFlags, flags.Changed) {
			return vault.Errorf(vault.Invalid, "--lend changes only a config's key")
		} else if lend {
			return a.writeLender(secrets, args[0], out)
		}
		chosen, err := nodesNamed(secrets.Map, args[0])
		if err != nil {
			return err
		}
		name := chosen[0].Name
		noted, known := secrets.Installed[name]
		as := noted
		if as.DataDir = cmp.Or(disk, as.DataDir); flags.Changed("metrics-port") {
			as.MetricsPort = metricsPort
		}
		if flags.Changed("capacity") {
			as.Capacity = uint64(capacity)
		}
		if len(chosen) > 1 && slices.ContainsFunc(hostFlags, flags.Changed) {
			return vault.Errorf(vault.Invalid, "--disk, --metrics-port and --capacity go with one node, not a site")
		}
		secrets.Note(name, as)
		nodes, err := install.Rewrite(out, secrets, chosen)
		if err != nil {
			return err
		}
		if !known && !flags.Changed("metrics-port") {
			a.note("%s will serve no metrics: these secrets do not say where it did, so give --metrics-port if it should", name)
		} else if as != noted {
			if err := secrets.Save(secretsPath); err != nil {
				a.note("the secrets do not have the change, so give the same flags next time: %v", err)
			}
		}
		return a.print(nodes, func(w io.Writer) {
			for _, n := range nodes {
				human.Printf(w, "Wrote %s.\n", human.Line(filepath.Join(out, n.Config)))
			}
		})
	}
	return command
}

// writeLender writes a replaced node's config again, under the same name in a new folder.
func (a *app) writeLender(secrets *config.Cluster, oldConfig, out string) error {
	lender, err := secrets.Lender(oldConfig)
	if err != nil {
		return err
	}
	if err := install.Claim(out); err != nil {
		return err
	}
	self := lender.Self()
	written := install.Node{
		Name: self.Name, Rack: self.Rack, Address: self.Address, Cell: int(self.Cell), DataDir: lender.DataDir,
		Config: filepath.Base(oldConfig),
	}
	path := filepath.Join(out, written.Config)
	if err := lender.Save(path); err != nil {
		return err
	}
	return a.print([]install.Node{written}, func(w io.Writer) {
		human.Printf(w, "Wrote %s. Put it in the old config's place.\n", human.Line(path))
	})
}

// nodesNamed returns one node, or all of a site's.
func nodesNamed(m *site.Map, name string) ([]*site.Node, error) {
	nodes := slices.DeleteFunc(slices.Clone(m.Nodes), func(n *site.Node) bool { return m.Sites[n.Site].Name != name })
	if len(nodes) > 0 {
		return nodes, nil
	}
	n, err := m.NodeNamed(name)
	return []*site.Node{n}, err
}

// currentSecrets reads a cluster's secrets, and takes its shape from the cluster if that can be asked.
func (a *app) currentSecrets(ctx context.Context, path string) (*config.Cluster, error) {
	secrets, err := config.LoadCluster(path)
	if err != nil {
		return nil, err
	}
	if _, err := a.configFile(); err != nil {
		a.note("there is no config to ask the cluster with, so its shape is taken from the secrets")
		return secrets, nil //nolint:nilerr // the secrets are all that it needs
	}
	c, err := a.connect()
	if err != nil {
		return nil, err
	}
	m, err := c.Shape(ctx)
	if vault.Transient(err) {
		a.note("the cluster does not answer, so its shape is taken from the secrets")
		return secrets, nil
	} else if err == nil {
		err = checkSecrets(secrets, m)
	}
	secrets.Map = m
	return secrets, err
}
