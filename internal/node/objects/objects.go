// Package objects finds, lists and changes the objects of buckets (R25).
//
// An object is a backup whose manifest has a name. Those of one name are its versions, in the order of their positions,
// which is the same at both sites. A version is in one of four states:
//
//	pending  Its home has yet to settle its commit. The home leaves it out, and the twin waits for the home.
//	shown    It is committed. The newest is the name's current version.
//	hidden   It is not versioned, and nor is some newer one; or its record says that it is hidden.
//	gone     It is erased. The twin waits for the home here too.
//
// So the commit of a put is all that it takes to swap two versions. Say that B overwrites A. B's commit hides A. B's gateway
// then erases A or, if A is locked, marks it as hidden. If the gateway dies first, the bucket's keeper does that. And should
// anyone erase B sooner, B's home sees to A first, so A never shows again.
//
// No name is logged or written to disk outside its sealed manifest. A search opens the few manifests that the catalog's
// hashes do not rule out, and a listing reads an index that two nodes of each site, the keepers, hold in memory.
package objects

import (
	"context"
	"log/slog"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/buckets"
	"github.com/lockvault/lockvault/internal/node/names"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// Config is what a Service needs.
type Config struct {
	Peers  site.Peers
	Server wire.Registrar
	Log    interface {
		rsm.Log
		// Announced returns the index of the last entry whose events the watchers have had.
		Announced() uint64
	}
	Logger  *slog.Logger
	Twin    *twin.Service
	Keys    *keys.Service
	Buckets *buckets.Reader
	// AdmitLock fails as Full if a bucket may lock no more of its objects.
	AdmitLock func(ctx context.Context, b *catalog.Backup, asked *catalog.Period) error
	// ConfirmWhole returns once both sites have said that they can read a committed backup (R19).
	ConfirmWhole func(context.Context, vault.BackupID) error
	// Compared reports whether the cell has caught up with its twin.
	Compared func() bool
}

// Service is one node's.
type Service struct {
	Config
	names *names.Finder
	// life ends when the node stops. Work that outlasts its caller runs under it.
	life context.Context
	stop context.CancelFunc

	mu      sync.Mutex
	indexes map[uint32][]*index // by catalog.SourceTag
	// surveyed has the tags of the buckets that the last scan found. It is nil if there may be another.
	surveyed map[uint32]bool
	working  sync.WaitGroup // counts the work under life
}

// New registers the calls.
func New(config Config) *Service {
	s := &Service{Config: config, names: names.NewFinder(config.Keys, nil), indexes: map[uint32][]*index{}}
	s.life, s.stop = context.WithCancel(context.Background())
	api.FindObject.Handle(s.Server, s.find)
	api.ListObjects.Handle(s.Server, s.list)
	api.ChangeObject.Handle(s.Server, s.change)
	api.FinishErasures.Handle(s.Server, s.finishErasures)
	pageCall.Handle(s.Server, s.servePage)
	s.Log.Watch(rsm.Catalog, s.notice)
	return s
}

// begin counts some work under s.life, unless the node is stopping. Call s.working.Done afterwards.
func (s *Service) begin() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.life.Err() != nil {
		return vault.Errorf(vault.Unavailable, "the node is stopping")
	}
	s.working.Add(1)
	return nil
}

func (s *Service) checkLevel() error { return api.CheckObjectLevel(s.Peers.Map().Level()) }

func checkReader(from *vault.Identity, source string) error {
	if !from.MayRead(source) {
		return vault.Errorf(vault.Denied, "this credential may not read the objects of source %q", source)
	}
	if !api.IsBucket(source) {
		return vault.Errorf(vault.Invalid, "source %q is no bucket", source)
	}
	return catalog.CheckName("source", source)
}
