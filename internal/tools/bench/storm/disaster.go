package storm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node/status"
	"github.com/lockvault/lockvault/internal/protocol/health"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
	"github.com/lockvault/lockvault/internal/tools/dev"
)

const (
	lostSite, survivingSite = 0, 1
	recoveryPatience        = 5 * time.Minute
	lossPoll                = time.Second
)

// Figures describe the median round of one storm. Times are from its start, in seconds.
type Figures struct {
	Night   int       `json:"night"`
	Began   time.Time `json:"began"`
	Bytes   int64     `json:"bytes"`
	Seconds float64   `json:"seconds"`
	Rounds  []float64 `json:"rounds"` // each one's seconds, in order

	// Critical is when the last critical restore ended, and CriticalAlone the same with no others running.
	Critical      float64 `json:"critical_seconds"`
	CriticalAlone float64 `json:"critical_alone_seconds"`
	// Overtook counts the other restores that ended before the last critical one.
	Overtook    int     `json:"others_before_critical"`
	MedianOther float64 `json:"median_other_seconds"`

	IndexLookups uint64 `json:"index_lookups"`
	// PackReads counts reads of four shards, and BytesRead what they took from the disks.
	PackReads    uint64  `json:"pack_reads"`
	BytesRead    uint64  `json:"bytes_read"`
	NodeCPU      float64 `json:"node_cpu_seconds"`
	GeneratorCPU float64 `json:"generator_cpu_seconds"`
}

// disaster kills a site and the other's leader, measures the restores of the last night, and mends it all.
func (r *run) disaster(ctx context.Context, around func(context.Context, bool) error) (_ *Figures, err error) {
	saved := r.saved[len(r.saved)-1]
	if err := stage.Each(ctx, saved, runtime.GOMAXPROCS(0), func(_ context.Context, i int, s stage.Saved) error {
		saved[i].Digest = s.Machine.Digest()
		return nil
	}); err != nil {
		return nil, err
	}
	defer func() {
		if ctx.Err() == nil && r.Dev != nil {
			err = cmp.Or(err, r.Dev.Start(ctx, dev.All), r.Dev.WaitHealthy(ctx, recoveryPatience))
		}
	}()
	if err := r.strike(ctx); err != nil {
		return nil, err
	}
	var storms, alone []*Figures
	var seconds []float64
	for range r.Rounds {
		all, err := r.round(ctx, saved, around)
		if err != nil {
			return nil, err
		}
		critical, err := r.round(ctx, saved[:r.Critical], nil)
		if err != nil {
			return nil, err
		}
		storms, alone, seconds, around = append(storms, all), append(alone, critical), append(seconds, all.Seconds), nil
	}
	figures := median(storms)
	figures.Rounds, figures.CriticalAlone = seconds, median(alone).Critical
	return figures, nil
}

func median(rounds []*Figures) *Figures {
	slices.SortFunc(rounds, func(a, b *Figures) int { return cmp.Compare(a.Seconds, b.Seconds) })
	return rounds[len(rounds)/2]
}

// strike returns once the surviving site has leaders again.
func (r *run) strike(ctx context.Context) error {
	if r.Dev == nil {
		return r.awaitLoss(ctx)
	}
	if err := r.Dev.Kill(ctx, r.SiteName(lostSite)); err != nil {
		return err
	}
	led, err := r.awaitLeaders(ctx)
	if err == nil {
		err = r.Dev.Kill(ctx, led.Leaders[0])
	}
	if err == nil {
		_, err = r.awaitLeaders(ctx)
		r.Note("After night %d, %s and %s are dead", r.Fleet.Night(), r.SiteName(lostSite), led.Leaders[0])
	}
	return err
}

// awaitLoss returns once the first site is out of the other's reach, and that one has leaders.
func (r *run) awaitLoss(ctx context.Context) error {
	r.Note("Now stop or cut off %s", r.SiteName(lostSite))
	for pace.Sleep(ctx, lossPoll) {
		cluster, err := r.Sites[survivingSite].QuickStatus(ctx)
		if err == nil && cluster.Sites[lostSite].NodesUp == 0 {
			_, err = r.awaitLeaders(ctx)
			return err
		}
	}
	return context.Cause(ctx)
}

func (r *run) awaitLeaders(ctx context.Context) (site *health.Site, err error) {
	err = pace.Retry(ctx, recoveryPatience, func() (err error) {
		if site, err = r.survivor(ctx); err == nil && !site.Serves() {
			err = vault.Errorf(vault.Unavailable, "%s has a cell that does not serve", site.Name)
		}
		return err
	})
	return site, err
}

func (r *run) survivor(ctx context.Context) (*health.Site, error) {
	cluster, err := r.Sites[survivingSite].Status(ctx)
	if err != nil {
		return nil, err
	}
	return &cluster.Sites[survivingSite], nil
}

// round restores the backups all at once, with cold caches. The first are the critical ones.
func (r *run) round(ctx context.Context, saved []stage.Saved, around func(context.Context, bool) error) (*Figures, error) {
	if around == nil {
		around = func(context.Context, bool) error { return nil }
	}
	runtime.GC()
	if r.Dev != nil {
		if err := cmp.Or(r.Dev.DropCaches(ctx), r.forgetFiles()); err != nil {
			return nil, err
		}
	}
	before, err := r.survivor(ctx)
	if err = cmp.Or(err, around(ctx, true)); err != nil {
		return nil, err
	}
	ended, sizes := make([]float64, len(saved)), make([]int64, len(saved))
	stage.AwaitMultiple(ctx, r.Every)
	cpuBefore, _ := status.ProcessUsage()
	began := time.Now()
	// The critical ones start last, so that they get no head start.
	err = stage.Each(ctx, saved, len(saved), func(ctx context.Context, i int, _ stage.Saved) (err error) {
		i = len(saved) - 1 - i
		sizes[i], err = r.Restore(ctx, &saved[i], client.ReadOptions{Critical: i < r.Critical})
		ended[i] = time.Since(began).Seconds()
		return err
	})
	cpuAfter, _ := status.ProcessUsage()
	if err = errors.Join(err, around(ctx, false)); err != nil {
		return nil, err
	}
	after, err := r.survivor(ctx)
	if err != nil {
		return nil, err
	}
	if after.NodesUp != before.NodesUp || after.IndexLookups != before.IndexLookups {
		return nil, fmt.Errorf("during the restores, %s went from %d nodes and %d index lookups to %d and %d",
			after.Name, before.NodesUp, before.IndexLookups, after.NodesUp, after.IndexLookups)
	}
	f := &Figures{
		Night: r.Fleet.Night(), Began: began, Seconds: slices.Max(ended), Critical: slices.Max(ended[:r.Critical]),
		IndexLookups: after.IndexLookups - before.IndexLookups,
		PackReads:    (after.ShardReads - before.ShardReads) / vault.PackDataShards, BytesRead: after.ShardBytesRead - before.ShardBytesRead,
		NodeCPU: float64(after.CPU - before.CPU), GeneratorCPU: (cpuAfter - cpuBefore).Seconds(),
	}
	for _, size := range sizes {
		f.Bytes += size
	}
	if others := slices.Sorted(slices.Values(ended[r.Critical:])); len(others) > 0 {
		f.Overtook, _ = slices.BinarySearch(others, f.Critical)
		f.MedianOther = others[len(others)/2]
	}
	return f, nil
}
