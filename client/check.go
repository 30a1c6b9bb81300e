package client

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// SiteCheck is what Check found at one site.
type SiteCheck struct {
	Site    string
	Backups uint64
	Damaged uint64
	// Damage describes the damaged backups, up to 1,000 for each cell.
	Damage []Damage
	// NodesLeftOut were down, or did not answer for some of their shards. Those have not been checked.
	NodesLeftOut []string
	// Err says why the site could not be checked in full.
	Err error
}

// Damage is what a site cannot restore of one backup.
type Damage struct {
	ID      BackupID
	Source  string
	Problem string
	// Files counts the files hit. Paths names the first of them, if the credential may restore.
	Files uint64
	Paths []string
}

// Check checks that every backup is whole at each site that the client talks to.
// With readData it reads every shard. Finding damage is no error, and nor is a
// site that cannot be checked: see each SiteCheck.
func (c *Client) Check(ctx context.Context, readData bool) (_ []SiteCheck, failure error) {
	defer giveKind(&failure)
	current, err := c.cluster.Current(ctx)
	if err != nil {
		return nil, err
	}
	down := seenDown{}
	down.look(ctx, c)
	sites := slices.Sorted(slices.Values(c.cluster.Sites()))
	checks := make([]SiteCheck, len(sites))
	var group errgroup.Group
	for i, s := range sites {
		group.Go(func() error {
			checks[i] = c.checkSite(ctx, s, len(current.Cells), readData)
			checks[i].Site = current.Sites[s].Name
			return ctx.Err()
		})
	}
	err = group.Wait()
	down.look(ctx, c)
	for i, check := range checks {
		checks[i].NodesLeftOut = down.addTo(check.NodesLeftOut, check.Site)
	}
	return checks, err
}

func (c *Client) checkSite(ctx context.Context, s vault.Site, cells int, readData bool) (found SiteCheck) {
	replies := make([]*api.CheckReply, cells)
	var group errgroup.Group
	for cell := range replies {
		group.Go(func() (err error) {
			replies[cell], err = api.Check.Call(ctx, c.anywhere(vault.CellID(cell)).At(s).With(remote.Query), &api.CheckRequest{ReadData: readData})
			return err
		})
	}
	found.Err = group.Wait()
	for _, reply := range replies {
		found.NodesLeftOut = append(found.NodesLeftOut, reply.GetNodesLeftOut()...)
		found.Backups += reply.GetBackups()
		found.Damaged += reply.GetDamagedBackups()
		for _, d := range reply.GetDamage() {
			damage := Damage{Source: d.Source, Problem: d.Problem, Files: d.Files}
			copy(damage.ID[:], d.Backup)
			for _, path := range d.Paths {
				damage.Paths = append(damage.Paths, string(path))
			}
			found.Damage = append(found.Damage, damage)
		}
	}
	return found
}
