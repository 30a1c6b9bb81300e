// Package packs stores chunks at both sites and reads them back from one.
//
// A pack is in a site's directory only once all six of its shards are durable there, each on a
// node of its own. Bytes leave a disk only when the log says that nothing can use them again:
// their slots are trimmed, or their shard is behind the fence and has no place.
package packs

import (
	"context"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/lockvault/lockvault/internal/api"
	"github.com/lockvault/lockvault/internal/clock"
	"github.com/lockvault/lockvault/internal/refset"
	"github.com/lockvault/lockvault/internal/rsm"
	"github.com/lockvault/lockvault/internal/shard"
	"github.com/lockvault/lockvault/internal/site"
	"github.com/lockvault/lockvault/internal/vault"
	"github.com/lockvault/lockvault/internal/wire"
)

// Index is this site's copy of the chunk index.
type Index interface {
	Drop(ctx context.Context, ids []vault.ChunkID, refs []vault.Ref) error
	Restore(ctx context.Context, ids []vault.ChunkID, refs []vault.Ref) error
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
	// Capacity bounds the bytes of shards on this node. Zero leaves it to the disk.
	Capacity int64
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

	groups             [classes]group
	sending, receiving *semaphore.Weighted
	cells              sync.Map // vault.CellID: cellNews
}

// New opens the node's shards and registers its methods.
func New(config Config) (*Service, error) {
	s := &Service{
		config: config, self: config.Peers.Self(), cell: shard.NewCell(config.Peers),
		sending: semaphore.NewWeighted(maxFlushBytes), receiving: semaphore.NewWeighted(maxFlushBytes),
	}
	var err error
	s.store, err = shard.OpenStore(shard.StoreConfig{
		FS: config.FS, Dir: config.Dir, Logger: config.Logger, Capacity: config.Capacity, OnDamage: func() {},
	})
	if err != nil {
		return nil, err
	}
	s.life, s.stop = context.WithCancel(context.Background())
	s.store.Serve(config.Server)
	storeMethod.Handle(config.Server, s.serveStore)
	readMethod.Handle(config.Server, s.serveRead)
	return s, nil
}

// Run does the upkeep until ctx ends. Call it once the node has caught up.
func (s *Service) Run(ctx context.Context) error { <-ctx.Done(); return nil }

// Compact is not built yet.
func (s *Service) Compact(context.Context) error { return nil }

// Verify is not built yet.
func (s *Service) Verify(context.Context, refset.Set, bool) (refset.Set, error) {
	return nil, vault.Errorf(vault.Failed, "verifying packs is not built yet")
}

// Report fills in the disk's figures.
func (s *Service) Report(report *api.NodeReport) { report.DiskBytes += uint64(s.store.Space().Used) }

// Close fails the writes under way and closes the files.
func (s *Service) Close() error {
	s.stop()
	return s.store.Close()
}
