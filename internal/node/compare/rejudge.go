package compare

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/guard"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A cell's leader compares each misjudged backup of its site with its predecessor. See catalog/rejudge.go.

const (
	// It looks for them at most once in rejudgeGap, and at least once in rejudgeEvery.
	rejudgeGap, rejudgeEvery = time.Second, 30 * time.Second
	rejudgedPerPage          = 512
	rejudgedAtOnce           = 8
)

func (s *Service) leadRejudging() {
	tasks := &rsm.Tasks{Logger: s.Logger, LongestSleep: rejudgeEvery}
	s.Log.Watch(rsm.Catalog, tasks.Notice)
	s.Log.Lead(func(ctx context.Context, _ uint64) {
		tasks.Run(ctx, rsm.Task{Name: "judge backups again", WakesOn: catalog.Reorders, Gap: rsm.Every(rejudgeGap), Run: s.rejudgeAll})
	})
}

// rejudgeAll leaves what fails to its next run. Policies spare the predecessors meanwhile.
func (s *Service) rejudgeAll(ctx context.Context) (time.Duration, error) {
	var work errgroup.Group
	work.SetLimit(rejudgedAtOnce)
	for after := (vault.BackupID{}); ctx.Err() == nil; {
		state, release := s.Log.Snapshot()
		ids := catalog.Misjudged(state, s.Peers.Self().SiteID(), after, rejudgedPerPage)
		release()
		if len(ids) == 0 || s.Twin.TwinAway(ctx) {
			break
		}
		for _, id := range ids {
			work.Go(guard.Work(func() error { return s.rejudge(ctx, id) }))
		}
		after = ids[len(ids)-1]
	}
	if err := work.Wait(); err != nil {
		s.Logger.Debug("a backup could not be compared with the one before it", "error", err)
	}
	return rejudgeEvery, nil
}

func (s *Service) rejudge(ctx context.Context, id vault.BackupID) error {
	state, release := s.Log.Snapshot()
	b := catalog.ToCompare(state, id)
	release()
	if b == nil {
		return nil
	}
	now, err := s.openWhole(ctx, b)
	if err != nil {
		return err
	}
	compared, err := s.compare(ctx, Newcomer{
		Surveyed: now.tree, Source: b.Source, Line: b.Line(), Manifest: now.manifest, Incomplete: b.Incomplete, stored: b,
		Size: catalog.Amount{Bytes: b.LogicalBytes, Files: b.Files},
	})
	if err != nil {
		return err
	}
	emptied, err := s.hidesEmptiedFolder(ctx, now, compared.Last)
	if err != nil || emptied && b.Rejudged > 0 {
		return err
	}
	state, release = s.Log.Snapshot()
	intent := compared.ToMark(state, b)
	release()
	if emptied { // it gets any alarm, and stays misjudged
		intent.Marks.ComparedWith = b.ComparedWith
	}
	intent.Date = s.Twin.OwnDate()
	ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
	defer cancel()
	return pace.Retry(ctx, site.ElectionPatience, func() error { // its commit may be under way still
		refusal, err := s.Twin.Drive(ctx, id, intent)
		return cmp.Or(err, refusal.Err())
	})
}
