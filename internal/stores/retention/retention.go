// Package retention decides when backups are locked by policy and when they expire (R13, R17).
//
// It only asks: each lock and expiry is an intent that both sites judge, like a client's.
// What it remembers of its plans only saves work.
package retention

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// restFor is the longest that a task sleeps.
	restFor = catalog.MaxTick / 2
	// leastGap is the least time between two runs of a task, each of which may log a tick.
	leastGap = 200 * time.Millisecond
)

// Catalog is the cell's catalog at both sites. A twin.Service is one.
type Catalog interface {
	// ReadClocks brings both sites' run time up to date, and returns an intent that holds only their dates.
	ReadClocks(ctx context.Context) (*catalog.Intent, error)
	// OwnClocks does that at this site alone. Most of its voters have read reached or later.
	OwnClocks(ctx context.Context) (date, reached int64, err error)
	// UnloggedRunTime returns the run time that has passed since this leader's last tick.
	UnloggedRunTime() time.Duration
	// Drive carries out an intent that no client asked for, and returns its refusal, if any.
	Drive(ctx context.Context, id vault.BackupID, in *catalog.Intent) (*catalog.Refusal, error)
	// ConfirmRemovals returns once the twin lists none of the backups that this home has removed.
	ConfirmRemovals(ctx context.Context) error
	CheckLock(span *api.Span) (time.Duration, error)
}

// Config is what a Service needs.
type Config struct {
	Peers   site.Peers
	Server  wire.Registrar
	Log     rsm.Log
	Logger  *slog.Logger
	Catalog Catalog
	Guard   api.Guard
	// Witnesses returns those of some later backups that together lack nothing of one, or nil. It reads their trees,
	// which only a gateway can.
	Witnesses func(ctx context.Context, b *catalog.Backup, candidates []*catalog.Backup) ([]*catalog.Backup, error)
	// ConfirmMap returns once Peers has the current map.
	ConfirmMap func(context.Context) error
	// UpdateMap changes the map, which holds the policies, at both sites.
	UpdateMap func(context.Context, *requests.Request, func(*site.Map) error) (*site.Map, error)
}

// Service is one node's part in retention.
type Service struct {
	config Config
	site   vault.Site
	cell   vault.CellID
	memory atomic.Pointer[planned] // while it leads
}

// New registers the service's calls and its work as leader.
func New(config Config) *Service {
	self := config.Peers.Self()
	s := &Service{config: config, site: self.SiteID(), cell: self.CellID()}
	api.ChangePolicy.Handle(config.Server, s.ChangePolicy)
	api.PreviewPolicy.Handle(config.Server, s.servePreview)

	tasks := &rsm.Tasks{Logger: config.Logger, LongestSleep: restFor}
	config.Log.Watch(rsm.Catalog, tasks.Notice)
	config.Log.Watch(rsm.Catalog, func(event []byte) {
		if memory := s.memory.Load(); memory != nil && catalog.Reorders(event) {
			memory.reorderings.Add(1)
		}
	})
	config.Log.Lead(func(ctx context.Context, _ uint64) {
		memory := new(planned)
		s.memory.Store(memory)
		defer s.memory.CompareAndSwap(memory, nil)
		// It runs at every policyGap, since no event tells of a new map.
		follow := func(ctx context.Context) (time.Duration, error) { return 0, s.applyPolicies(ctx, memory, new(tally)) }
		tasks.Run(ctx,
			rsm.Task{Name: "expire backups", WakesOn: catalog.StartsTimer, Gap: rsm.Every(leastGap), Run: s.expire},
			rsm.Task{Name: "activate policies", WakesOn: catalog.WakesLeader, Gap: s.policyGap, Run: s.activatePolicies},
			rsm.Task{Name: "follow policies", WakesOn: catalog.WakesLeader, Gap: s.policyGap, Run: follow},
		)
	})
	return s
}

func (s *Service) settings() *site.Settings { return s.config.Peers.Map().Settings }
