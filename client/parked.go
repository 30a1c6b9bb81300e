package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Only one site knows of a parked backup, so whatever looks for one asks both.

// reachPatience is how long a site has to take a connection, before it counts as away.
const reachPatience = 2 * time.Second

// Admit lets a parked backup that awaits an officer be committed. It needs both sites.
func (c *Client) Admit(ctx context.Context, id BackupID) (failure error) {
	defer giveKind(&failure)
	_, err := c.change(ctx, api.AdmitParked, id, new(api.ChangeRequest))
	return err
}

func (c *Client) errParked(result *BackupResult) error {
	sites, at := c.cluster.Map().Sites, result.ID.Home()
	text := fmt.Sprintf("backup %s is parked at %s, and will be saved once %s is back", result.ID, sites[at].Name, sites[at.Other()].Name)
	if missed := result.Unreadable + result.Torn; missed > 0 {
		text += fmt.Sprintf("; it is incomplete: %d of its paths could not be read whole", missed)
	}
	return vault.Errorf(OneSite, "%s", text)
}

// inReach returns a client for each of some sites that takes a connection.
func (c *Client) inReach(ctx context.Context, sites ...vault.Site) []*Client {
	ctx, cancel := context.WithTimeout(ctx, reachPatience)
	defer cancel()
	reached := make([]*Client, len(sites))
	var all sync.WaitGroup
	for i, at := range sites {
		all.Go(func() {
			for _, cell := range c.cluster.Map().OpenCells() {
				route := c.cluster.Cell(at, cell).With(remote.BestEffort)
				if route.Do(ctx, func(vault.Site, wire.Caller) error { return nil }) == nil {
					there := *c
					there.only, reached[i] = &at, &there
					return
				}
			}
		})
	}
	all.Wait()
	return slices.DeleteFunc(reached, func(there *Client) bool { return there == nil })
}

// fromEachSite merges by date the listings of the sites that the client may talk to. It passes over one that is away.
func (c *Client) fromEachSite(ctx context.Context, list func(*Client) iter.Seq2[*Listing, error]) iter.Seq2[*Listing, error] {
	return func(yield func(*Listing, error) bool) {
		sites := c.inReach(ctx, c.cluster.Sites()...)
		if len(sites) < vault.Sites {
			list(append(sites, c)[0])(yield)
			return
		}
		next, stop := iter.Pull2(list(sites[1]))
		defer stop()
		other, otherErr, more := next()
		for l, err := range list(sites[0]) {
			for ; more && cmp.Or(err, otherErr) == nil && other.Created.Before(l.Created); other, otherErr, more = next() {
				if !yield(other, nil) {
					return
				}
			}
			if err = cmp.Or(err, otherErr); err != nil {
				yield(nil, err)
				return
			}
			if !yield(l, nil) {
				return
			}
		}
		for more && yield(other, otherErr) {
			other, otherErr, more = next()
		}
	}
}

// unheardSites says why a search has not covered the parked backups of both sites.
type unheardSites struct {
	away, failed error
	// failedAt has the sites that are not to be waited for again.
	failedAt [vault.Sites]bool
}

// parkedAtBothSites yields each site's parked backups that a request matches. It asks even a site that the
// client may not read from, and leaves its errors in unheard. Call it before listing the saved backups,
// or one that is committed in between is in neither list.
func (c *Client) parkedAtBothSites(ctx context.Context, request *api.ListRequest, unheard *unheardSites) iter.Seq[*Listing] {
	return func(yield func(*Listing) bool) {
		sites := c.inReach(ctx, 0, 1)
		if len(sites) < vault.Sites {
			unheard.away = errors.New("one of the sites does not answer")
		}
		for _, there := range sites {
			if unheard.failedAt[*there.only] {
				continue
			}
			asked := request.CloneVT()
			asked.Parked = true
			for l, err := range there.list(ctx, asked) {
				if err != nil {
					unheard.failed, unheard.failedAt[*there.only] = err, true
				} else if !yield(l) {
					return
				}
			}
		}
	}
}

// unlessGone takes the error of a search among one site's parked backups, and passes over it only if that site has stopped
// answering altogether. One that answers, and cannot look, may hold what is sought.
func (c *Client) unlessGone(ctx context.Context, err error) error {
	if !vault.Transient(err) || ctx.Err() != nil {
		return err
	}
	if len(c.inReach(ctx, *c.only)) == 0 {
		return nil
	}
	return vault.Errorf(Unavailable, "%s answers, and cannot say what it has parked: %v; to go on without that site, stop its nodes",
		c.cluster.Map().Sites[*c.only].Name, err.Error())
}

// parkedStream follows a search for a name that has found nothing. It asks even a site that the client may not read
// from, since "no such backup" would be untrue if that had parked the name. It returns nil if none has.
func (c *Client) parkedStream(ctx context.Context, request *api.ListRequest, options NewestOptions) (found *Listing, _ error) {
	var contents oneContent
	for _, there := range c.inReach(ctx, 0, 1) {
		for _, cell := range c.cluster.Map().CellsFor(request.Source) {
			asked := options.streamRequest(request)
			asked.Parked = true
			var reply *api.StreamReply
			err := there.anywhere(cell).With(remote.Brief).Do(ctx, func(_ vault.Site, node wire.Caller) (err error) {
				reply, err = api.FindStream.Call(ctx, node, asked)
				return err
			})
			if err := there.unlessGone(ctx, err); err != nil {
				return nil, err
			}
			// One that is not parked, and never was, is what the search has passed over for good reason.
			if b := reply.GetBackup(); err != nil || !b.GetParked() && b.GetUnparked() == 0 {
				continue
			}
			if !options.Parked {
				return nil, api.OnlyParked(reply.Backup.Id)
			}
			l, err := listingOf(reply.Backup)
			if err = cmp.Or(err, contents.check(reply)); err != nil {
				return nil, err
			}
			if found == nil || l.Created.After(found.Created) {
				found = l
			}
		}
	}
	return found, nil
}

// parkedNames is streamNames for the parked backups of both sites. It passes over one that is away, and says so.
func (c *Client) parkedNames(ctx context.Context, source string) (names []string, heardBoth bool, _ error) {
	heard := 0
	for _, there := range c.inReach(ctx, 0, 1) {
		some, _, err := there.streamNames(ctx, &api.ListRequest{Source: source, Parked: true})
		if err := there.unlessGone(ctx, err); err != nil {
			return nil, false, err
		}
		if names = append(names, some...); err == nil {
			heard++
		}
	}
	return names, heard == vault.Sites, nil
}

// NewerParked returns the newest parked backup of l's source that was made after l and not after at, which may be zero.
// It serves only for advice, so it also returns nil if it gets no answer.
func (c *Client) NewerParked(ctx context.Context, l *Listing, at time.Time) *Listing {
	return c.NewerParkedStream(ctx, l, at, "")
}

// NewerParkedStream is NewerParked for the backups of a stream with this name. An empty name stands for any backup.
func (c *Client) NewerParkedStream(ctx context.Context, l *Listing, at time.Time, name string) *Listing {
	parked, _ := c.listAll(ctx, &api.ListRequest{Source: l.Source, Parked: true, Since: milliOf(l.Created), Until: milliOf(at)})
	if name != "" {
		c.addDetails(ctx, parked)
	}
	for _, newer := range slices.Backward(parked) {
		if newer.ID != l.ID && (name == "" || newer.Details != nil && newer.Details.Top == name) {
			return newer
		}
	}
	return nil
}
