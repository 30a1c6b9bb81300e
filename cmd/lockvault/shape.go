//go:build !client

package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const acceptLossHelp = "go on although some data may have no other copy, and record that in the audit trail"

const hardwareExample = " --hardware new.yaml --secrets secrets.json --out new"

func (a *app) siteCommand() *cobra.Command {
	command := &cobra.Command{Use: "site", Short: "Replace a site that is lost, or let one on old disks serve"}
	command.AddCommand(a.acceptOldCommand())
	command.AddCommand(a.replacing(&cobra.Command{
		Use: "replace SITE", Short: "Shut a lost site out for good, and build a new one from the other", Args: cobra.ExactArgs(1),
		Long: `Shuts a lost site out for good, and builds a new one from the other. Backups can commit
again once the new site has copied the catalog; keys and packs follow, the newest backups first.
It is refused while the site works, or while the other is an unfinished copy or cannot read all
of its data. If both have lost data for good, --accept-loss gives up what only the lost site had.`,
		Example: "  lockvault site replace east" + hardwareExample + "\n  lockvault site replace east --dir /tmp/vault --yes --wait",
	}, func(m *site.Map, args []string) (*intention, error) {
		at, err := m.SiteNamed(args[0])
		want := &intention{
			change: &client.Reshaping{Lost: true, WholeSite: true}, perCell: config.MinCellNodes,
			question: fmt.Sprintf("Shut every node of %s out for good", human.Name(args[0])),
		}
		for cell := range vault.CellID(len(m.Cells)) {
			want.cells[at] = append(want.cells[at], cell)
		}
		return want, err
	}))
	return command
}

func (a *app) cellCommand() *cobra.Command {
	command := &cobra.Command{Use: "cell", Short: "Add a cell, or replace one that is lost"}
	command.AddCommand(a.reshaping(&cobra.Command{
		Use: "add", Short: "Add a cell and its twin", Args: cobra.NoArgs,
		Long: `Adds a cell at each site, of 8 to 16 nodes. It takes its share of sources, new packs and
the index once both halves run. Nothing that is stored moves.`,
		Example: "  lockvault cell add" + hardwareExample + "\n  lockvault cell add --dir /tmp/vault --wait",
	}, true, func(m *site.Map, _ []string) (*intention, error) {
		next := []vault.CellID{vault.CellID(len(m.Cells))}
		return &intention{change: new(client.Reshaping), cells: [...][]vault.CellID{next, next}, perCell: config.MinCellNodes}, nil
	}), a.replacing(&cobra.Command{
		Use: "replace SITE CELL", Short: "Shut a lost cell out for good, and build a new one from its twin", Args: cobra.ExactArgs(2),
		Long: `Shuts out every node of a cell that has lost its quorum, and builds a new cell from its twin.
A cell that has lost only disks needs no command: start its nodes again.
It is refused while the cell works, or while its twin is an unfinished copy or cannot read all of
its data. If both have lost data for good, --accept-loss gives up what only the lost cell had.`,
		Example: "  lockvault cell replace east 3" + hardwareExample,
	}, func(m *site.Map, args []string) (*intention, error) {
		want, err := inCell(m, args, config.MinCellNodes)
		want.change.Lost = true
		want.question = fmt.Sprintf("Shut every node of cell %s at %s out for good", human.Name(args[1]), human.Name(args[0]))
		return want, err
	}))
	return command
}

// replacing completes a command that shuts lost cells out.
func (a *app) replacing(command *cobra.Command, intend func(m *site.Map, args []string) (*intention, error)) *cobra.Command {
	// Gains a replacement that would be refused (not measured). Off, since it gives up all that only the replaced nodes had. Turn it on when
	// their disks are gone for good. See journal/bugs/D8-replace-drops-last-copy.md.
	acceptLoss := command.Flags().Bool("accept-loss", false, acceptLossHelp)
	folder := command.Flags().String("tiebreaker", "", "where this machine has the tiebreaker's `FOLDER`, if not at the path that it was set with")
	// Gains a replacement while the tiebreaker is lost, unset or claimed (not measured). Off, since each site could then replace the other.
	// Turn it on when you know that the other site will not run on. See journal/tiebreaker.md.
	without := command.Flags().Bool("without-tiebreaker", false, "claim no turn, although that can leave two clusters, and record that in the audit trail")
	command.Long += "\nTo replace a site or a cell 0, it first claims its turn: see lockvault tiebreaker --help."
	return a.reshaping(command, true, func(m *site.Map, args []string) (*intention, error) {
		if *without && *folder != "" {
			return nil, vault.Errorf(vault.Invalid, "--tiebreaker and --without-tiebreaker do not go together")
		}
		want, err := intend(m, args)
		want.tiebreaker.Folder, want.change.WithoutTiebreaker = *folder, *without
		if want.change.AcceptLoss = *acceptLoss; *acceptLoss {
			want.question += ", and give up the data that only they have"
		}
		return want, err
	})
}

// inCell intends new nodes for the cell that a site's name and a number stand for.
func inCell(m *site.Map, args []string, nodes int) (*intention, error) {
	want := &intention{change: new(client.Reshaping), perCell: nodes}
	at, err := m.SiteNamed(args[0])
	if err != nil {
		return want, err
	}
	cell, err := strconv.Atoi(args[1])
	if err != nil || cell < 0 || cell >= len(m.Cells) {
		return want, vault.Errorf(vault.Invalid, "there is no cell %q: the cells are 0 to %d", args[1], len(m.Cells)-1)
	}
	want.cells[at] = []vault.CellID{vault.CellID(cell)}
	return want, nil
}

func (a *app) nodeAddCommand() *cobra.Command {
	return a.reshaping(&cobra.Command{
		Use: "add SITE CELL", Short: "Add nodes to a cell", Args: cobra.ExactArgs(2),
		Long:    "Adds nodes to a cell, which has 16 at most. They take their share of new shards and of the index.",
		Example: "  lockvault node add east 0" + hardwareExample + "\n  lockvault node add east 0 --dir /tmp/vault",
	}, true, func(m *site.Map, args []string) (*intention, error) { return inCell(m, args, 1) })
}

func (a *app) nodeReplaceCommand() *cobra.Command {
	return a.reshaping(&cobra.Command{
		Use: "replace NODE", Short: "Add a node in another's place, and remove that one", Args: cobra.ExactArgs(1),
		Long: `Adds a node to another's cell, and removes that one, dead or alive, once its shards have moved.
A new disk in the same host needs no command: start the node with an empty folder.`,
		Example: "  lockvault node replace east-3" + hardwareExample + "\n  lockvault node replace east-3 --dir /tmp/vault",
	}, true, func(m *site.Map, args []string) (*intention, error) {
		old, err := m.NodeNamed(args[0])
		if err != nil {
			return nil, err
		}
		want := &intention{change: &client.Reshaping{Drain: []uint32{old.Id}}, perCell: 1}
		want.cells[old.Site] = []vault.CellID{old.CellID()}
		return want, nil
	})
}

func (a *app) nodeRemoveCommand() *cobra.Command {
	var acceptLoss bool
	command := a.reshaping(&cobra.Command{
		Use: "remove NODE...", Short: "Move nodes' shards elsewhere, and then remove them", Args: cobra.MinimumNArgs(1),
		Long: `Moves the nodes' shards to the rest of their cells, and only then removes them. A removed
node stops, and never serves again. It is refused if a cell would have fewer than 8 nodes.
If nodes that are already leaving are gone for good, and their shards cannot be rebuilt,
--accept-loss removes them at once and gives up what only they had.`,
		Example: "  lockvault node remove east-3 --wait",
	}, false, func(m *site.Map, args []string) (*intention, error) {
		want := &intention{change: &client.Reshaping{AcceptLoss: acceptLoss}}
		if acceptLoss {
			want.question = "Shut these nodes out for good, and give up the data that only they have"
		}
		for _, name := range args {
			old, err := m.NodeNamed(name)
			if err != nil {
				return nil, err
			}
			want.change.Drain = append(want.change.Drain, old.Id)
		}
		return want, nil
	})
	// Gains a change that would be refused (not measured). Off, since it gives up all that only these nodes had. Turn it on when their disks
	// are gone for good. See journal/bugs/D8-replace-drops-last-copy.md.
	command.Flags().BoolVar(&acceptLoss, "accept-loss", false, acceptLossHelp)
	return command
}
