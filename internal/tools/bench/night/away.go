package night

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
)

const (
	// AwayNights is how many nights a site is away for: those just before the last.
	AwayNights = 3
	// catchUpPatience is far longer than the nights themselves take.
	catchUpPatience = 30 * time.Minute
	catchUpPoll     = 250 * time.Millisecond
)

// CatchUp describes a site's return. The last night runs meanwhile, and its bytes are included.
type CatchUp struct {
	Parked int `json:"parked_backups"`
	// Seconds run from the site's start until nothing is parked.
	Seconds   float64 `json:"seconds"`
	SentBytes int64   `json:"sent_bytes"`
	LinkBytes uint64  `json:"link_bytes"`
}

// playAway is play for a run in which the second site goes and returns.
func (r *run) playAway(ctx context.Context, night int, result *Result) (*Figures, error) {
	switch night {
	case r.Nights - AwayNights:
		r.SecondAway = true
		if err := r.Dev.Kill(ctx, r.SiteName(1)); err != nil {
			return nil, err
		}
	case r.Nights:
		r.SecondAway = false
		return r.playReturn(ctx, result)
	}
	return r.play(ctx, night)
}

func (r *run) playReturn(ctx context.Context, result *Result) (last *Figures, _ error) {
	before, err := r.Usage(ctx)
	if err == nil {
		err = r.Dev.Start(ctx, r.SiteName(1))
	}
	if err != nil {
		return nil, err
	}
	started, caught := time.Now(), new(CatchUp)
	both, running := errgroup.WithContext(ctx)
	both.Go(func() (err error) {
		last, err = r.play(running, r.Nights)
		return err
	})
	both.Go(func() error {
		err := r.awaitCommits(running)
		caught.Seconds = time.Since(started).Seconds()
		return err
	})
	if err := both.Wait(); err != nil {
		return nil, err
	}
	if err := r.Sites[0].WaitHealthy(ctx, catchUpPatience); err != nil {
		return nil, err
	}
	after, err := r.Usage(ctx)
	caught.SentBytes, caught.LinkBytes = last.SentBytes, after.LinkBytes-min(before.LinkBytes, after.LinkBytes)
	for _, away := range result.Nights[len(result.Nights)-AwayNights:] {
		caught.Parked, caught.SentBytes = caught.Parked+away.Backups, caught.SentBytes+away.SentBytes
	}
	result.CatchUp = caught
	return last, err
}

func (r *run) awaitCommits(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, catchUpPatience, errors.New("some backups are still parked"))
	defer cancel()
	for pace.Sleep(ctx, catchUpPoll) {
		// A cell that is too busy to report counts none, so the listing has the last word.
		if status, err := r.Sites[0].QuickStatus(ctx); err == nil && status.Sites[0].Parked == 0 && !r.listsParked(ctx) {
			return nil
		}
	}
	return context.Cause(ctx)
}

func (r *run) listsParked(ctx context.Context) bool {
	for row, err := range r.Sites[0].Backups(ctx, client.ListOptions{Parked: true}) {
		return row != nil || err != nil
	}
	return false
}
