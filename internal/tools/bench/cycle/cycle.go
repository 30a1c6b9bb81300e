// Package cycle times cleanup cycles over a generated site, and checks every slot afterwards.
//
// Marking, the exchange of marks and the sweep are the real code. The cells are
// in one process, their logs are not replicated, and no chunk bytes lie behind the slots.
package cycle

import (
	"cmp"
	"context"
	"hash/maphash"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/cleanup"
	"github.com/lockvault/lockvault/internal/stores/retention"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

const (
	east vault.Site = 0

	maxCells = 1000
	maxSlots = 20_000_000_000
)

// Options sizes the site.
type Options struct {
	Slots uint64
	Cells int
	Seed  uint64
	// Small gives the store a backup for every dozen slots, and not for every 7,700.
	Small bool
	// Dir, if set, is where the cells keep their state and marks for the run, as nodes do. Otherwise those are in memory.
	Dir string

	disk vfs.FS // nil means the machine's
}

// Result is what was generated, and what two cycles took.
type Result struct {
	Cells     int    `json:"cells"`
	Slots     uint64 `json:"slots"`
	Packs     uint64 `json:"packs"`
	Backups   uint64 `json:"backups"`
	Reclaimed uint64 `json:"reclaimed_slots"`
	// StateBytes is what the cells' state took on disk, if it was there.
	StateBytes uint64 `json:"state_bytes"`
	// Cold is the first cycle of new leaders, which read every refset. Warm is the next.
	Cold Timing `json:"cold"`
	Warm Timing `json:"warm"`
}

// Timing is the cost of one cycle.
type Timing struct {
	Seconds float64 `json:"seconds"`
	// Pairs counts the (backup, pack) pairs that marking read.
	Pairs      uint64 `json:"pairs_marked"`
	LogEntries uint64 `json:"log_entries"`
	// Memory is the peak of the whole process, which holds every cell's leader.
	Memory uint64 `json:"memory_bytes"`
}

// Run generates a site and cleans it up. It fails unless exactly the garbage was reclaimed.
func Run(ctx context.Context, options Options) (*Result, error) {
	if options.Cells < 1 || options.Cells > maxCells || options.Slots < 1 || options.Slots > maxSlots {
		return nil, vault.Errorf(vault.Invalid, "the benchmark takes 1 to %d cells and 1 to %d slots", maxCells, uint64(maxSlots))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	net := testnet.New(ctx, options.Cells, 1, map[rsm.Machine]rsm.Apply{
		rsm.Catalog: catalog.Apply, rsm.Packdir: packdir.Apply, rsm.Cleanup: cleanup.Apply,
	})
	b := &bench{store: store{shape: large, seed: options.Seed, hashSeed: maphash.MakeSeed()}}
	if options.Small {
		b.shape = small
	}
	var nodes []*testnet.Node
	for _, node := range net.Nodes {
		if node.Self().SiteID() == east {
			nodes, b.logs = append(nodes, node), append(b.logs, node.Log)
		}
	}
	var files vfs.FS
	if options.Dir != "" {
		dir, err := os.MkdirTemp(options.Dir, "cycle")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(dir)
		files, options.Dir = cmp.Or(options.disk, vfs.Default), dir
		for _, node := range nodes {
			store, err := openOnDisk(files, filepath.Join(dir, node.Self().Name))
			if err != nil {
				return nil, err
			}
			defer store.Close()
			node.KeepIn(store)
		}
		defer cancel() // before the stores close
	}
	if err := b.generate(ctx, options.Slots); err != nil {
		return nil, err
	}
	for _, node := range nodes {
		service, err := cleanup.New(cleanup.Config{
			Peers: node, Server: node, Log: node.Log, Clock: new(clock.Wall), Logger: slog.New(slog.DiscardHandler),
			Retention: noBytes{}, Packs: noBytes{}, FS: files, Dir: filepath.Join(options.Dir, node.Self().Name+"-marks"),
		})
		if err != nil {
			return nil, err
		}
		b.services = append(b.services, service)
	}
	result := &Result{Cells: options.Cells, Slots: b.slots.Load(), Packs: b.packs.Load(), Backups: b.backups.Load(), Reclaimed: b.garbage.Load()}
	if files != nil {
		result.StateBytes = bytesUnder(options.Dir)
	}
	for _, timing := range []*Timing{&result.Cold, &result.Warm} {
		if err := b.time(ctx, timing); err != nil {
			return nil, err
		}
	}
	return result, b.check()
}

type bench struct {
	store
	services []*cleanup.Service
}

func (b *bench) time(ctx context.Context, timing *Timing) error {
	pairs, entries := b.work()
	var err error
	timing.Memory = peakMemory(func() {
		began := time.Now()
		err = b.services[0].Cycles(ctx, east, 1)
		timing.Seconds = time.Since(began).Seconds()
	})
	timing.Pairs, timing.LogEntries = b.work()
	timing.Pairs -= pairs
	timing.LogEntries -= entries
	return err
}

func (b *bench) work() (pairs, entries uint64) {
	for cell, service := range b.services {
		pairs, entries = pairs+service.Marked(), entries+b.logs[cell].Applied()
	}
	return pairs, entries
}

func (b *bench) check() error {
	var reclaimed, sum uint64
	for _, log := range b.logs {
		state, release := log.Snapshot()
		reclaimed += packdir.Sum(state).ReclaimedChunks
		for p := range packdir.Dead(state) {
			sum += b.hash(p.PackID(), p.ReclaimedSlots())
		}
		release()
	}
	if reclaimed != b.garbage.Load() || sum != b.garbageSum.Load() {
		return vault.Errorf(vault.Damaged, "cleanup reclaimed %d slots, which are not the %d that no backup reaches", reclaimed, b.garbage.Load())
	}
	return nil
}

// noBytes stands in for the steps of gc that are not part of a cycle.
type noBytes struct{}

func (noBytes) ExpireDue(context.Context) (retention.PutOff, error) { return retention.PutOff{}, nil }
func (noBytes) CompactNodes(context.Context) ([]uint32, error)      { return nil, nil }
func (noBytes) AnnounceDuplicates(context.Context) error            { return nil }
