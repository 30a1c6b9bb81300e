// Package packs stores chunks at both sites and reads them back from one.
//
// A pack is in a site's directory only once all of its shards are durable there, each on a
// node of its own. Package repair looks after it from then on.
package packs

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/crossing"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

// Config is what a Service needs.
type Config struct {
	Peers site.Peers
	// Lenders reaches the other site even before this cell has compared itself with its twin. Only ReadInto and Lend need it.
	Lenders site.Peers
	// Dial reaches a replaced node that lends chunks.
	Dial   func(*site.Node) (to wire.Caller, done func())
	Server wire.Registrar
	Log    rsm.Log
	FS     vfs.FS
	// Dir is a folder for this service alone.
	Dir    string
	Clock  *clock.Wall
	Logger *slog.Logger
	// Clients is the node's meter. Without one, the service has its own.
	Clients *pace.Meter
	// Capacity bounds the bytes of shards on this node. Zero leaves it to the disk.
	Capacity int64
	// Stop, if set, gets an error after which the process must start again.
	Stop func(error)
	// Urgent and Level are as in shard.StoreConfig.
	Urgent *pace.UnderWay
	Level  func() vault.Level
	// Whole reports whether the directory is known to list every pack of the twin's. Nil means always.
	Whole func() bool
	// Running, if set, reports whether enough of a cell's nodes answer at both sites.
	Running func(context.Context, vault.CellID) bool
	// Reindex, if set, is given the chunks of each pack that is copied from the twin, and whether the cell had no record of it.
	Reindex func(ctx context.Context, ids []vault.ChunkID, refs []vault.Ref, firstCopy bool) error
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
	window             window
	crossing           *crossing.Service
	sending, receiving *semaphore.Weighted
	pulling            *semaphore.Weighted
	pulls              pace.Turns // by pack
	cells              sync.Map   // vault.CellID: its free bytes, as of the last pack sent to it
	offers             sync.Map   // of loanOffer, by the lender's ID
	packsPlaced        atomic.Uint64
	stint              stint
	gate               gate
	notices            rate.Sometimes
	clients            *pace.Meter
	cache              cache

	onDamage atomic.Pointer[func()]

	sizes *batch.Batcher[refset.Set, size]
}

// New opens the node's shards and registers its methods.
func New(config Config) (*Service, error) {
	s := &Service{
		config: config, self: config.Peers.Self(), cell: shard.NewCell(config.Peers), clients: cmp.Or(config.Clients, pace.NewMeter()),
		sending: semaphore.NewWeighted(maxFlushBytes), receiving: semaphore.NewWeighted(maxFlushBytes),
		pulling: semaphore.NewWeighted(maxPullBytes),
	}
	s.notices.Interval, s.pulls.Each = noticeGap, 1
	var err error
	s.store, err = shard.OpenStore(shard.StoreConfig{
		FS: config.FS, Dir: config.Dir, Logger: config.Logger, Capacity: config.Capacity, OnDamage: s.noteDamage, Clients: s.clients, Stop: config.Stop,
		Level: config.Level, Urgent: config.Urgent,
	})
	if err != nil {
		return nil, err
	}
	s.life, s.stop = context.WithCancel(context.Background())
	s.crossing = crossing.New(config.Peers, config.Server)
	s.store.Serve(config.Server)
	s.store.ServePolls(config.Server, config.Log.Tip)
	storeMethod.Borrow(config.Server, s.serveStore)
	for _, m := range []wire.Spec{readMethod.Spec, lendMethod.Spec} {
		wire.NewMethod[ReadRequest, bufferedReply](m.Name, m.Roles, m.Traits).Handle(config.Server, s.serveRead)
	}
	pauseMethod.Handle(config.Server, s.servePause)
	s.sizes = batch.New(sizeLimits, s.measure)
	sizeMethod.Handle(config.Server, s.serveSize)
	piecesMethod.Handle(config.Server, s.servePieces)
	describeMethod.Handle(config.Server, s.serveDescribe)
	sliceMethod.Handle(config.Server, s.serveSlice)
	offerLoanMethod.Handle(config.Server, s.serveOfferLoan)
	loanMethod.Handle(config.Server, s.serveLoan)
	pullMethod.Handle(config.Server, s.servePull)
	config.Log.Watch(rsm.Packdir, s.see)
	return s, nil
}

// see runs inside the log.
func (s *Service) see(event []byte) {
	switch {
	case len(event) == 0:
	case event[0] == packdir.SlotsMended:
		s.cache.empty()
	case event[0] == packdir.Rush:
		// With more cells, a cell's next pack is further off. During a stint it is never far.
		s.clients.BusyFor(time.Duration(min(len(s.config.Peers.Map().Cells), rushCells)) * pace.IdleAfter)
	}
}

// Disk returns this node's shards.
func (s *Service) Disk() *shard.Store { return s.store }

// Cell returns the way to the shards of all the cell's nodes.
func (s *Service) Cell() *shard.Cell { return s.cell }

// OnDamage has see called, which must not block, whenever one of this node's shards is found damaged.
func (s *Service) OnDamage(see func()) { s.onDamage.Store(&see) }

func (s *Service) noteDamage() {
	if see := s.onDamage.Load(); see != nil {
		(*see)()
	}
}

// EnterBackground waits until a large read that no client waits for may run. leave ends its turn.
func (s *Service) EnterBackground(ctx context.Context) (leave func(), err error) {
	return s.gate.enter(ctx, Background, mostCost)
}

// Close fails the writes under way and closes the files.
func (s *Service) Close() error {
	s.stop()
	return s.store.Close()
}
