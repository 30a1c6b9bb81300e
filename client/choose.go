package client

import (
	"context"
	"iter"
	"time"

	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// FullestJob stands for the job that leaves out least among those of the same paths. See NewestOptions.Job.
const FullestJob = "fullest"

// surveyPatience is how long a choice waits to hear of the other jobs, where they cannot change it.
const surveyPatience = 10 * time.Second

// Choice is a backup, with what its source has besides. Each listing has its Details if the credential may read them.
type Choice struct {
	Backup *Listing
	// Others holds the newest backup of each of the source's other jobs, the newest first. A job counts for RunningWindow.
	Others []*Listing
	// Matching holds those of Others that the options take in too. Backup was chosen over them only for being newer.
	Matching []*Listing
	// OthersUnknown says why those could not be listed.
	OthersUnknown error
	// Fuller is a recent backup of the same paths that may have what Backup leaves out, or nil.
	Fuller *Listing
	// With Normal, Later is a newer backup of the job that also came before the first alarm, but after the one that the alarm was
	// compared with. Doubt is a doubtful backup that made no difference. Either may be nil.
	Later, Doubt *Listing
}

// Choose is Newest, and also says which other jobs the source has.
func (c *Client) Choose(ctx context.Context, options NewestOptions) (_ *Choice, failure error) {
	defer giveKind(&failure)
	newest, err := c.newestOfAnyJob(ctx, options)
	if err != nil {
		return nil, err
	}
	s := &survey{c: c, options: options, saved: options.Stream}
	if options.Job != "" || options.Normal || options.mustBeOneJob() && !api.IsBucket(newest.Source) {
		if err := s.read(ctx, newest); err != nil {
			return nil, err
		}
		return s.choose(ctx)
	}
	if api.IsBucket(newest.Source) || options.Stream != "" && (newest.Independent || newest.Parked) {
		return &Choice{Backup: newest}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, surveyPatience)
	defer cancel()
	if err := s.read(ctx, newest); err != nil {
		return &Choice{Backup: newest, OthersUnknown: err}, nil //nolint:nilerr // the backup can be read all the same
	}
	return s.choose(ctx)
}

// backupsOfJob yields the backups of one source that NewestOptions.Job takes in, oldest first.
func (c *Client) backupsOfJob(ctx context.Context, source, job string) iter.Seq2[*Listing, error] {
	return func(yield func(*Listing, error) bool) {
		s := &survey{c: c, options: NewestOptions{Source: source, Job: job}}
		newest, err := c.newestOfAnyJob(ctx, s.options)
		if err == nil {
			err = s.read(ctx, newest)
		}
		if err != nil {
			yield(nil, err)
			return
		}
		for _, l := range s.backups {
			switch has, err := s.hasBackup(ctx, l); {
			case err != nil:
				yield(nil, err)
				return
			case has && !yield(l, nil):
				return
			}
		}
	}
}

// hasBackup reports whether a backup is of the job that options.Job stands for.
func (s *survey) hasBackup(ctx context.Context, l *Listing) (bool, error) {
	line := s.lines.Of(l)
	switch {
	case s.name != "":
		return l.Job == s.name || l.Job == "" && line.Job == s.name, nil
	case s.saved != "":
		return s.takesIn(ctx, line)
	}
	return line == s.line, nil
}

// FirstWith returns the first of some backups that has all of some paths, or nil. It serves only for advice,
// so it passes over those that it cannot read.
func (c *Client) FirstWith(ctx context.Context, backups []*Listing, paths ...string) *Listing {
	for _, l := range backups[:min(len(backups), maxNamed)] {
		err := c.withSelection(ctx, l.ID, ReadOptions{Paths: paths}, func(*snapshot.Snapshot, snapshot.Selection) error { return nil })
		if err == nil {
			return l
		}
	}
	return nil
}
