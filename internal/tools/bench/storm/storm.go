// Package storm plays the day on which every server must be restored at once, from
// one site with a node down. It does so after the first night and again after many,
// and fails if any byte differs or any restore asks the index.
package storm

import (
	"context"
	"runtime"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/tools/bench/fleet"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
)

const (
	// Thinning keeps the last keptNights, and one night of each earlier week.
	keptNights, week = 7, 7
	cleanupEvery     = 5 // nights
	// At real size a server has this many times the files, and an edit this many times the bytes.
	realFiles, realEdit = 10, 32
)

// Options describe a storm.
type Options struct {
	Seed    uint64
	Servers int
	// Bytes is about what all the servers hold. With 0 they are the nightly stand-in's.
	Bytes    int64
	Nights   int
	Critical int // servers whose restores are marked so
	Rounds   int // of each measurement, of which the median counts
	// Every, if set, starts each round on a multiple of it, so that several generators' coincide.
	Every time.Duration
	// Note hears of each step.
	Note func(format string, args ...any)
	// Around runs before and after the first round of the aged storm.
	Around func(ctx context.Context, starting bool) error
}

// Result is what a storm measured.
type Result struct {
	// Fresh is nil unless the cluster is on this machine.
	Fresh *Figures `json:"fresh"`
	Aged  *Figures `json:"aged"`
	// Slowdown is the aged storm's time over the fresh one's.
	Slowdown  float64 `json:"slowdown"`
	Erased    int     `json:"erased_backups"`
	Reclaimed uint64  `json:"reclaimed_chunks"`
}

type run struct {
	Options
	*stage.Stage
	saved  [][]stage.Saved // by night from 0, then by machine
	result Result
}

func (o *Options) kind() fleet.Kind {
	kind := fleet.Servers
	if kind.Count = o.Servers; o.Bytes > 0 {
		kind.MeanBytes = int(o.Bytes / int64(o.Servers))
		kind.Files, kind.SharedFiles, kind.MeanEdit = kind.Files*realFiles, kind.SharedFiles*realFiles, kind.MeanEdit*realEdit
	}
	return kind
}

// Run plays the storms. It leaves all the nodes of a cluster on this machine running. On any other
// it plays only the aged storm, once someone has taken the first site away.
func Run(ctx context.Context, cluster *stage.Cluster, options Options) (*Result, error) {
	s, err := stage.New(ctx, cluster, fleet.New(options.Seed, 1, options.kind()))
	if err != nil {
		return nil, err
	}
	defer s.Close()
	r := &run{Options: options, Stage: s}
	if err := r.night(ctx); err != nil {
		return nil, err
	}
	if r.Dev != nil {
		if r.result.Fresh, err = r.disaster(ctx, nil); err != nil {
			return nil, err
		}
	}
	for r.Fleet.Night() < r.Nights {
		r.Fleet.Advance()
		if err := r.night(ctx); err != nil {
			return nil, err
		}
	}
	if r.result.Aged, err = r.disaster(ctx, r.Around); err != nil {
		return nil, err
	}
	if r.result.Fresh != nil {
		r.result.Slowdown = r.result.Aged.Seconds / r.result.Fresh.Seconds
	}
	return &r.result, nil
}

// night backs up every server, thins the old backups, and now and then cleans up.
func (r *run) night(ctx context.Context) error {
	began, number := time.Now(), r.Fleet.Night()
	saved, atOnce := make([]stage.Saved, r.Servers), r.Servers
	if r.Bytes > 0 {
		atOnce = runtime.GOMAXPROCS(0) // each has buffers that would be on its own machine
	}
	r.saved = append(r.saved, saved)
	err := stage.Each(ctx, r.Fleet.Schedule(), atOnce, func(ctx context.Context, _ int, turn fleet.Turn) error {
		result, err := r.BackUp(ctx, turn)
		if err == nil {
			saved[turn.Machine.Number] = stage.Saved{ID: result.ID, Machine: turn.Machine, Locked: turn.Lock}
		}
		return err
	})
	if old := number - keptNights; err == nil && old > 0 && old%week != 0 {
		err = r.erase(ctx, r.saved[old-1])
	}
	if err == nil && (number%cleanupEvery == 0 || number == r.Nights) {
		if _, err = r.Sites[0].GC(ctx); err == nil {
			err = r.countReclaimed(ctx)
		}
		r.Note("Night %d took %.1f s with its cleanup; %d backups erased and %d chunks reclaimed so far",
			number, time.Since(began).Seconds(), r.result.Erased, r.result.Reclaimed)
	}
	return err
}

func (r *run) erase(ctx context.Context, night []stage.Saved) error {
	night = slices.DeleteFunc(night, func(s stage.Saved) bool { return s.Locked })
	r.result.Erased += len(night)
	return stage.Each(ctx, night, len(night), func(ctx context.Context, _ int, s stage.Saved) error {
		_, err := r.Sites[s.ID.Home()].Erase(ctx, s.ID)
		return err
	})
}

func (r *run) countReclaimed(ctx context.Context) error {
	status, err := r.survivor(ctx)
	if err == nil {
		r.result.Reclaimed = status.ReclaimedChunks
	}
	return err
}
