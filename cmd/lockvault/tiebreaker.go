//go:build !client

package main

import (
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/tiebreaker"
)

func (a *app) tiebreakerCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "tiebreaker", Short: "Set or check the folder that lets only one site replace the other",
		Long: `A cut link looks like a lost site from both sides. So the replacement of a site or of a cell 0
first claims its turn in a third place, which gives it to one side only. That is a folder outside
both sites, such as a share. Nothing else uses it: backups, restores and holds never wait for it.`,
	}
	command.AddCommand(a.tiebreakerSetCommand(), a.tiebreakerCheckCommand())
	return command
}

func (a *app) tiebreakerSetCommand() *cobra.Command {
	var old client.TiebreakerOptions
	command := &cobra.Command{
		Use: "set FOLDER", Short: "Give the cluster a tiebreaker, move it, or end an abandoned claim", Args: cobra.ExactArgs(1),
		Long: `Makes FOLDER the cluster's tiebreaker, and starts a new turn there. It needs the admin role and
both sites. FOLDER must exist, lie outside both sites on an NFS or SMB share or a disk, and have no
copy that is synchronized. It holds no secret. The present tiebreaker, which may be the same folder, is closed.`,
		Example: "  lockvault tiebreaker set /mnt/office/lockvault",
		RunE: func(command *cobra.Command, args []string) error {
			if args[0] == "" || old.Lost && old.Folder != "" {
				return vault.Errorf(vault.Invalid, "name a folder, and give at most one of --old and --old-is-lost")
			}
			c, err := a.connect()
			if err != nil {
				return err
			}
			dir, err := c.SetTiebreaker(command.Context(), args[0], old)
			if err != nil {
				return err
			}
			return a.printTiebreaker(dir)
		},
	}
	command.Flags().StringVar(&old.Folder, "old", "", "where this machine has the present tiebreaker's `FOLDER`, if not at the path that it was set with")
	// Gains a tiebreaker after the last was destroyed (not measured). Off, since a site on old disks could claim in one that was never closed.
	// Turn it on when that folder is gone for good. See journal/tiebreaker.md.
	command.Flags().BoolVar(&old.Lost, "old-is-lost", false, "do not close the present tiebreaker, which is gone for good")
	return command
}

func (a *app) tiebreakerCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use: "check [FOLDER]", Short: "Check that this machine could claim a turn for either site", Args: cobra.MaximumNArgs(1),
		Long: `Checks that the tiebreaker can be read and written, is at the cluster's turn, and has no open claim.
Give FOLDER if this machine has it at another path than it was set with.`,
		Example: "  lockvault tiebreaker check",
		RunE: func(command *cobra.Command, args []string) error {
			c, err := a.connect()
			if err != nil {
				return err
			}
			var at client.TiebreakerOptions
			if len(args) > 0 {
				at.Folder = args[0]
			}
			dir, err := c.CheckTiebreaker(command.Context(), at)
			if err != nil {
				return err
			}
			return a.printTiebreaker(dir)
		},
	}
}

func (a *app) printTiebreaker(dir string) error {
	return a.print(map[string]string{"folder": dir}, func(w io.Writer) {
		human.Printf(w, "The tiebreaker is %s, and either site can claim its turn.\n", human.Line(dir))
	})
}

// foundTiebreaker gives one to a new cluster. Without a folder it uses this user's own, which exists only once, unlike the
// configs and secrets, of which copies are kept.
func (a *app) foundTiebreaker(dir string, m *site.Map) error {
	if m.Level() < vault.LineLevel {
		return nil
	}
	if dir != "" {
		return tiebreaker.Found(dir, m)
	}
	state, err := stateFolder()
	if dir = filepath.Join(state, "tiebreaker"); err == nil {
		err = folder.Make(folder.OS{}, dir)
	}
	if err == nil {
		err = tiebreaker.Found(dir, m)
	}
	if err != nil {
		m.Settings.Tiebreaker = nil
		a.note("the cluster gets no tiebreaker (%s): once it runs, give it one with lockvault tiebreaker set", human.Line(err.Error()))
		return nil
	}
	m.Settings.Tiebreaker.ByDefault = true
	a.note("the tiebreaker, which replacing a site needs, is in %s: once the cluster runs, move it outside both sites with lockvault tiebreaker set", human.Line(dir))
	return nil
}
