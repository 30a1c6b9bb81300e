// Package repair looks after stored packs. It rebuilds lost shards, mends wrong bytes, merges small
// packs, relieves crowded disks, and takes dead bytes off the disks.
//
// Bytes leave a disk only when the log says that nothing can use them again: their slots are
// trimmed, or their shard is behind the fence and has no place.
package repair

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/doubt"
	"github.com/lockvault/lockvault/internal/stores/packs"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

// Index is this site's copy of the chunk index.
type Index interface {
	Duplicates(ctx context.Context) refset.Set
	Drop(ctx context.Context, ids []vault.ChunkID, refs []vault.Ref) error
}

// Config is what a Service needs.
type Config struct {
	Peers  site.Peers
	Server wire.Registrar
	Log    rsm.Log
	Clock  *clock.Wall
	Logger *slog.Logger
	Packs  *packs.Service
	Index  Index
	// Doubt, which may be nil, knows whether the node may be on the wrong disk.
	Doubt *doubt.Disk
	// Compared reports whether the cell has all of its twin's records. Without it, the log is taken to be current.
	Compared func() bool
	// Proven, if set, reports whether a cell that has yet to meet its twin has shown by its marks that it lacks nothing.
	Proven func() bool
	// Reached returns those of some refs of this cell that backups reach. After an error there may be more.
	Reached func(context.Context, refset.Set) (refset.Set, error)
	// ProbeTwin fails if no node of the twin cell answers. Without it, the twin is taken to be there.
	ProbeTwin func(context.Context) error
	// MaxJobs bounds the repairs of each urgency that are listed at a time. It is 65,536 if it is 0.
	MaxJobs int
}

// Service is one node's part in the upkeep of packs.
type Service struct {
	config  Config
	self    *site.Node
	packs   *packs.Service
	store   *shard.Store
	clients *pace.Meter
	maxJobs int
	// life ends at Close.
	life context.Context
	stop context.CancelFunc

	rescanWanted, swept, trimmed pace.Bell
	lossChanged, thinned         pace.Bell
	missingChanged               pace.Bell
	placed                       atomic.Bool // a pack was registered or moved since the last audit
	placedCrowded                atomic.Bool // and it crowded a rack
	health                       health
	retainedUnder                atomic.Pointer[custody] // set if the last compaction retained orphans
	dead                         sinceFile               // it has held dead bytes that are due
	awaited                      awaited
	revivals                     revivals
	underway                     underway
	ushering, taking             pace.Lock // held while an offer is passed on, and while one is taken up
}

// New registers the service's methods and the leader's jobs.
func New(config Config) *Service {
	s := &Service{
		config: config, self: config.Peers.Self(), packs: config.Packs, store: config.Packs.Disk(), clients: config.Packs.Disk().Clients,
		rescanWanted: pace.NewBell(), swept: pace.NewBell(), trimmed: pace.NewBell(), lossChanged: pace.NewBell(), thinned: pace.NewBell(),
		missingChanged: pace.NewBell(), awaited: awaited{slots: refset.Set{}}, maxJobs: cmp.Or(config.MaxJobs, maxJobs),
	}
	s.revivals.wake, s.revivals.wanted = pace.NewBell(), map[vault.PackID]bool{}
	s.life, s.stop = context.WithCancel(context.Background())
	s.dead.load(s.store.FS, s.store.FS.PathJoin(s.store.Dir, "dead-since"), config.Clock)
	s.takeUpLapse()
	s.packs.OnDamage(s.rescan)
	s.rescan()
	config.Log.Watch(rsm.Packdir, s.see)
	verifyMethod.Handle(config.Server, s.serveVerify)
	compactMethod.Handle(config.Server, s.serveCompact)
	outwaitMethod.Handle(config.Server, s.serveOutwait)
	healthMethod.Handle(config.Server, s.serveHealth)
	accountMethod.Handle(config.Server, s.serveAccount)
	mendMethod.Handle(config.Server, s.serveMend)
	listMethod.Handle(config.Server, s.serveList)
	usherMethod.Handle(config.Server, s.serveUsher)
	takeMethod.Handle(config.Server, s.serveTake)
	reviveMethod.Handle(config.Server, s.serveRevive)
	config.Log.Lead(s.keepTrimmed)
	config.Log.Lead(s.keepLossesKnown)
	config.Log.Lead(s.keepSeeking)
	config.Log.Lead(s.keepMerged)
	config.Log.Lead(s.keepRecoded)
	return s
}

// Run repairs, compacts, scrubs and keeps room until ctx ends. Call it once the node has caught up.
func (s *Service) Run(ctx context.Context) error {
	if s.store.AwaitLoaded(ctx) != nil {
		return nil // the node is stopping
	}
	var jobs sync.WaitGroup
	for _, job := range []func(context.Context){s.keepRepaired, s.keepCompact, s.keepScrubbed, s.keepRoomy, s.keepReviving} {
		jobs.Go(func() { job(ctx) })
	}
	jobs.Wait()
	return nil
}

// see runs inside the log, so it only passes events on.
func (s *Service) see(event []byte) {
	switch {
	case len(event) == 0:
		s.rescan()
		s.swept.Ring()
		s.trimmed.Ring()
	case event[0] == packdir.CycleApplied:
		s.swept.Ring()
		s.thinned.Ring()
	case event[0] == packdir.LossChanged:
		s.lossChanged.Ring()
	case event[0] == packdir.MissingChanged:
		s.rescan()
		s.missingChanged.Ring()
		s.trimmed.Ring() // orphans may have pieces to hand over
	case event[0] == packdir.LackChanged:
		s.trimmed.Ring()
	case event[0] == packdir.SlotsTrimmed:
		s.thinned.Ring()
		s.trimmed.Ring()
	case event[0] == packdir.ShardsPlaced:
		s.placed.Store(true)
		if isCrowded(s.config.Peers.Members(), packdir.PlacedNodes(event)) {
			s.placedCrowded.Store(true)
		}
		// The disk may have been swapped between the shard's write and its registration.
		if id, index, mine := packdir.PlacedOn(event, s.self.NodeID()); mine && !s.store.Has(shard.Key{Pack: id, Index: uint8(index)}) {
			s.rescan()
		}
	}
}

// warn logs a failure of background work, which is tried again later.
func (s *Service) warn(ctx context.Context, what string, err error) {
	if err != nil && ctx.Err() == nil {
		s.config.Logger.Warn(what, "error", err)
	}
}

// Close ends the leader's jobs.
func (s *Service) Close() error {
	s.stop()
	return nil
}
