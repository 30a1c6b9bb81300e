// Package realnight plays nights of large backups at the default chunk size against a cluster
// on this machine, thins them as they age, and compares all that is left with its source.
//
// The workload is frozen: a seed gives the same bytes in every release, and a golden test holds it to that.
package realnight

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/health"
	"github.com/lockvault/lockvault/internal/tools/bench/fleet"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
)

const (
	// Nights is how many are played by default. The last is the one that counts.
	Nights = 30
	// CleanupInterval is the cluster's, so that routine cleanup fits between two nights.
	CleanupInterval = 250 * time.Millisecond

	// Thinning keeps the last dailies nights, and the first of each week.
	dailies, week   = 5, 7
	cleanupPatience = 5 * time.Minute
	// Two whole cycles reclaim a chunk. One may be under way before them, and one always follows.
	cyclesADay = 3
)

// Options describe a run.
type Options struct {
	Seed uint64
	// Scale multiplies each machine's size.
	Scale  float64
	Nights int
	// FirstAtOnce, if set, limits how many first backups run at the same time.
	FirstAtOnce int
	// OnDisk, if set, is a folder on btrfs in which the machines are kept, and backed up by snapshots and dirty bitmaps.
	// That mode is not frozen.
	OnDisk string
	// Around, if set, is called just before and just after each window.
	Around func(ctx context.Context, night int, starting bool) error
	// Report gets each night's figures as they come.
	Report func(*Figures)
}

// Figures describe one night and the day after it. Durations are in seconds.
type Figures struct {
	Night   int     `json:"night"`
	Backups int     `json:"backups"`
	Window  float64 `json:"window_seconds"`
	// These count what happened inside the window. Packs are one site's, less any that were merged meanwhile.
	NodeCPU      float64 `json:"node_cpu_seconds"`
	ClientCPU    float64 `json:"client_cpu_seconds"`
	LogicalBytes uint64  `json:"logical_bytes"`
	ReadBytes    uint64  `json:"read_bytes"`
	SentBytes    uint64  `json:"sent_bytes"`
	PacksMade    uint64  `json:"packs_made"`
	// FalseAlarms counts the backups that were marked as unusual.
	FalseAlarms int64 `json:"false_alarms"`

	// These are from after the day's cleanup: one site's packs and chunks, and all the nodes' shard files.
	Packs          uint64 `json:"packs"`
	ChunkBytes     uint64 `json:"chunk_bytes"`
	RewrittenBytes uint64 `json:"rewritten_bytes"`
	FreedBytes     uint64 `json:"freed_bytes"`
}

// Result is a run that passed its checks.
type Result struct {
	Nights        []*Figures `json:"nights"`
	Restored      int        `json:"restored_backups"`
	RestoredBytes int64      `json:"restored_bytes"`
	RestoreTime   float64    `json:"restore_seconds"`
}

// saved is an acknowledged backup, and what it must restore to.
type saved struct {
	id    client.BackupID
	night int
	*machine
}

type run struct {
	*stage.Stage
	Options
	machines []*machine
	configs  []*config.Client
	caches   string
	kept     []saved
	disks    []onDisk // one for each machine, with OnDisk
	shards   shardFiles
}

// Run plays every night, then checks both sites.
func Run(ctx context.Context, cluster *stage.Cluster, options Options) (*Result, error) {
	s, err := stage.New(ctx, cluster, &fleet.Fleet{})
	if err != nil {
		return nil, err
	}
	defer s.Close()
	r, result := &run{Stage: s, Options: options, machines: newMachines(options.Seed, options.Scale)}, &Result{}
	if r.caches, err = os.MkdirTemp(cluster.Dev.Dir, "caches-"); err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(r.caches) }()
	for _, m := range r.machines {
		issued, err := cluster.Issue(ctx, m.name)
		if err != nil {
			return nil, err
		}
		r.configs = append(r.configs, issued)
	}
	if r.OnDisk != "" {
		dir, err := r.placeOnDisk()
		if err != nil {
			return nil, err
		}
		defer func() { _ = os.RemoveAll(dir) }()
	}
	ctx, stopServers := context.WithCancel(ctx)
	defer stopServers()
	pool() // not inside the first window
	if _, _, err := r.shards.scan(cluster.Dev); err != nil {
		return nil, err
	}
	for night := 1; night <= r.Nights; night++ {
		for i := 0; night > 1 && i < len(r.machines); i++ {
			r.machines[i] = r.machines[i].next(r.Seed, night)
		}
		figures := &Figures{Night: night, Backups: len(r.machines)}
		if err = r.window(ctx, figures); err == nil {
			err = r.day(ctx, figures)
		}
		if err != nil {
			return nil, fmt.Errorf("night %d: %w", night, err)
		}
		r.Report(figures)
		result.Nights = append(result.Nights, figures)
	}
	return result, r.verify(ctx, result)
}

// placeOnDisk gives each machine a path in a new folder.
func (r *run) placeOnDisk() (dir string, err error) {
	dir, err = filepath.Abs(r.OnDisk)
	if err == nil {
		dir, err = os.MkdirTemp(dir, "night-")
	}
	for i, m := range r.machines {
		r.machines[i], r.disks = m.inWholeSectors(), append(r.disks, onDisk{path: filepath.Join(dir, strconv.Itoa(i))})
	}
	return dir, err
}

// inputs returns each machine's for a night.
func (r *run) inputs(ctx context.Context, night int) ([]client.Input, error) {
	inputs := make([]client.Input, len(r.machines))
	return inputs, stage.Each(ctx, r.machines, runtime.GOMAXPROCS(0), func(_ context.Context, i int, m *machine) (err error) {
		if r.disks == nil {
			inputs[i] = m.input()
		} else {
			inputs[i], err = r.disks[i].prepare(ctx, m, night)
		}
		return err
	})
}

func (r *run) around(ctx context.Context, night int, starting bool) (stage.Usage, error) {
	if r.Around != nil {
		if err := r.Around(ctx, night, starting); err != nil {
			return stage.Usage{}, err
		}
	}
	return r.Usage(ctx)
}

// window backs up every machine at once, each with its own credential, cache and connections.
func (r *run) window(ctx context.Context, figures *Figures) error {
	inputs, err := r.inputs(ctx, figures.Night)
	if err != nil {
		return err
	}
	before, err := r.around(ctx, figures.Night, true)
	if err != nil {
		return err
	}
	var logical, read, sent atomic.Uint64
	atOnce := len(r.machines)
	if figures.Night == 1 && r.FirstAtOnce > 0 {
		atOnce = r.FirstAtOnce
	}
	made, opened := make([]saved, len(r.machines)), time.Now()
	if err := stage.Each(ctx, r.machines, atOnce, func(ctx context.Context, i int, m *machine) error {
		folder := cache.Folder{Path: filepath.Join(r.caches, m.name), Bytes: cache.DefaultBytes}
		c, err := client.New(r.configs[i], client.Options{Site: r.SiteName(i % len(r.Sites)), Cache: folder})
		if err != nil {
			return err
		}
		defer c.Close()
		result, err := c.Backup(ctx, inputs[i], client.BackupOptions{Source: m.name, TrustBitmap: true})
		if err != nil {
			return fmt.Errorf("back up %s: %w", m.name, err)
		}
		made[i] = saved{result.ID, figures.Night, m}
		if r.disks != nil {
			r.disks[i].last = result.ID
		}
		read.Add(result.ReadBytes)
		if result.Unusual {
			atomic.AddInt64(&figures.FalseAlarms, 1)
		}
		logical.Add(result.LogicalBytes)
		sent.Add(result.SentBytes)
		return nil
	}); err != nil {
		return err
	}
	figures.Window, r.kept = time.Since(opened).Seconds(), append(r.kept, made...)
	after, err := r.around(ctx, figures.Night, false)
	if err != nil {
		return err
	}
	figures.LogicalBytes, figures.ReadBytes, figures.SentBytes = logical.Load(), read.Load(), sent.Load()
	figures.NodeCPU, figures.ClientCPU = (after.NodeCPU - before.NodeCPU).Seconds(), (after.OwnCPU - before.OwnCPU).Seconds()
	figures.PacksMade = after.Sites[0].Packs - min(before.Sites[0].Packs, after.Sites[0].Packs)
	return nil
}

// day thins the backups, and waits for routine cleanup to reclaim their chunks. Compaction takes its own time.
func (r *run) day(ctx context.Context, figures *Figures) error {
	// Asked first, since cleanup may be over before the last erasure has answered.
	now, err := r.Usage(ctx)
	if err != nil {
		return err
	}
	thinned := func(s saved) bool { return s.night <= figures.Night-dailies && s.night%week != 1 }
	if err := stage.Each(ctx, r.kept, len(r.machines), func(ctx context.Context, i int, s saved) (err error) {
		if thinned(s) {
			_, err = r.Sites[i%len(r.Sites)].Erase(ctx, s.id)
		}
		return err
	}); err != nil {
		return err
	}
	if slices.ContainsFunc(r.kept, thinned) {
		r.kept = slices.DeleteFunc(r.kept, thinned)
		if err := r.Dev.Wait(ctx, cleanupPatience, func(c *health.Cluster) bool {
			return c.Sites[0].CleanupCycle >= now.Sites[0].CleanupCycle+cyclesADay && c.Sites[1].CleanupCycle >= now.Sites[1].CleanupCycle+cyclesADay
		}); err != nil {
			return fmt.Errorf("routine cleanup: %w", err)
		}
		if now, err = r.Usage(ctx); err != nil {
			return err
		}
	}
	figures.Packs, figures.ChunkBytes = now.Sites[0].Packs, now.Sites[0].ChunkBytes
	written, removed, err := r.shards.scan(r.Dev)
	figures.RewrittenBytes = written - min(written, storedBytes(figures.SentBytes))
	figures.FreedBytes = removed - min(removed, figures.RewrittenBytes)
	return err
}
