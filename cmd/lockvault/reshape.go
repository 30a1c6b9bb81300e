//go:build !client

package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/operator/install"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/dev"
)

const progressEvery = time.Second

const hardwareHelp = `

--hardware is a YAML file like the plan of "lockvault init", with only the new hosts and disks.
The new nodes' configs go to --out, and the cluster's new shape is noted in the --secrets file.
On a development cluster, give only --dir: the new nodes are made and started.`

// intention is what a command wants, once it has seen the cluster's shape.
type intention struct {
	change *client.Reshaping
	// cells lists, for each site, the cells over which its new nodes are dealt.
	cells [vault.Sites][]vault.CellID
	// perCell is how many nodes a development cluster makes for each of them.
	perCell int
	// question is asked first, if set.
	question   string
	tiebreaker client.TiebreakerOptions
}

// reshaper runs one command that changes the cluster's shape.
type reshaper struct {
	*app
	dir, hardwarePath, secretsPath, out string
	wait                                bool
	yes                                 *bool

	dev      *dev.Cluster
	hardware *install.Hardware
	secrets  *config.Cluster
	losses   []string
}

// reshaping completes a command. adds says whether it brings new nodes.
func (a *app) reshaping(command *cobra.Command, adds bool, intend func(m *site.Map, args []string) (*intention, error)) *cobra.Command {
	r, flags := &reshaper{app: a}, command.Flags()
	flags.StringVar(&r.dir, "dir", "", "act on the development cluster in this `FOLDER`")
	// Gains an exit that means the cluster is healthy (not measured). Off, since copying goes on without the command, and can be long. Turn
	// it on when the next step needs full redundancy. It has no journal entry.
	flags.BoolVar(&r.wait, "wait", false, "show progress, and return only when the cluster is healthy")
	if adds {
		command.Long += hardwareHelp
		flags.StringVar(&r.hardwarePath, "hardware", "", "the `FILE` that lists the new hosts and disks")
		flags.StringVar(&r.secretsPath, "secrets", "", "the cluster's secrets `FILE`")
		flags.StringVar(&r.out, "out", "", "the new `FOLDER` for the new nodes' configs")
	}
	r.yes = yesFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		ctx := command.Context()
		unlock, err := a.lockSecrets(ctx, r.secretsPath)
		if err != nil {
			return err
		}
		defer unlock()
		if err := r.prepare(adds); err != nil {
			return err
		}
		c, err := a.connect()
		if err != nil {
			return err
		}
		m, err := c.Shape(ctx)
		if err == nil {
			err = checkSecrets(r.secrets, m)
		}
		if err != nil {
			return err
		}
		want, err := intend(m, args)
		if err == nil && adds {
			err = r.addNodes(ctx, m, want)
		}
		if err == nil {
			err = c.ConfirmLost(ctx, want.change)
		}
		if err == nil && want.change.Lost {
			r.losses = parkedLosses(ctx, c, m, want.change.Add[0].SiteID())
		}
		if err == nil && want.question != "" && !*r.yes {
			r.noteLosses()
			err = a.confirm(ctx, want.question)
		}
		if err != nil {
			return err
		}
		if r.dev != nil {
			want.tiebreaker.Folder = cmp.Or(want.tiebreaker.Folder, r.dev.Tiebreaker(m))
		}
		return r.carryOut(ctx, c, want, unlock)
	}
	return command
}

// prepare reads every file that the command needs, before anything changes.
func (r *reshaper) prepare(adds bool) (err error) {
	given := []string{r.hardwarePath, r.secretsPath, r.out}
	switch {
	case r.dir != "" && cmp.Or(given...) != "":
		return vault.Errorf(vault.Invalid, "--dir goes without --hardware, --secrets and --out")
	case r.dir != "":
		if r.dev, err = dev.Open(r.dir); err == nil {
			r.configPath, r.secrets = cmp.Or(r.configPath, r.dev.ClientConfig()), r.dev.Secrets
		}
	case adds && slices.Contains(given, ""):
		return vault.Errorf(vault.Invalid, "give --hardware, --secrets and --out, or --dir for a development cluster")
	case adds:
		if r.hardware, err = install.ReadHardware(r.hardwarePath); err == nil {
			r.secrets, err = config.LoadCluster(r.secretsPath)
		}
	}
	return err
}

func checkSecrets(secrets *config.Cluster, m *site.Map) error {
	if secrets == nil {
		return nil
	}
	return secrets.CheckCurrent(m)
}

// addNodes puts the new nodes into the change.
func (r *reshaper) addNodes(ctx context.Context, m *site.Map, want *intention) (err error) {
	var nodes []*site.Node
	if r.dev != nil {
		nodes, err = r.dev.NewNodes(ctx, [...]int{want.perCell * len(want.cells[0]), want.perCell * len(want.cells[1])})
	} else {
		nodes, err = r.hardware.Nodes(m, slices.DeleteFunc(slices.Clone(m.Nodes), func(n *site.Node) bool {
			return want.change.Lost && slices.Contains(want.cells[n.Site], n.CellID())
		}), r.secrets.Installed)
	}
	if err == nil && len(nodes) == 0 {
		err = vault.Errorf(vault.Invalid, "%s lists no disks", r.hardwarePath)
	}
	if err != nil {
		return err
	}
	var dealt [vault.Sites]int
	for i, n := range nodes {
		cells, name := want.cells[n.Site], m.Sites[n.Site].Name
		if len(cells) == 0 {
			return vault.Errorf(vault.Invalid, "%s lists disks at %s, where this change adds none", r.hardwarePath, name)
		}
		n.Id, n.Cell = uint32(m.NextNode())+uint32(i), uint32(cells[dealt[n.Site]%len(cells)])
		n.Name = fmt.Sprintf("%s-%d", name, n.Id-1) // like its ID, a name is never used twice
		dealt[n.Site]++
	}
	want.change.Add = nodes
	want.change.Admissions, want.change.Proof = r.secrets.Admit(m.Generation(), nodes)
	return nil
}

func (r *reshaper) carryOut(ctx context.Context, c *client.Client, want *intention, unlockSecrets func()) error {
	change := want.change
	if r.hardware != nil {
		if err := install.Claim(r.out); err != nil {
			return err
		}
	}
	m, err := r.reshapeNoted(ctx, c, want)
	if err != nil {
		if r.hardware != nil {
			_ = os.Remove(filepath.Join(r.out, install.HostsDir)) // so that the command can be run again
		}
		return err
	}
	r.noteLosses()
	nodes, err := r.configure(ctx, m, change.Add)
	if unlockSecrets(); err != nil {
		return fmt.Errorf("the cluster has taken the change, but (see lockvault node config): %w", err)
	}
	if r.hardware != nil {
		r.note("move the files in %s to /etc/lockvault/nodes/ on their hosts, and start the new nodes", human.Line(filepath.Join(r.out, install.HostsDir)))
	}
	if change.Lost {
		r.note("keep the old disks, switched off, until lockvault status is healthy: only the copying reads all that the other site has")
	}
	if change.WithoutTiebreaker && m.Level() >= vault.LineLevel && m.Settings.Tiebreaker == nil {
		r.note("the cluster has no tiebreaker: run lockvault tiebreaker set once both sites are up")
	}
	if r.wait {
		if err := r.showProgress(ctx, c); err != nil {
			return err
		}
	}
	return r.print(map[string]any{"finished": r.wait, "added": nodes}, func(w io.Writer) {
		printNodes(w, nodes)
		if r.wait {
			human.Printf(w, "Done: the cluster is healthy.\n")
		} else {
			human.Printf(w, "The change has begun. lockvault status shows its progress, and is healthy once it is done.\n")
		}
	})
}

// reshapeNoted has the new nodes' folders in the secrets before the cluster has the nodes, so that no repeat can give them to others.
func (r *reshaper) reshapeNoted(ctx context.Context, c *client.Client, want *intention) (*site.Map, error) {
	if r.hardware == nil {
		return c.ReshapeWith(ctx, want.change, want.tiebreaker)
	}
	before := maps.Clone(r.secrets.Installed)
	r.hardware.Note(r.secrets, want.change.Add)
	if err := r.secrets.Save(r.secretsPath); err != nil {
		return nil, fmt.Errorf("nothing has changed, since the new nodes cannot be noted in the secrets: %w", err)
	}
	m, err := c.ReshapeWith(ctx, want.change, want.tiebreaker)
	if err != nil && vault.KindOf(err) != vault.Unknown && ctx.Err() == nil {
		r.secrets.Installed = before
		_ = r.secrets.Save(r.secretsPath) // the next change would overwrite those notes
	}
	return m, err
}

func printNodes(w io.Writer, nodes []install.Node) {
	rows := make([][]string, len(nodes))
	for i, n := range nodes {
		rows[i] = []string{n.Name, strconv.Itoa(n.Cell), n.Rack, n.Address, n.DataDir}
	}
	if len(rows) > 0 {
		human.Table(w, []string{"NODE", "CELL", "RACK", "ADDRESS", "DISK"}, rows)
	}
}

// configure writes the new nodes' configs, and on a development cluster starts them.
func (r *reshaper) configure(ctx context.Context, m *site.Map, added []*site.Node) ([]install.Node, error) {
	nodes := []install.Node{}
	switch {
	case r.dev != nil:
		for _, n := range added {
			nodes = append(nodes, install.Node{Name: n.Name, Address: n.Address, Cell: int(n.Cell), DataDir: r.dev.DataDir(n.Name)})
		}
		return nodes, r.dev.Follow(ctx, m)
	case r.hardware != nil:
		r.secrets.Map = m
		written, err := r.hardware.Write(r.out, r.secrets, added)
		if err == nil {
			err = r.secrets.Save(r.secretsPath)
		}
		return written, err
	}
	return nodes, nil
}

// showProgress returns once the cluster is healthy in its new shape.
func (r *reshaper) showProgress(ctx context.Context, c *client.Client) error {
	for shown := ""; pace.Sleep(ctx, progressEvery); {
		status, err := c.Status(ctx)
		if err != nil && !vault.Transient(err) {
			return err
		}
		if err != nil {
			continue
		}
		if status.Healthy {
			return nil
		}
		const mostShown = 3
		if now := strings.Join(status.Problems[:min(len(status.Problems), mostShown)], "; "); now != shown {
			shown = now
			r.note("%s", human.Line(now))
		}
	}
	return context.Cause(ctx)
}

// parkedLosses says what the replacement of a site, or of some of its cells, would lose.
func parkedLosses(ctx context.Context, c *client.Client, m *site.Map, at vault.Site) (notes []string) {
	name := m.Sites[at].Name
	status, err := c.QuickStatus(ctx)
	if err == nil && status.Sites[at].Parked > 0 {
		count := human.Count(status.Sites[at].Parked, "parked backup")
		notes = append(notes, name+" has "+count+": those in the cells that are replaced will be lost")
	}
	if err != nil || !status.Sites[at].Serves() {
		notes = append(notes, name+" cannot say how many parked backups it has: any that it took while the sites were apart will be lost, and so will such legal holds")
	}
	return notes
}

// noteLosses says them once: before the question, or else when the change is taken. A refused change loses nothing.
func (r *reshaper) noteLosses() {
	for _, loss := range r.losses {
		r.note("%s", loss)
	}
	r.losses = nil
}
