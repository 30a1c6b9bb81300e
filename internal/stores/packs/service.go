// Package packs stores chunks at both sites and reads them back from one.
//
// A pack is in a site's directory only once all six of its shards are durable there, each on a
// node of its own. Bytes leave a disk only when the log says that nothing can use them again:
// their slots are trimmed, or their shard is behind the fence and has no place.
package packs

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/base/wake"
	"github.com/lockvault/lockvault/internal/base/yield"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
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
	FS     vfs.FS
	// Dir is a folder for this service alone.
	Dir    string
	Clock  *clock.Wall
	Logger *slog.Logger
	Index  Index
	// Clients is the node's meter. Without one, the service has its own.
	Clients *yield.Meter
	// Capacity bounds the bytes of shards on this node. Zero leaves it to the disk.
	Capacity int64
	// Whole reports whether the directory is known to list every pack of the twin's. Nil means always.
	Whole func() bool
	// Reindex, if set, is given the chunks of each pack that is copied from the twin.
	Reindex func(ctx context.Context, ids []vault.ChunkID, refs []vault.Ref) error
}

// Service is one node's part in storing packs.
type Service struct {
	config Config
	self   *site.Node
	store  *shard.Store
	cell   *shard.Cell
	// life ends at Close, and with it work that no single caller owns.
	life context.Context
	stop context.CancelFunc

	shared             sharing
	sending, receiving *semaphore.Weighted
	pulling            *semaphore.Weighted
	cells              sync.Map // vault.CellID: cellNews
	gate               gate
	notices            rate.Sometimes
	clients            *yield.Meter
	cache              cache

	doubted, swept, trimmed wake.Bell
	lossChanged, thinned    wake.Bell
	placed                  atomic.Bool // a pack was registered or moved since the last audit
	shrunk                  atomic.Bool // or trimmed
	health                  health
	waived                  waivers
	dead                    deadClock

	sizes *batch.Batcher[refset.Set, uint64]
}

// New opens the node's shards and registers its methods.
func New(config Config) (*Service, error) {
	s := &Service{
		config: config, self: config.Peers.Self(), cell: shard.NewCell(config.Peers), clients: cmp.Or(config.Clients, yield.NewMeter()),
		sending: semaphore.NewWeighted(maxFlushBytes), receiving: semaphore.NewWeighted(maxFlushBytes),
		pulling: semaphore.NewWeighted(maxPullBytes),
		doubted: wake.NewBell(), swept: wake.NewBell(), trimmed: wake.NewBell(), lossChanged: wake.NewBell(), thinned: wake.NewBell(),
	}
	s.notices.Interval, s.waived.packs = noticeGap, map[vault.PackID]waiver{}
	s.doubtDisk()
	s.dead.load(config)
	var err error
	s.store, err = shard.OpenStore(shard.StoreConfig{
		FS: config.FS, Dir: config.Dir, Logger: config.Logger, Capacity: config.Capacity, OnDamage: s.doubtDisk, Clients: s.clients,
	})
	if err != nil {
		return nil, err
	}
	s.life, s.stop = context.WithCancel(context.Background())
	s.store.Serve(config.Server)
	storeMethod.Borrow(config.Server, s.serveStore)
	readMethod.Handle(config.Server, s.serveRead)
	holdMethod.Handle(config.Server, s.serveHold)
	verifyMethod.Handle(config.Server, s.serveVerify)
	s.sizes = batch.New(sizeLimits, s.measure)
	sizeMethod.Handle(config.Server, s.serveSize)
	compactMethod.Handle(config.Server, s.serveCompact)
	healthMethod.Handle(config.Server, s.serveHealth)
	mendMethod.Handle(config.Server, s.serveMend)
	piecesMethod.Handle(config.Server, s.servePieces)
	describeMethod.Handle(config.Server, s.serveDescribe)
	listMethod.Handle(config.Server, s.serveList)
	config.Log.Watch(rsm.Packdir, s.see)
	config.Log.Lead(s.keepTrimmed)
	config.Log.Lead(s.keepLossesKnown)
	config.Log.Lead(s.keepMerged)
	return s, nil
}

// Run repairs, compacts and scrubs until ctx ends. Call it once the node has caught up.
func (s *Service) Run(ctx context.Context) error {
	var jobs sync.WaitGroup
	for _, job := range []func(context.Context){s.keepRepaired, s.keepCompact, s.keepScrubbed} {
		jobs.Go(func() { job(ctx) })
	}
	jobs.Wait()
	return nil
}

// see runs inside the log, so it only passes events on.
func (s *Service) see(event []byte) {
	switch {
	case len(event) == 0:
		s.doubtDisk()
		s.swept.Ring()
		s.trimmed.Ring()
	case event[0] == packdir.CycleApplied:
		s.swept.Ring()
		s.thinned.Ring()
	case event[0] == packdir.LossChanged:
		s.lossChanged.Ring()
	case event[0] == packdir.SlotsTrimmed:
		s.shrunk.Store(true)
		s.thinned.Ring()
		s.trimmed.Ring()
	case event[0] == packdir.SlotsMended:
		s.cache.empty()
	case event[0] == packdir.ShardsPlaced:
		s.placed.Store(true)
		// The disk may have been swapped between the shard's write and its registration.
		if id, index, mine := packdir.PlacedOn(event, s.self.NodeID()); mine && !s.store.Has(shard.Key{Pack: id, Index: uint8(index)}) {
			s.doubtDisk()
		}
	}
}

// warn logs a failure of background work, which is tried again later.
func (s *Service) warn(ctx context.Context, what string, err error) {
	if err != nil && ctx.Err() == nil {
		s.config.Logger.Warn(what, "error", err)
	}
}

// Close fails the writes under way and closes the files.
func (s *Service) Close() error {
	s.stop()
	return s.store.Close()
}
