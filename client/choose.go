package client

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/client/choose"
	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

const (
	// LastNormal names a source's last normal backup, in place of an ID. See NewestOptions.Normal.
	LastNormal = "last-normal"
	// FullestJob stands for the job that leaves out least among those of the same paths. See NewestOptions.Job.
	FullestJob = choose.FullestJob
	// RunningWindow is how long a line still counts as running after its last backup. It covers a monthly job.
	RunningWindow = choose.RunningWindow
)

const (
	// surveyPatience is how long a choice waits to hear of the other jobs, where they cannot change it.
	surveyPatience = 10 * time.Second
	// maxTried bounds the backups that FirstWith opens.
	maxTried = 10
)

type (
	// Choice is a Backup, with the newest of the source's Others jobs, and notes on what was passed over.
	Choice = choose.Choice
	// JobsError is of kind Invalid. It says that a Source has several Jobs, and that the caller must say which is meant.
	JobsError = choose.JobsError
	// JobChoice is what would be chosen of one job.
	JobChoice = choose.JobChoice
	// DoubtError is of kind Invalid. It says that the last normal backup depends on whether a Doubtful one is sound.
	DoubtError = choose.DoubtError
	// Line is a source's backups of the same name, paths and filters, which the manual calls a job.
	Line = choose.Line
	// Lines groups one source's backups. The zero value is empty.
	Lines = choose.Lines
)

// LinesOf groups one source's backups, which come oldest first.
func LinesOf(backups []*Listing) *Lines { return choose.LinesOf(backups) }

// LastNormalOf returns the last normal backup of l's job among one source's backups, which come oldest first and include l.
// That comes before every alarm and every doubt from since on. It is nil if none is left.
func LastNormalOf(l *Listing, backups []*Listing, since time.Time) *Listing {
	return choose.LastNormalOf(l, backups, since)
}

// DescribeAll is Listing.Describe for the first ten of some backups.
func DescribeAll(backups []*Listing) string { return choose.DescribeAll(backups) }

// Choose is Newest, and also says which other jobs the source has.
func (c *Client) Choose(ctx context.Context, options NewestOptions) (_ *Choice, failure error) {
	defer giveKind(&failure)
	newest, err := c.newestOfAnyJob(ctx, options)
	if err != nil {
		return nil, err
	}
	request, isBucket := options.request(), api.IsBucket(newest.Source)
	outcome := &choose.Outcome{Choice: Choice{Backup: newest}}
	switch {
	case options.Job != "" || options.Normal || (request.OneJob || request.Overwrites) && !isBucket:
		outcome, err = c.chooseUpTo(ctx, newest, request)
	case isBucket || options.Stream != "" && (newest.Independent || newest.Parked):
	default:
		ctx, cancel := context.WithTimeout(ctx, surveyPatience)
		defer cancel()
		if outcome, err = c.chooseUpTo(ctx, newest, request); err != nil {
			return &Choice{Backup: newest, OthersUnknown: err}, nil //nolint:nilerr // the backup can be read all the same
		}
	}
	if err == nil && options.Overwrites != "" {
		err = c.checkRollback(ctx, outcome.Backup, outcome.Filter, options.Overwrites, options.OverwritesPaths)
	}
	if err != nil {
		return nil, err
	}
	return &outcome.Choice, nil
}

func (o NewestOptions) request() choose.Request {
	return choose.Request{
		At: o.At, Job: o.Job, Saved: o.Stream, Normal: o.Normal, AlarmsSince: o.AlarmsSince,
		OneJob: o.OneJob || o.ToErase, Overwrites: o.Overwrites != "",
	}
}

// chooseUpTo takes what newestOfAnyJob has found. Outside a plan, that has gone by the request's Saved.
func (c *Client) chooseUpTo(ctx context.Context, newest *Listing, request choose.Request) (*choose.Outcome, error) {
	list := &api.ListRequest{Source: newest.Source, Until: milliOf(request.At)}
	byStream := request.Saved != "" && !request.InPlan
	if request.Job == "" && !request.Normal && (request.Saved == "" || byStream) {
		list.Since = milliOf(newest.Created.Add(-RunningWindow))
	}
	backups, err := c.listAll(ctx, list)
	if err != nil {
		return nil, err
	}
	// Backups may have come or gone since newest was found.
	at := slices.IndexFunc(backups, func(l *Listing) bool { return l.ID == newest.ID })
	if at < 0 {
		at, backups = len(backups), append(backups, newest)
	}
	if byStream {
		request.Found = backups[at]
	} else {
		backups = backups[:at+1]
	}
	request.Caveat = c.unheardNote()
	return choose.Backup(backups, request, sealedReader{c, ctx})
}

// backupsOfJob yields the backups of one source that NewestOptions.Job takes in, oldest first.
func (c *Client) backupsOfJob(ctx context.Context, source, job string) iter.Seq2[*Listing, error] {
	return func(yield func(*Listing, error) bool) {
		var backups []*Listing
		newest, err := c.newestOfAnyJob(ctx, NewestOptions{Source: source, Job: job})
		if err == nil {
			backups, err = c.listAll(ctx, &api.ListRequest{Source: newest.Source})
		}
		if err == nil {
			backups, err = choose.All(backups, choose.Request{Job: job, Caveat: c.unheardNote()}, sealedReader{c, ctx})
		}
		if err != nil {
			yield(nil, err)
			return
		}
		for _, l := range backups {
			if !yield(l, nil) {
				return
			}
		}
	}
}

// sealedReader is the choose.Reader of one call.
type sealedReader struct {
	c   *Client
	ctx context.Context
}

func (r sealedReader) Details(l *Listing) (*Details, error) { return r.c.detailsOf(r.ctx, l) }

func (r sealedReader) Describe(backups []*Listing) { r.c.addDetails(r.ctx, backups) }

func (r sealedReader) TopIsImplied(l *Listing) (bool, error) {
	s, err := r.c.openBackup(r.ctx, l.ID, ReadOptions{})
	if err != nil {
		return false, err
	}
	defer s.Close()
	top, err := s.Lookup("")
	return err == nil && top.Implied, err
}

// FirstWith returns the first of some backups that has all of some paths, or nil. It serves only for advice,
// so it passes over those that it cannot read.
func (c *Client) FirstWith(ctx context.Context, backups []*Listing, paths ...string) *Listing {
	for _, l := range backups[:min(len(backups), maxTried)] {
		err := c.withSelection(ctx, l.ID, ReadOptions{Paths: paths}, func(*snapshot.Snapshot, snapshot.Selection) error { return nil })
		if err == nil {
			return l
		}
	}
	return nil
}
