// Package twin drives the catalog: it carries a cell's changes to its twin at the other site.
//
// It decides nothing and remembers nothing that matters. Package catalog says what
// to log next, so any node can take a request over, and the leader finishes
// whatever is left. A client hears "done" only after both sites have logged it.
package twin

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/abridge"
)

// Calls within a cell. The last three go to its leader.
var (
	clockCall = wire.NewMethod[api.Empty, ClockReply]("twin.clock", vault.RoleNode, wire.Ordinary)
	tickCall  = wire.NewMethod[api.Empty, Applied]("twin.tick", vault.RoleNode, wire.Ordinary)
	leaseCall = wire.NewMethod[api.LeaseRequest, Applied]("twin.lease", vault.RoleNode, wire.Ordinary)
	drainCall = wire.NewMethod[Subject, Subject]("twin.drain", vault.RoleNode, wire.Ordinary)
)

// Calls from a cell to its twin, and from any node to a backup's home.
var (
	relayCall  = wire.NewMethod[catalog.Command, catalog.Results]("twin.relay", vault.RoleNode, wire.NeedsLeader|wire.LeaderFirst)
	probeCall  = wire.NewMethod[ProbeRequest, Reading]("twin.probe", vault.RoleNode, wire.NeedsLeader)
	behindCall = wire.NewMethod[Uploads, Behind]("twin.behind", vault.RoleNode, wire.NeedsLeader)
	shredCall  = wire.NewMethod[Uploads, catalog.Results]("twin.shred", vault.RoleNode, wire.NeedsLeader)
	signCall   = wire.NewMethod[Uploads, catalog.Results]("twin.sign", vault.RoleNode, wire.NeedsLeader)
	changeCall = wire.NewMethod[Change, api.ChangeReply]("twin.change", vault.RoleNode, wire.NeedsTwin)
)

// Keys destroys backup keys.
type Keys interface {
	// Destroy returns nil once the shards that it can reach, and at least four, are gone (R15).
	Destroy(ctx context.Context, id vault.BackupID, wrap *catalog.Wrap) error
}

// Revocations is a node's own copy of them.
type Revocations interface {
	// Fresh returns once it has all that this site has acknowledged.
	Fresh(context.Context) error
	// RevocationsDigest is the same on two nodes only if they have the same ones.
	RevocationsDigest() uint64
	// Refresh leaves this node and another with those of both.
	Refresh(context.Context, wire.Caller) error
}

// Config is what a Service needs.
type Config struct {
	Peers  site.Peers
	Server wire.Registrar
	Log    rsm.Log
	Clock  *clock.Wall
	Logger *slog.Logger
	Keys   Keys
	// Raw is clock.Raw, or nil in simulated time.
	Raw func() time.Duration
	// Fetch returns once both sites have the keys and packs of some backups.
	Fetch func(context.Context, []vault.BackupID) error
	// Resupply gives the twin the packs and the key of a redacted copy whose upload is open there, and returns the key's wrap.
	Resupply func(context.Context, *catalog.Backup) (*catalog.Wrap, error)
	// ConfirmWhole fails unless both sites can read the key and the chunks of a redacted copy.
	ConfirmWhole func(context.Context, *catalog.Backup, refset.Set) error
	// QuotaOf returns a source's quota, or 0.
	QuotaOf func(source string) uint64
	// Admit refuses a credential that is revoked or expired, by all that ConfirmMap has brought.
	Admit func(*vault.Identity) error
	Guard api.Guard
	// ConfirmMap returns once Peers has the current map.
	ConfirmMap func(context.Context) error
	// ConfirmForRemoval is ConfirmMap that also looks for a second cluster, which can take a second (R8).
	ConfirmForRemoval func(context.Context) error
	// LockOwed sets the locks that the policies owe this home's backups of a source, or with no source of all.
	LockOwed func(ctx context.Context, source string) error
	// PrepareObject is called before an object is erased, and completes the intent. It sees to it that nothing shows again
	// which that object has overwritten or ended.
	PrepareObject func(context.Context, *catalog.Backup, *Change, *catalog.Intent) error
	// ReopenCases is called before a backup is reinstated.
	ReopenCases ReopenCases
	// Stranded reports whether this node has no way to the twin, while a cellmate has.
	Stranded func(context.Context) bool
	// Compared reports whether the cell has compared itself with its twin since it started.
	Compared func() bool
	// RaiseMarks, if set, is told how many entries of this site's trail the twin has, before a change is acknowledged.
	RaiseMarks func(ctx context.Context, copied uint64) error
	// MarkCommit, if set, returns once the high-water marks of both sites cover some settled commits, and all of their groups.
	MarkCommit func(context.Context, ...vault.BackupID) error
	// MarkHold returns once this site's high-water marks cover a lone hold that this node has applied.
	MarkHold func(context.Context, *catalog.LoneHold) error
	// MayLackHolds, if set, reports whether too few nodes have shown their copies of lone holds for any backup to be removed.
	MayLackHolds func() bool
	// Revocations is nil only in tests.
	Revocations Revocations
	// FlagCopying, if set, changes the rows of the backups that this site has lost too many shards of.
	FlagCopying func(ctx context.Context, state rsm.Reader, rows []*api.Backup)
	// Credential is the node's own. It signs erasure receipts and the audit trail.
	Credential *pki.Credential
}

// Service is one node's driver of its cell's catalog.
type Service struct {
	abridged  abridge.Cache
	copyGuard atomic.Pointer[CopyGuard]
	config    Config
	site      vault.Site
	cell      vault.CellID
	began     time.Time
	// servesFrom is the index of the log at which this node began to serve.
	servesFrom atomic.Uint64

	relays      *batch.Batcher[*catalog.Command, *catalog.Result]
	decisions   *batch.Batcher[*catalog.Command, *catalog.Result]
	swaps       *batch.Batcher[*catalog.Command, *catalog.Result] // decisions on redactions, which the twin may be slow to make
	behind      *batch.Batcher[[]byte, bool]
	drains      *batch.Batcher[vault.BackupID, bool]
	waves       waves
	twinShreds  waveCall
	twinSigns   waveCall
	probes      [probeKinds]probers
	trailCopies *batch.Batcher[struct{}, struct{}]
	fence       atomic.Uint64             // the twin's, as of the last probe
	touched     atomic.Pointer[touch]     // the last call that the twin answered
	touchFailed atomic.Bool               // and whether it has failed to answer a later one
	allCutOff   atomic.Pointer[time.Time] // when no cellmate was last found to reach it
	// ticketBarrier is when the last barrier that a ticket passed began.
	ticketBarrier atomic.Pointer[time.Time]
	// The calls to the twin that have failed, and how many had before the last Reunite.
	missedTouches, reunitedAfter atomic.Uint64

	separation separation
	rolling    singleflight.Group
	calendar   calendar
	denials    denials
	leading    atomic.Pointer[leader]
	tasks      rsm.Tasks
}

// New registers the service's calls and its work as leader.
func New(config Config) (*Service, error) {
	self := config.Peers.Self()
	s := &Service{config: config, site: self.SiteID(), cell: self.CellID(), began: time.Now()}
	s.relays = batch.New(relayLimits, s.relayBatch)
	s.decisions = batch.New(relayLimits, s.decideBatch)
	s.swaps = batch.New(relayLimits, s.decideBatch)
	s.behind = batch.New(behindLimits, s.behindBatch)
	s.drains = batch.New(drainLimits, s.drainBatch)
	for kind := range s.probes {
		s.probes[kind] = probers{newProber(s.readHere), newProber(s.readThere)}
	}
	s.trailCopies = batch.New(trailLimits, s.copyTrailBatch)
	s.calendar.refreshes = batch.New(refreshLimits, s.refreshCalendar)

	on := config.Server
	clockCall.Handle(on, s.serveClock)
	calendarCall.Handle(on, s.serveCalendar)
	tickCall.Handle(on, s.serveTick)
	leaseCall.Handle(on, s.serveLease)
	drainCall.Handle(on, s.serveDrain)
	relayCall.Handle(on, s.serveRelay)
	probeCall.Handle(on, s.serveProbe)
	behindCall.Handle(on, s.serveBehind)
	s.twinShreds = s.newWaveCall(shredCall, s.serveShred)
	s.twinSigns = s.newWaveCall(signCall, s.serveSign)
	changeCall.Handle(on, s.serveChange)
	committedCall.Handle(on, s.serveCommitted)
	anyBackupCall.Handle(on, s.serveAnyBackup)
	precedentCall.Handle(on, s.servePrecedent)
	s.registerTickets()
	s.registerLoneHolds()
	finishRemovalsCall.Handle(on, s.serveFinishRemovals)
	settledCall.Handle(on, s.serveSettled)
	touchCall.Handle(on, s.serveTouch)
	erasingCall.Handle(on, s.serveErasingHere)
	api.Erasing.Handle(on, s.serveErasing)
	holdsBackCall.Handle(on, s.serveHoldsBack)
	reinstateCall.Handle(on, s.reinstate)
	api.Reinstate.Handle(on, s.serveReinstate)
	api.List.Handle(on, s.serveList)
	api.LocksLeft.Handle(on, s.serveLocks)
	locksCall.Handle(on, s.serveLocksHere)
	lockOwedCall.Handle(on, s.serveLockOwed)
	lockOwedAsLeaderCall.Handle(on, s.serveLockOwedAsLeader)
	api.GetReceipt.Handle(on, s.serveReceipt)
	api.ReadTrail.Handle(on, s.serveTrail)
	api.Lock.Handle(on, s.accept(catalog.Action_LOCK))
	api.PlaceHold.Handle(on, s.accept(catalog.Action_HOLD))
	api.Release.Handle(on, s.accept(catalog.Action_RELEASE))
	api.AdmitParked.Handle(on, s.accept(catalog.Action_ADMIT))
	api.Erase.Handle(on, s.accept(catalog.Action_ERASE))

	s.tasks.Logger, s.tasks.LongestSleep = config.Logger, restFor
	config.Log.Watch(rsm.Catalog, s.tasks.Notice)
	config.Log.Lead(s.lead)
	return s, nil
}

// Report fills in the cell's backups and uploads, on its leader.
func (s *Service) Report(report *api.NodeReport) {
	if report.Cell == nil {
		return
	}
	state, release := s.config.Log.Snapshot()
	defer release()
	report.Cell.Backups, report.Cell.RemovedBackups = catalog.Totals(state)
	reportHeldBack(state, report)
	for range catalog.Uploads(state) {
		report.Cell.OpenUploads++
	}
}

func (s *Service) settings() *site.Settings { return s.config.Peers.Map().Settings }

func (s *Service) twin() wire.Caller { return site.Twin(s.config.Peers) }

// view reads this node's state, which may be stale. read must be short.
func view[T any](s *Service, read func(rsm.Reader) T) (result T) {
	s.config.Log.View(func(r rsm.Reader) { result = read(r) })
	return result
}

// find reads a record, and makes sure that one which seems absent is.
func find[T any](ctx context.Context, s *Service, id vault.BackupID, get func(rsm.Reader, vault.BackupID) *T) (*T, error) {
	read := func(r rsm.Reader) *T { return get(r, id) }
	if found := view(s, read); found != nil {
		return found, nil
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, vault.NoEffect(err)
	}
	return view(s, read), nil
}

// askLeader calls the cell's leader, through a change of leaders if need be.
func askLeader[Request, Reply any](ctx context.Context, s *Service, method wire.Method[Request, Reply], request *Request) (reply *Reply, err error) {
	err = pace.Retry(ctx, site.ElectionPatience, func() error {
		id, _ := s.config.Log.Leader()
		if id == 0 {
			return vault.Errorf(vault.Unavailable, "cell %d has no leader", s.cell)
		}
		reply, err = method.Call(ctx, s.config.Peers.Node(id), request)
		return err
	})
	return reply, vault.NoEffect(err)
}

// both runs two steps at once, and returns the first one's error before the second's.
func both(first, second func() error) error {
	var (
		group sync.WaitGroup
		late  error
	)
	group.Go(func() { late = second() })
	err := first()
	group.Wait()
	if err != nil {
		return err
	}
	return late
}
