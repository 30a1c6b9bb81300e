// Package night plays a hospital's nightly backups against a real cluster, and
// checks every answer. Its workload is that of package fleet.
package night

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/tools/bench/fleet"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
)

// Nights is how many nights are played by default. The last is the one that counts.
const Nights = 5

// generatorGCPercent mostly keeps collections out of a window. One holds up some of
// the machines for seconds, which real machines, each with its own heap, never see.
const generatorGCPercent = 200

// Options describe a run.
type Options struct {
	Seed   uint64
	Scale  float64
	AtOnce int
	// Rate, if set, is how many backups are due each second, whatever became of the earlier ones. Each is timed from when it was due.
	Rate float64
	// Nights is how many are played. More of them age the store.
	Nights int
	// Every, if set, starts each window on a multiple of it, so that several generators' coincide.
	Every time.Duration
	// NoCleanup leaves erasure and cleanup out of the last night, to measure their cost.
	NoCleanup bool
	// Keep, if set, holds the live set constant: nothing is locked, and only so many nights are kept.
	Keep int
	// NoResume makes every machine start the last night without a TLS session.
	NoResume bool
	// SiteAway kills the second site for AwayNights, in which every backup must be parked. It needs a development cluster.
	SiteAway bool
	// AtPeak, if set, is called when half of the last night's backups have started.
	AtPeak func(context.Context) error
	// Around, if set, is called just before and just after each window.
	Around func(ctx context.Context, night int, starting bool) error
	// Record, if set, gets each backup's Timing, after its night.
	Record io.Writer
	// Report gets each night's figures as they come.
	Report func(*Figures)
}

// Figures describe one night. Durations are in seconds.
type Figures struct {
	Night   int `json:"night"`
	Backups int `json:"backups"`
	// Opened is when the first backup began.
	Opened time.Time `json:"opened"`
	// Window runs from the first begin to the last acknowledgement.
	Window float64 `json:"window_seconds"`
	// These are the times into the window at which so many backups had ended.
	HalfEnded       float64 `json:"half_ended_seconds"`
	NineTenthsEnded float64 `json:"nine_tenths_ended_seconds"`

	P50     float64 `json:"p50_seconds"`
	P99     float64 `json:"p99_seconds"`
	Slowest float64 `json:"slowest_seconds"`
	Retries int64   `json:"retries"`
	// FalseAlarms counts the backups that were marked as unusual.
	FalseAlarms int64 `json:"false_alarms"`

	LogicalBytes int64  `json:"logical_bytes"`
	SentBytes    int64  `json:"sent_bytes"`
	LinkBytes    uint64 `json:"link_bytes"`
	// DedupRatio is the logical bytes of all nights so far over the plain bytes of the chunks sent.
	DedupRatio      float64 `json:"dedup_ratio"`
	Chunks          uint64  `json:"chunks"`
	DuplicateChunks uint64  `json:"duplicate_chunks"`

	NodeCPU         float64 `json:"node_cpu_seconds"`
	NodeMemory      uint64  `json:"node_memory_bytes"`
	GeneratorCPU    float64 `json:"generator_cpu_seconds"`
	GeneratorMemory uint64  `json:"generator_memory_bytes"`

	// Erased and Reclaimed count only what happened inside the window.
	Erased    int    `json:"erased_backups"`
	Reclaimed uint64 `json:"reclaimed_chunks"`
	// Held is how long the last backup was kept waiting for that cleanup.
	Held float64 `json:"held_seconds"`
}

// Result is a run that passed its checks.
type Result struct {
	Nights []*Figures `json:"nights"`
	// CatchUp is set if a site was away.
	CatchUp *CatchUp `json:"catch_up,omitempty"`
	// Restored counts the restores that were compared, at both sites together.
	Restored int `json:"restored_backups"`
	// Chunks and DuplicateChunks are the first site's, after a last cleanup.
	Chunks          uint64 `json:"chunks"`
	DuplicateChunks uint64 `json:"duplicate_chunks"`
	// Imbalance is the chunk bytes of its fullest cell over the mean.
	Imbalance float64 `json:"fullest_cell_over_mean"`
}

type run struct {
	*stage.Stage
	Options
	saved                  [][]stage.Saved
	timings                []Timing // of the last night played
	logicalBytes, newBytes int64
}

// Run plays every night, then checks both sites' listings and restores.
func Run(ctx context.Context, cluster *stage.Cluster, options Options) (*Result, error) {
	s, err := stage.New(ctx, cluster, fleet.New(options.Seed, options.Scale, fleet.Laptops, fleet.Servers, fleet.Databases))
	if err != nil {
		return nil, err
	}
	defer s.Close()
	defer debug.SetGCPercent(debug.SetGCPercent(generatorGCPercent))
	r, result := &run{Stage: s, Options: options, saved: make([][]stage.Saved, options.Nights)}, &Result{}
	for night := 1; night <= r.Nights; night++ {
		if night > 1 {
			s.Fleet.Advance()
		}
		var figures *Figures
		if r.SiteAway {
			figures, err = r.playAway(ctx, night, result)
		} else {
			figures, err = r.play(ctx, night)
		}
		if err != nil {
			return nil, fmt.Errorf("night %d: %w", night, err)
		}
		options.Report(figures)
		if r.Record != nil {
			if err := record(r.Record, r.timings); err != nil {
				return nil, fmt.Errorf("record night %d: %w", night, err)
			}
		}
		result.Nights = append(result.Nights, figures)
		if r.Keep > 0 && night > r.Keep {
			if err := r.dropNight(ctx, night-r.Keep); err != nil {
				return nil, fmt.Errorf("after night %d: %w", night, err)
			}
		}
	}
	return result, r.verify(ctx, result)
}

func (r *run) play(ctx context.Context, night int) (*Figures, error) {
	turns := r.Fleet.Schedule()
	for i := range turns {
		turns[i].Lock = turns[i].Lock && r.Keep == 0
	}
	saved := make([]stage.Saved, len(turns))
	r.saved[night-1] = saved
	if err := stage.Each(ctx, turns, runtime.GOMAXPROCS(0), func(_ context.Context, i int, turn fleet.Turn) error {
		saved[i] = stage.Saved{Machine: turn.Machine, Digest: turn.Machine.Digest(), Locked: turn.Lock}
		if r.NoResume && night == r.Nights {
			r.ForgetSessions(turn.Machine)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	runtime.GC() // of the generator's own garbage, which no real machine would have
	stage.AwaitMultiple(ctx, r.Every)
	before, err := r.Usage(ctx)
	if err == nil && r.Around != nil {
		err = r.Around(ctx, night, true)
	}
	if err != nil {
		return nil, err
	}
	figures := &Figures{Night: night, Backups: len(turns)}
	windowCtx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	background, windowCtx := errgroup.WithContext(windowCtx)
	if err := r.window(windowCtx, background, turns, before, figures); err != nil {
		// Cleanup would wait for the uploads that were cut short.
		fail(err)
		_ = background.Wait()
		return nil, context.Cause(windowCtx)
	}
	after, usageErr := r.Usage(ctx)
	if r.Around != nil && usageErr == nil {
		usageErr = r.Around(ctx, night, false)
	}
	if err = cmp.Or(background.Wait(), usageErr); err != nil {
		return nil, err
	}
	figures.LinkBytes = after.LinkBytes - min(before.LinkBytes, after.LinkBytes)
	figures.Chunks, figures.DuplicateChunks = after.Sites[0].Chunks, after.Sites[0].DuplicateChunks
	figures.NodeCPU, figures.NodeMemory = (after.NodeCPU - before.NodeCPU).Seconds(), after.NodeMemory
	figures.GeneratorCPU, figures.GeneratorMemory = (after.OwnCPU - before.OwnCPU).Seconds(), after.OwnMemory
	return figures, nil
}

// window runs the night's backups, and starts in background what happens beside them.
func (r *run) window(ctx context.Context, background *errgroup.Group, turns []fleet.Turn, before stage.Usage, figures *Figures) error {
	last := figures.Night == r.Nights
	ending, cleaned := make(chan struct{}), make(chan struct{})
	if last && !r.NoCleanup && r.Keep == 0 {
		r.cleanUp(ctx, background, before, figures, ending, cleaned)
	} else {
		close(cleaned)
	}
	var logical, fresh, sent, retries atomic.Int64
	saved := r.saved[figures.Night-1]
	r.timings = make([]Timing, len(turns))
	figures.Opened = time.Now()
	err := stage.Each(ctx, turns, r.AtOnce, func(ctx context.Context, i int, turn fleet.Turn) error {
		if last && i == len(turns)/2 && r.AtPeak != nil {
			background.Go(func() error { return r.AtPeak(context.WithoutCancel(ctx)) })
		}
		if i == max(len(turns)-1-r.AtOnce, 0) {
			close(ending)
		}
		if i == len(turns)-1 { // the window stays open until it has held the cleanup
			asked := time.Now()
			select {
			case <-cleaned:
			case <-ctx.Done():
			}
			figures.Held = time.Since(asked).Seconds()
		}
		began := time.Now()
		if r.Rate > 0 && figures.Night > 1 {
			began = figures.Opened.Add(time.Duration(float64(i) / r.Rate * float64(time.Second)))
			pace.Sleep(ctx, time.Until(began))
		}
		result, err := r.BackUp(ctx, turn)
		if err != nil {
			return err
		}
		saved[i].ID = result.ID
		r.timings[i] = Timing{
			Night: figures.Night, Began: unixSeconds(began), Ended: unixSeconds(began) + time.Since(began).Seconds(),
			Site: result.ID.Home(), Cell: result.ID.Cell(), SentBytes: result.SentBytes, Retries: result.Retries,
		}
		if result.Unusual {
			atomic.AddInt64(&figures.FalseAlarms, 1)
		}
		logical.Add(int64(result.LogicalBytes))
		fresh.Add(int64(result.NewBytes))
		sent.Add(int64(result.SentBytes))
		retries.Add(int64(result.Retries))
		return nil
	})
	figures.Window = time.Since(figures.Opened).Seconds()

	figures.summarize(r.timings)
	r.logicalBytes, r.newBytes = r.logicalBytes+logical.Load(), r.newBytes+fresh.Load()
	figures.LogicalBytes, figures.SentBytes, figures.Retries = logical.Load(), sent.Load(), retries.Load()
	figures.DedupRatio = float64(r.logicalBytes) / float64(max(1, r.newBytes))
	return err
}
