package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Unshared is what one site may have and the other lack, so that List need not show it.
type Unshared struct {
	// Parked is oldest first.
	Parked []*Listing
	// Holds has those that either site lists on each saved backup. It is filled only while the sites are cut apart.
	Holds map[BackupID][]Hold
	// Unheard says, for each site that could not be asked, what is therefore not known.
	Unheard []string

	onSources []Hold
}

// Unshared asks both sites, even one that the client may not read from, about a source or with no source about all.
// Call it before List, or a backup that is committed in between is in neither.
func (c *Client) Unshared(ctx context.Context, source string) (_ *Unshared, failure error) {
	defer giveKind(&failure)
	return c.unshared(ctx, source, true)
}

// unshared can do without the holds, which the restore role may not list.
func (c *Client) unshared(ctx context.Context, source string, withHolds bool) (*Unshared, error) {
	all, reached := &Unshared{Holds: map[BackupID][]Hold{}}, c.inReach(ctx, 0, 1)
	for at := range vault.Site(vault.Sites) {
		err := vault.Errorf(Unavailable, "it does not answer")
		if i := slices.IndexFunc(reached, func(there *Client) bool { return *there.only == at }); i >= 0 {
			err = all.ask(ctx, reached[i], source, withHolds && len(reached) > 1)
		}
		if err != nil && (!vault.Transient(err) || ctx.Err() != nil) {
			return nil, err
		}
		if err != nil {
			name := c.cluster.Map().Sites[at].Name
			all.Unheard = append(all.Unheard, fmt.Sprintf("What %s has parked or held alone is not known: %v", name, err))
		}
	}
	for _, l := range all.Parked { // the site that lists it may not know of the other's hold on its source
		for _, hold := range all.onSources {
			if policy.Matches([]string{hold.Sources}, l.Source) && !slices.Contains(l.Holds, hold) {
				l.Holds = append(l.Holds, hold)
			}
		}
	}
	slices.SortStableFunc(all.Parked, func(a, b *Listing) int { return a.Created.Compare(b.Created) })
	return all, nil
}

// ask adds what one site has. Its holds need no listing of their own if no other site is there to answer in its place.
func (u *Unshared) ask(ctx context.Context, there *Client, source string, hasRival bool) error {
	watched, alone := remote.WatchAlone(ctx)
	for l, err := range there.list(watched, &api.ListRequest{Source: source, Parked: true}) {
		if err != nil {
			return err
		}
		u.Parked = append(u.Parked, l)
	}
	if !alone.Load() || !hasRival {
		return nil
	}
	onSources, err := there.SourceHolds(ctx)
	if err != nil {
		return err
	}
	u.onSources = append(u.onSources, onSources...)
	for l, err := range there.List(ctx, source) {
		if err != nil {
			return err
		}
		if len(l.Holds) > 0 {
			u.Holds[l.ID] = u.HoldsOn(l)
		}
	}
	return nil
}

// HoldsOn returns the holds that a listing has, and those that it lacks.
func (u *Unshared) HoldsOn(l *Listing) []Hold {
	listed := func(hold Hold) bool { return slices.Contains(l.Holds, hold) }
	return slices.Concat(l.Holds, slices.DeleteFunc(slices.Clone(u.Holds[l.ID]), listed))
}
