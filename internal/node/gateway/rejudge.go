package gateway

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

func (g *Gateway) leadRejudging() {
	tasks := &rsm.Tasks{Logger: g.Logger, LongestSleep: rejudgeEvery}
	g.Log.Watch(rsm.Catalog, tasks.Notice)
	g.Log.Lead(func(ctx context.Context, _ uint64) {
		tasks.Run(ctx, rsm.Task{Name: "judge backups again", WakesOn: catalog.Reorders, Gap: rsm.Every(rejudgeGap), Run: g.rejudgeAll})
	})
}

// rejudgeAll leaves what fails to its next run. Policies spare the predecessors meanwhile.
func (g *Gateway) rejudgeAll(ctx context.Context) (time.Duration, error) {
	var work errgroup.Group
	work.SetLimit(rejudgedAtOnce)
	for after := (vault.BackupID{}); ctx.Err() == nil; {
		state, release := g.Log.Snapshot()
		ids := catalog.Misjudged(state, g.Peers.Self().SiteID(), after, rejudgedPerPage)
		release()
		if len(ids) == 0 || g.Twin.TwinAway(ctx) {
			break
		}
		for _, id := range ids {
			work.Go(guard.Work(func() error { return g.rejudge(ctx, id) }))
		}
		after = ids[len(ids)-1]
	}
	if err := work.Wait(); err != nil {
		g.Logger.Debug("a backup could not be compared with the one before it", "error", err)
	}
	return rejudgeEvery, nil
}

func (g *Gateway) rejudge(ctx context.Context, id vault.BackupID) error {
	state, release := g.Log.Snapshot()
	b, last := catalog.ToCompare(state, id)
	release()
	if last == nil {
		return nil
	}
	now, err := g.openWhole(ctx, b)
	if err != nil {
		return err
	}
	compared, _, err := g.compareWith(ctx, newcomer{
		Surveyed: now.tree, source: b.Source, series: b.Series, manifest: now.manifest, filters: b.Filters,
		incomplete: b.Incomplete, wasUnusual: b.Churn.GetUnusual(),
	}, last)
	if err != nil {
		return err
	}
	state, release = g.Log.Snapshot()
	intent := compared.ToMark(state, b)
	release()
	intent.Date = g.Twin.OwnDate()
	ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
	defer cancel()
	return pace.Retry(ctx, site.ElectionPatience, func() error { // its commit may be under way still
		refusal, err := g.Twin.Drive(ctx, id, intent)
		return cmp.Or(err, refusal.Err())
	})
}
