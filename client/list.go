package client

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	// Latest names a source's newest backup, in place of an ID.
	Latest = "latest"
	// minIDPrefix keeps a slip of the keyboard from naming a backup.
	minIDPrefix = 4
)

// Listing describes a backup. Its dates are by the servers' clocks, and zero for none.
type Listing struct {
	ID     BackupID
	Source string
	// Unconfirmed means that its home site has not yet heard whether the other site committed or removed it.
	Unconfirmed         bool
	LogicalBytes, Files uint64
	// Incomplete means that some files could not be read; Damaged, that stored data was lost.
	Incomplete, Damaged             bool
	Created, LockedUntil, KeepUntil time.Time
	Holds                           []Hold
}

// Hold is a legal hold. While one stands, a backup can neither be erased nor expire.
type Hold struct {
	Name, Reason, PlacedBy string
	Placed                 time.Time
}

func dateOf(unixMilli int64) time.Time {
	if unixMilli == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMilli).UTC()
}

func listingOf(b *api.Backup) (*Listing, error) {
	id, err := vault.ID16[BackupID](b.GetId())
	if err != nil {
		return nil, vault.Errorf(Failed, "a node described a backup wrongly: %v", err.Error())
	}
	l := &Listing{
		ID: id, Source: b.Source, Unconfirmed: b.Unconfirmed, LogicalBytes: b.LogicalBytes, Files: b.Files,
		Incomplete: b.Incomplete, Damaged: b.Damaged,
		Created: dateOf(b.Created), LockedUntil: dateOf(b.LockedUntil), KeepUntil: dateOf(b.KeepUntil),
	}
	for _, h := range b.Holds {
		l.Holds = append(l.Holds, Hold{Name: h.Name, Reason: h.Reason, PlacedBy: h.PlacedBy, Placed: dateOf(h.Placed)})
	}
	return l, nil
}

// List yields a source's backups, or with no source all that the credential may see,
// oldest first. It holds one page for each cell in memory. An error comes last.
func (c *Client) List(ctx context.Context, source string) iter.Seq2[*Listing, error] {
	return c.list(ctx, &api.ListRequest{Source: source})
}

// cellPage is what is left of one cell's current page.
type cellPage struct {
	cell vault.CellID
	*api.ListReply
}

func (c *Client) list(ctx context.Context, request *api.ListRequest) iter.Seq2[*Listing, error] {
	return func(yield func(*Listing, error) bool) {
		pages, err := c.firstPages(ctx, request)
		for err == nil {
			if pages = slices.DeleteFunc(pages, func(p *cellPage) bool { return len(p.Backups) == 0 }); len(pages) == 0 {
				return
			}
			oldest := slices.MinFunc(pages, func(a, b *cellPage) int { return bytes.Compare(a.Positions[0], b.Positions[0]) })
			var listing *Listing
			if listing, err = listingOf(oldest.Backups[0]); err != nil {
				break
			}
			if !yield(listing, nil) {
				return
			}
			position := oldest.Positions[0]
			oldest.Backups, oldest.Positions = oldest.Backups[1:], oldest.Positions[1:]
			if len(oldest.Backups) == 0 && oldest.More {
				next := request.CloneVT()
				next.After = position
				oldest.ListReply, err = c.page(ctx, oldest.cell, next)
			}
		}
		yield(nil, err)
	}
}

// firstPages asks every cell, and asks again if their answers show that the cluster has more cells.
func (c *Client) firstPages(ctx context.Context, request *api.ListRequest) ([]*cellPage, error) {
	known := c.cluster.Map()
	pages, err := c.askCells(ctx, known, request)
	if err != nil || !slices.ContainsFunc(pages, func(p *cellPage) bool { return p.MapVersion > known.Version }) {
		return pages, err
	}
	current, err := c.cluster.Refresh(ctx)
	if err != nil || len(current.OpenCells()) == len(known.OpenCells()) {
		return pages, err
	}
	return c.askCells(ctx, current, request)
}

func (c *Client) askCells(ctx context.Context, m *site.Map, request *api.ListRequest) ([]*cellPage, error) {
	cells := m.OpenCells()
	pages := make([]*cellPage, len(cells))
	group, ctx := errgroup.WithContext(ctx)
	for i, cell := range cells {
		group.Go(func() (err error) {
			pages[i] = &cellPage{cell: cell}
			pages[i].ListReply, err = c.page(ctx, cell, request)
			return err
		})
	}
	return pages, group.Wait()
}

func (c *Client) page(ctx context.Context, cell vault.CellID, request *api.ListRequest) (*api.ListReply, error) {
	reply, err := api.List.Call(ctx, c.anywhere(cell).Harmless(), request)
	if err == nil && len(reply.Positions) != len(reply.Backups) {
		return nil, vault.Errorf(Failed, "cell %d sent a malformed listing", cell)
	}
	return reply, err
}

// Describe returns one backup's listing.
func (c *Client) Describe(ctx context.Context, id BackupID) (*Listing, error) {
	for listing, err := range c.list(ctx, &api.ListRequest{IdPrefix: id.String()}) {
		return listing, err
	}
	return nil, vault.Errorf(NotFound, "no such backup: %s", id)
}

// Resolve turns a whole ID, the start of one, or Latest into an ID. A source narrows
// the search, and Latest needs one unless the credential sees only one. A whole ID
// is returned as it is, without asking whether the backup exists.
func (c *Client) Resolve(ctx context.Context, name, source string) (BackupID, error) {
	if name == Latest {
		return c.latest(ctx, source)
	}
	id, notWhole := ParseBackupID(name)
	prefix := strings.ToLower(name)
	if notWhole == nil || len(prefix) < minIDPrefix || len(prefix) > 2*len(id) || strings.Trim(prefix, "0123456789abcdef") != "" {
		return id, notWhole
	}
	// An erased backup resolves too: only its home can say that its erasure is complete (R15).
	// It counts against a live one, or the prefix that named it would come to name another.
	found := false
	for _, erased := range []bool{false, true} {
		for listing, err := range c.list(ctx, &api.ListRequest{Source: source, IdPrefix: prefix, Erased: erased, Limit: 2}) {
			if err != nil {
				return BackupID{}, err
			}
			if found && listing.ID != id {
				return BackupID{}, vault.Errorf(Invalid, "several backups start with %s: give more of the ID", prefix)
			}
			id, found = listing.ID, true
		}
	}
	if found {
		return id, nil
	}
	return BackupID{}, vault.Errorf(NotFound, "no such backup: no ID starts with %s", prefix)
}

// OwnSource returns the one source that the credential acts for, or "" if that is none or all.
func (c *Client) OwnSource() string {
	if self, err := c.config.Identity(); err == nil && self.Source != vault.AnySource {
		return self.Source
	}
	return ""
}

func (c *Client) latest(ctx context.Context, source string) (id BackupID, err error) {
	if source == "" {
		if source = c.OwnSource(); source == "" {
			return id, vault.Errorf(Invalid, "%q needs --source", Latest)
		}
	}
	err = vault.Errorf(NotFound, "no such backup: source %q has none", source)
	for listing, failure := range c.list(ctx, &api.ListRequest{Source: source, Newest: true}) {
		if failure != nil {
			return BackupID{}, failure
		}
		id, err = listing.ID, nil
	}
	return id, err
}
