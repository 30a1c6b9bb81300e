package client

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// Listing describes a backup. Its dates are by the servers' clocks, and zero for none.
type Listing struct {
	ID     BackupID
	Source string
	// Job is the name of the job that made it, or empty. For a backup from before 0.8.0 it may be known only along with Details.
	Job string
	// Unconfirmed means that the site which answered has yet to hear that the other has committed or removed it too.
	Unconfirmed bool
	// Parked means that only the site where it began has it, so it is not saved. AwaitsOfficer means that it stays so
	// until it is admitted or erased, since the other site had revoked its credential.
	Parked, AwaitsOfficer bool
	// Unparked is when it was committed, if it had been parked.
	Unparked time.Time
	// Clashes means that it was parked to be saved once, and that another backup has other bytes under its name.
	Clashes bool
	// Alone means that the site which answered was out of touch with the other.
	Alone bool
	// Copying means that it is saved, and that the site which answered has yet to copy its key or its data, or to copy them again.
	Copying             bool
	LogicalBytes, Files uint64
	// Incomplete means that some files could not be read; Damaged, that stored data was lost.
	Incomplete, Damaged             bool
	Created, LockedUntil, KeepUntil time.Time
	Holds                           []Hold
	// Suspect marks an image that was saved by a dirty bitmap which was later found to have missed a write, so that
	// some ranges may hold older bytes. It is set only along with Details, and for ReadOptions.Opened.
	Suspect bool
	// MayBeSuspect says that it was saved by a dirty bitmap, and that the cluster gave no answer about its flags.
	MayBeSuspect bool
	// ShrunkFrom, if not 0, is the size of its series' last backup that had not shrunk. This one is under half of it.
	ShrunkFrom uint64
	// Churn is nil if it was compared with nothing. Unusual means that it replaced far more than its job usually does, as after ransomware.
	Churn   *Churn
	Unusual bool
	// Doubtful means that it may be bad, although it raised no alarm. One example is a disk that was wiped or trimmed.
	Doubtful bool
	// Alarmed is the date of its series' last unusual backup so far, for 30 days. That one may have been erased.
	Alarmed time.Time
	// Series is equal for a source's backups of the same paths. It is 0 for those of releases up to 0.5.0.
	Series uint32
	// omits has a tag for each thing that it is known to leave out of those paths.
	omits policy.Omissions
	// readFilters are the filters of one that has no line, once the nodes have read them from its manifest.
	readFilters policy.Omissions
	// Independent means that no backup of another name takes its place: it was saved once, or is an S3 object.
	Independent bool
	// JobUnknown means that some job may have made it, although Job is empty. Records say so only after "upgrade finish".
	JobUnknown bool
	// DeleteMarker means that it only records the deletion of an S3 object.
	DeleteMarker bool
	// line and place are nil where its record lacks them. See Lines.
	line  *api.Line
	place *api.LinePlace
	// streamJob tells apart two jobs' streams of one name, where their records are too old to. See nameOlderJobs.
	streamJob string
	// replacedSince is as in api.Churn.ReplacedSince.
	replacedSince time.Time
	// Took is how long the source was read, if its program said. DatedEarly is set if the sites' clocks were over a day apart,
	// so that the earlier gave Created, while the source's agreed with the later. Both rest on the source's clock.
	Took, DatedEarly time.Duration
	// SourceSince is when the source first backed up. It is zero if no earlier backup was left when this one was made.
	SourceSince time.Time
	// Imported is when it came into this cluster, if it is from an archive or from another tool's history.
	Imported time.Time
	// archives are those of its holds that are archives'.
	archives []*api.Hold
	// Details is nil unless they were asked for, and the credential may read the backup.
	Details *Details

	// seriesBefore is the date of its series' last backup before it, if the source saved something else in between.
	seriesBefore time.Time
	// leftOut is that of its page, if it is the first of an abridged one.
	leftOut []*api.LeftOut
}

// Hold is a legal hold. While one stands, a backup can neither be erased nor expire.
type Hold struct {
	Name, Reason, PlacedBy string
	Placed                 time.Time
	// Sources is set for a hold on a whole source: its name, or the start of several followed by *.
	Sources string
}

func dateOf(unixMilli int64) time.Time {
	if unixMilli == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMilli).UTC()
}

func milliOf(date time.Time) int64 {
	if date.IsZero() {
		return 0
	}
	return date.UnixMilli()
}

func listingOf(b *api.Backup) (*Listing, error) {
	id, err := vault.ID16[BackupID](b.GetId())
	if err != nil {
		return nil, vault.Errorf(Failed, "a node described a backup wrongly: %v", err.Error())
	}
	l := &Listing{
		ID: id, Source: b.Source, Unconfirmed: b.Unconfirmed, LogicalBytes: b.LogicalBytes, Files: b.Files,
		Incomplete: b.Incomplete, Damaged: b.Damaged, Copying: b.Copying, ShrunkFrom: b.ShrunkFrom,
		Created: dateOf(b.Created), LockedUntil: dateOf(b.LockedUntil), KeepUntil: dateOf(b.KeepUntil),
		Took: time.Duration(b.Timing.GetTook()) * time.Millisecond, DatedEarly: time.Duration(b.Timing.GetDatedEarly()) * time.Millisecond,
		SourceSince: dateOf(b.Timing.GetSourceSince()), Series: b.Series, omits: b.Omits, seriesBefore: dateOf(b.Timing.GetSeriesBefore()),
		Churn: churnOf(b.Churn), Unusual: b.Churn.GetUnusual(), Alarmed: dateOf(b.Churn.GetAlarmed()), replacedSince: dateOf(b.Churn.ReplacedSince()),
		Independent: b.Independent || api.IsBucket(b.Source),
		Parked:      b.Parked, AwaitsOfficer: b.AwaitsOfficer, Unparked: dateOf(b.Unparked), Clashes: b.Clashes,
		Job: b.Job, Doubtful: b.Doubtful, DeleteMarker: b.DeleteMarker, line: b.Line, place: b.Place, readFilters: b.ReadFilters,
	}
	l.JobUnknown = l.Job == "" && !l.Independent && len(b.Line.GetSeriesRest()) == 0
	// A node of 0.7.0 lists no line. Its omissions also have the unread folders, so at worst they show a job too many.
	if l.line == nil && len(l.omits) > 0 && !l.Independent {
		l.line = &api.Line{Series: l.Series, Filters: l.omits}
	}
	for _, h := range b.Holds {
		if l.Holds = append(l.Holds, holdOf(h)); h.Archive != "" {
			l.archives = append(l.archives, h)
		}
	}
	l.Imported = dateOf(b.Imported)
	return l, nil
}

// List yields a source's backups, or with no source all that the credential may see,
// oldest first. It holds one page for each cell in memory. An error comes last.
func (c *Client) List(ctx context.Context, source string) (results iter.Seq2[*Listing, error]) {
	defer giveKinds(&results)
	return c.withOwnMarks(ctx, c.list(ctx, &api.ListRequest{Source: source}))
}

// cellPage is what is left of one cell's current page.
type cellPage struct {
	cell vault.CellID
	*api.ListReply
	details []*Details // of each backup, if they were asked for
}

// pager gets one cell's page.
type pager func(context.Context, vault.CellID, *api.ListRequest) (*cellPage, error)

func (c *Client) list(ctx context.Context, request *api.ListRequest) iter.Seq2[*Listing, error] {
	return c.merge(ctx, request, c.page)
}

func (c *Client) merge(ctx context.Context, request *api.ListRequest, ask pager) iter.Seq2[*Listing, error] {
	return func(yield func(*Listing, error) bool) {
		pages, err := c.firstPages(ctx, request, ask)
		flagged := suspects{}
		for err == nil {
			if pages = slices.DeleteFunc(pages, func(p *cellPage) bool { return len(p.Backups) == 0 }); len(pages) == 0 {
				return
			}
			oldest := slices.MinFunc(pages, func(a, b *cellPage) int {
				if order := cmp.Compare(a.Backups[0].Source, b.Backups[0].Source); order != 0 && request.Abridged != nil {
					return order
				}
				// A cell's positions stay ahead of its dates after its clocks have been fast. A source's newest goes by them all the same.
				if first, second := a.Backups[0].Created, b.Backups[0].Created; first != second && request.Source == "" && !request.Erased {
					return cmp.Compare(first, second)
				}
				return bytes.Compare(a.Positions[0], b.Positions[0])
			})
			var listing *Listing
			if listing, err = listingOf(oldest.Backups[0]); err != nil {
				break
			}
			listing.leftOut, oldest.LeftOut = oldest.LeftOut, nil
			if listing.Alone = oldest.Alone; len(oldest.details) > 0 {
				listing.setDetails(oldest.details[0])
				oldest.details = oldest.details[1:]
			}
			if listing.Details != nil {
				flagged.mark(ctx, c, listing, listing.Details.image)
			}
			if !yield(listing, nil) {
				return
			}
			position := oldest.Positions[0]
			oldest.Backups, oldest.Positions = oldest.Backups[1:], oldest.Positions[1:]
			if len(oldest.Backups) == 0 && oldest.More {
				next := request.CloneVT()
				next.After = position
				pages[slices.Index(pages, oldest)], err = ask(ctx, oldest.cell, next)
			}
		}
		yield(nil, err)
	}
}

// firstPages asks every cell, and asks again if their answers show that the cluster has more cells.
func (c *Client) firstPages(ctx context.Context, request *api.ListRequest, ask pager) ([]*cellPage, error) {
	known := c.cluster.Map()
	pages, err := askCells(ctx, known, request, ask)
	if err != nil || !slices.ContainsFunc(pages, func(p *cellPage) bool { return p.MapVersion > known.Version }) {
		return pages, err
	}
	current, err := c.cluster.Current(ctx)
	if err != nil || len(current.OpenCells()) == len(known.OpenCells()) {
		return pages, err
	}
	return askCells(ctx, current, request, ask)
}

func askCells(ctx context.Context, m *site.Map, request *api.ListRequest, ask pager) ([]*cellPage, error) {
	cells := m.OpenCells()
	pages := make([]*cellPage, len(cells))
	group, ctx := errgroup.WithContext(ctx)
	for i, cell := range cells {
		group.Go(func() (err error) {
			pages[i], err = ask(ctx, cell, request)
			return err
		})
	}
	return pages, group.Wait()
}

func (c *Client) page(ctx context.Context, cell vault.CellID, request *api.ListRequest) (*cellPage, error) {
	reply, err := api.List.Call(ctx, c.anywhere(cell).With(remote.Query), request)
	if err == nil && len(reply.Positions) != len(reply.Backups) {
		return nil, vault.Errorf(Failed, "cell %d sent a malformed listing", cell)
	}
	return &cellPage{cell: cell, ListReply: reply}, err
}

func (c *Client) listAll(ctx context.Context, request *api.ListRequest) (all []*Listing, _ error) {
	for l, err := range c.list(ctx, request) {
		if err != nil {
			return nil, err
		}
		all = append(all, l)
	}
	return all, nil
}

// Describe returns one backup's listing.
func (c *Client) Describe(ctx context.Context, id BackupID) (_ *Listing, failure error) {
	defer giveKind(&failure)
	for listing, err := range c.withOwnMarks(ctx, c.list(ctx, &api.ListRequest{IdPrefix: id.String()})) {
		return listing, err
	}
	return nil, vault.Errorf(NotFound, "no such backup: %s", id)
}
