// Package cleanup finds the chunks that no backup reaches and reclaims them,
// while backups go on.
//
// A cell sweeps cycle n only with complete marks from every cell that the cycle
// lists, each taken after that cell's uploads of epochs before n-1 had ended or
// moved on (R9 to R12). No clock and no timeout stands in for that, so a dead
// cell stalls the cycle. All that a leader holds in memory can be worked out again.
package cleanup

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/retention"
)

// Config is what a Service needs.
type Config struct {
	Peers  site.Peers
	Server wire.Registrar
	Log    rsm.Log
	Clock  *clock.Wall
	Logger *slog.Logger
	// Dir is a folder for this service alone, for the marks that are saved or do not fit in memory. Without an FS they all must fit.
	FS  vfs.FS
	Dir string
	// Retention expires this cell's backups whose time has come.
	Retention interface {
		ExpireDue(context.Context) (retention.PutOff, error)
	}
	// Packs takes this cell's reclaimed chunks out of the index and off the disks.
	Packs interface {
		CompactNodes(context.Context) (leftOut []uint32, _ error)
		AnnounceDuplicates(context.Context) error
	}
	// Clients is the node's meter. Without one, compaction never gives way.
	Clients *pace.Meter
	// NoteUnkept, if set, is called when a root reaches a slot that this cell does not keep.
	NoteUnkept func(context.Context) error
	// ConfirmSole, if set, fails while a second cluster of this identity may have chunks in this cell (R8).
	ConfirmSole func(context.Context) error
	// SpaceIsLow, if set, says when leftovers are not to be spared.
	SpaceIsLow func() bool
	// Closings, if set, reads from cell 0 a number that changes whenever a case closes, and is 0 while none has.
	Closings func(rsm.Reader) uint64
	// SiteBegun, if set, returns the highest Begun of the site's cells that answer.
	SiteBegun func(context.Context) vault.Cycle
}

// Service is one node's part in cleanup.
type Service struct {
	Config

	tenure     atomic.Pointer[tenure]    // nil unless this node leads its cell
	appliedAt  atomic.Pointer[time.Time] // when this node last saw a cycle end, or started
	gcWanted   pace.Bell
	cycleEnded pace.Bell
	shelf      *shelf // nil without an FS
	relief     relief
	owed       owed
	// marked counts the (root, pack) pairs that marking has read.
	marked atomic.Uint64
}

// tenure is what a cell's leader holds for one term.
type tenure struct {
	ctx         context.Context
	marker      *marker
	sweeping    chan struct{} // holds a token while a sweep runs
	coordinator *coordinator  // only in cell 0
}

// New starts taking part in cycles.
func New(config Config) (*Service, error) {
	s := &Service{Config: config, gcWanted: pace.NewBell(), cycleEnded: pace.NewBell()}
	s.Clients = cmp.Or(s.Clients, pace.NewMeter())
	if s.FS != nil {
		s.shelf = &shelf{fs: s.FS, dir: s.FS.PathJoin(s.Dir, shelfName)}
		if err := s.emptyDir(); err != nil {
			s.Logger.Warn("cleanup's folder cannot be emptied or made, so its marks may stay in memory", "error", err)
		}
	}
	s.appliedAt.Store(new(time.Now()))
	s.Log.Watch(rsm.Packdir, func(event []byte) {
		if event == nil || event[0] == packdir.CycleApplied {
			s.appliedAt.Store(new(time.Now()))
			s.cycleEnded.Ring()
		}
	})
	catalogChanged := new(pace.Broadcast)
	s.Log.Watch(rsm.Catalog, func([]byte) { catalogChanged.Raise() })
	s.Log.Lead(func(ctx context.Context, _ uint64) {
		t := &tenure{ctx: ctx, marker: newMarker(s, catalogChanged), sweeping: make(chan struct{}, 1)}
		if s.Peers.Self().CellID() == coordinatingCell {
			t.coordinator = newCoordinator(s)
		}
		defer t.marker.forget()
		s.tenure.Store(t)
		defer s.tenure.CompareAndSwap(t, nil)
		if t.coordinator != nil {
			var wiping sync.WaitGroup
			defer wiping.Wait()
			wiping.Go(func() { t.coordinator.wipeAfterClosings(ctx) })
			t.coordinator.run(ctx)
		}
		<-ctx.Done()
	})
	s.register()
	return s, nil
}

const shelfName = "saved"

// emptyDir removes all that an earlier process left, but for the shelf.
func (s *Service) emptyDir() error {
	if err := s.FS.MkdirAll(s.shelf.dir, 0o700); err != nil {
		return err
	}
	names, err := s.FS.List(s.Dir)
	for _, name := range names {
		if name != shelfName {
			err = errors.Join(err, s.FS.RemoveAll(s.FS.PathJoin(s.Dir, name)))
		}
	}
	return err
}

// Run does the work of GC calls that do not wait, and copies the leader's saved marks, until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var stocking sync.WaitGroup
	defer stocking.Wait()
	stocking.Go(func() { s.keepStocked(ctx) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.gcWanted:
			if err := s.collectUnasked(ctx); err != nil && ctx.Err() == nil {
				s.Logger.Warn("cleanup was asked for and did not finish", "error", err)
			}
		}
	}
}

// Report adds the cell's cycle, how long erasures have waited for it, and a stalled one as a problem.
func (s *Service) Report(report *api.NodeReport) {
	if report.Cell == nil {
		return
	}
	s.Log.View(func(r rsm.Reader) {
		totals := packdir.Sum(r)
		report.Cell.Cycle = uint64(packdir.Cycle(r))
		report.Cell.ReclaimedChunks, report.Cell.RescuedChunks = totals.ReclaimedChunks, totals.RescuedChunks
	})
	report.Cell.CycleAge = int64(time.Since(*s.appliedAt.Load()))
	if erased := s.oldestOwed(); erased != 0 {
		report.Cell.OldestDeadByteAge = max(report.Cell.OldestDeadByteAge, int64(s.Clock.Now().Sub(time.UnixMilli(erased))), 1)
	}
	t := s.tenure.Load()
	if t == nil { // no cycle begins until the cell has met its twin and heard from its site's others
		report.Cell.CycleHeldUp = s.Peers.Self().Cell == 0
		return
	}
	if warning := t.marker.warning(); warning != "" {
		report.Warnings = append(report.Warnings, warning)
	}
	if t.coordinator != nil {
		if problem := t.coordinator.problem(); problem != "" {
			report.Problems, report.Cell.CycleHeldUp = append(report.Problems, problem), true
		}
	}
}

// cell reaches a cell of this node's site.
func (s *Service) cell(id vault.CellID) wire.Caller { return s.Peers.Cell(s.Peers.Self().SiteID(), id) }
