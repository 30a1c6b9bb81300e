package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

type siteCheckJSON struct {
	Name    string       `json:"name"`
	Backups uint64       `json:"backups"`
	Damaged uint64       `json:"damaged_backups"`
	Damage  []damageJSON `json:"damage"`
	Error   string       `json:"error,omitempty"`
}

type damageJSON struct {
	ID      client.BackupID `json:"id"`
	Source  string          `json:"source"`
	Problem string          `json:"problem"`
	Files   uint64          `json:"files"`
	Paths   []string        `json:"paths"`
}

func (a *app) checkCommand() *cobra.Command {
	var readData bool
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Check that every backup is whole",
		Long: `Checks that each site can restore every backup: that its key opens it, that its tree
is sound, and that all its chunks are stored. It names the backups and files that are hit.

Exits 1 if it finds damage, and 5 if a site cannot be checked. Use --site to check only one.`,
		Example: "  lockvault check\n  lockvault check --read-data --site west",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := a.connect()
			if err != nil {
				return err
			}
			checks, err := c.Check(cmd.Context(), readData)
			if err != nil {
				return err
			}
			leftOut := []string{}
			for _, check := range checks {
				leftOut = append(leftOut, check.NodesLeftOut...)
			}
			sites := describeChecks(checks)
			if err := a.print(map[string]any{"sites": sites, "nodes_left_out": leftOut}, func(w io.Writer) {
				printChecks(w, sites)
				printLeftOut(w, leftOut, "Their disks have not been checked.")
			}); err != nil {
				return err
			}
			return checkOutcome(checks)
		},
	}
	// Gains proof that every byte can be read. Off, since it is slower: 12 s against 3.0 s for 20,000 backups, on 0.3.0.
	// Turn it on when data is reported lost, or a disk is suspect. See journal/figures-0.3.0.md.
	cmd.Flags().BoolVar(&readData, "read-data", false, "also read every shard, and verify every chunk against its key")
	return cmd
}

func describeChecks(checks []client.SiteCheck) (sites []siteCheckJSON) {
	for _, check := range checks {
		site := siteCheckJSON{Name: check.Site, Backups: check.Backups, Damaged: check.Damaged, Damage: []damageJSON{}}
		if check.Err != nil {
			site.Error = check.Err.Error()
		}
		for _, d := range check.Damage {
			damage := damageJSON{ID: d.ID, Source: d.Source, Problem: d.Problem, Files: d.Files, Paths: []string{}}
			for _, path := range d.Paths {
				damage.Paths = append(damage.Paths, human.Name(path))
			}
			site.Damage = append(site.Damage, damage)
		}
		sites = append(sites, site)
	}
	return sites
}

func printChecks(w io.Writer, sites []siteCheckJSON) {
	for _, site := range sites {
		if site.Error != "" {
			human.Printf(w, "%s: not checked in full.\n", human.Name(site.Name))
		} else {
			human.Printf(w, "%s: %s checked, %d damaged.\n", human.Name(site.Name), human.Count(site.Backups, "backup"), site.Damaged)
		}
		for _, damage := range site.Damage {
			human.Printf(w, "  %s of %s: %s\n", damage.ID, human.Name(damage.Source), human.Line(damage.Problem))
			for _, path := range damage.Paths {
				human.Printf(w, "    %s\n", path)
			}
			if unnamed := damage.Files - uint64(len(damage.Paths)); unnamed > 0 {
				human.Printf(w, "    %s not named here\n", human.Count(unnamed, "file"))
			}
		}
	}
}

// checkOutcome puts damage before a site that could not be checked.
func checkOutcome(checks []client.SiteCheck) (err error) {
	for _, check := range checks {
		if check.Damaged > 0 {
			return vault.Errorf(vault.Damaged, "damage found at %s in %s", check.Site, human.Count(check.Damaged, "backup"))
		}
		if check.Err != nil {
			err = fmt.Errorf("check %s: %w", check.Site, check.Err)
		}
	}
	return err
}
