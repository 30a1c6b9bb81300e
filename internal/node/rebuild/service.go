// Package rebuild keeps a cell that is empty, or has lost the end of its log, from giving
// wrong answers, and brings it level with its twin (R8, R16).
//
// A cell cannot tell from its own disks that they are current. So in each of its lives it
// compares itself with its twin before it serves, exchanges nothing
// else with the other site until then, and marks only once cleanup is in step again.
package rebuild

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/escrow"
	"github.com/lockvault/lockvault/internal/stores/highwater"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

// callTimeout bounds one call to another node.
const callTimeout = time.Minute

// Config is what a Service needs.
type Config struct {
	Peers  site.Peers
	Afresh func(vault.NodeID) (to wire.Caller, done func()) // reaches a node even if it is known to be down
	Server wire.Registrar
	Log    Log
	Clock  *clock.Wall
	Logger *slog.Logger
	Mark   *highwater.Mark // may be nil
	Audit  func(context.Context, *catalog.Event) error
	// Note is Audit, once for each nonce.
	Note func(ctx context.Context, nonce uint64, event *catalog.Event) error
	// Forced is an operator's word, for this start, that a bare majority of the voters may go on.
	Forced bool
	// Credential is the node's own, and Trust the cluster's. They sign and check the seals of the audit trail.
	Credential *pki.Credential
	Trust      *pki.Trust
	// KeptRecords returns what this node's own copy of the records has.
	KeptRecords func() *record.Vector
	// SharedRecords is KeptRecords, without what a site has written alone.
	SharedRecords func() *record.Vector
	// CopyRecords logs the keyed records that the twin, or without barrier one of its nodes, has and this cell lacks.
	CopyRecords func(ctx context.Context, from wire.Caller, barrier bool) error
	// KeepSpare brings this node's spare copy of cell 0's records up to date, and CopySpare logs what only a node's copy has.
	KeepSpare func()
	CopySpare func(ctx context.Context, from wire.Caller) error
	Settings  interface {
		Refresh(ctx context.Context, from wire.Caller) error
		MarkFork(ctx context.Context) error
		IsEstranged(ctx context.Context) bool
		Made(d *escrow.Deposit) bool
		Void(ctx context.Context, deposits []*escrow.Deposit) (command []byte, err error)
	}
}

// Keys is this node's part in keeping backup keys.
type Keys interface {
	Reconcile(ctx context.Context) error
	Rewrite(ctx context.Context, b *catalog.Backup) error
	Write(id vault.BackupID, key *vault.BackupKey) keys.Writing
	StartRead(b *catalog.Backup) keys.Reading
	Held() []vault.BackupID
	InUse() bool
	ConfirmAll(ctx context.Context) error
	Drop(ids []vault.BackupID) error
}

// Packs is this node's part in storing packs.
type Packs interface {
	Pull(ctx context.Context, id vault.PackID) error
	PullInSteps(ctx context.Context, id vault.PackID, step func() int64) error
	PullWithin(ctx context.Context, id vault.PackID, room int64) error
	Puller(id vault.PackID) wire.Caller
	RoomForCopies(ctx context.Context) (int64, error)
	Account(ctx context.Context, id vault.PackID, reached refset.Slots) error
}

// Shards reads what the cell has on its disks.
type Shards interface {
	ReadFor(ctx context.Context, longest time.Duration) error
}

// Service is one node's part in keeping its cell level with its twin.
type Service struct {
	Config
	keys   Keys
	packs  Packs
	shards Shards
	// logHolds has the catalog take up the holds on sources that are in this node's map.
	logHolds func(context.Context) error

	running atomic.Pointer[context.Context] // set by Run, and ends when the node stops

	stage      atomic.Int32
	joined     atomic.Bool            // the node has caught up with its own cell
	hasServed  atomic.Bool            // in this life, so enough marks were shown
	wasCovered atomic.Bool            // the marks that were last shown cover all that was acknowledged
	tookWord   atomic.Bool            // a forced start has stood in for marks
	gotPardon  atomic.Bool            // an operator has given this node an accept-old, in this life
	estranged  atomic.Bool            // most of its cell has a history that this node's cannot be merged with
	wasBehind  atomic.Bool            // as leader, it found the twin ahead, or cell 0 behind
	spare      atomic.Bool            // as leader, it found that no backup needs what the cell has yet to copy
	progress   atomic.Pointer[string] // what the leader is doing or waiting for
	comparing  atomic.Bool            // as leader, it has its twin's outline, and no step towards opening has failed since
	closedFor  atomic.Pointer[string] // how the leader's last try found the cell behind the marks
	unadopted  atomic.Pointer[string] // what the leader has found that a comparison did not take up
	heardUpTo  atomic.Uint64          // the index in the twin's log up to which its nodes' word has been adopted
	twinCame   pace.Bell              // the twin has called
	grew       pace.Bell              // the cell has gained a pack
	lacks      pace.Bell              // there may be keys or packs to fetch

	// twinLacks is the problem to report from this node's comparison until the twin lacks none of the cell's records.
	twinLacks atomic.Pointer[string]

	keeping pace.Lock // is held to replace the copies of holds
	// hasAllHolds is set once enough nodes have shown this one their copies of lone holds.
	hasAllHolds atomic.Bool
	protections protections
	commits     commitMarker
	window      sharedWindow
	foundAlone  atomic.Pointer[finding] // as leader, without the twin

	aloneMarks *batch.Batcher[struct{}, struct{}]
	looks      *batch.Batcher[struct{}, uint64]
	counts     *batch.Batcher[struct{}, nodeCount]
	changed    pace.Broadcast // the stage has
}

// New registers the service's calls, which a node admits from its start.
func New(config Config) *Service {
	s := &Service{Config: config, twinCame: pace.NewBell(), grew: pace.NewBell(), lacks: pace.NewBell()}
	s.looks, s.counts = batch.New(lookLimits, s.look), batch.New(lookLimits, s.count)
	s.commits.here, s.commits.atTwin = batch.New(markingLimits, s.markHere), batch.New(twinMarkingLimits, s.markAtTwin)
	s.aloneMarks = batch.New(markingLimits, s.markAlone)
	s.register()
	s.registerMarks()
	s.Log.Watch(rsm.Packdir, func(event []byte) {
		if len(event) == 0 || event[0] == packdir.LackChanged {
			s.lacks.Ring()
		}
	})
	s.Log.Lead(s.checkAlone)
	s.logFrom(Stage_OPEN).Lead(s.backfill)
	s.logFrom(Stage_OPEN).Lead(s.watchTwin)
	s.logFrom(Stage_OPEN).Lead(s.keepTallied)
	return s
}

// Use completes the service. Call it before Run.
func (s *Service) Use(keys Keys, packs Packs, shards Shards) {
	s.keys, s.packs, s.shards = keys, packs, shards
}

// Advancing reports whether this node leads a closed cell that is on its way to opening, which is worth waiting for.
func (s *Service) Advancing() bool { return s.comparing.Load() && s.closedFor.Load() == nil }

// Stage returns how far this node may trust its cell's state.
func (s *Service) Stage() Stage { return Stage(s.stage.Load()) }

func (s *Service) setStage(stage Stage) {
	if Stage(s.stage.Swap(int32(stage))) != stage {
		s.changed.Raise()
	}
}

// await reports whether the stage came to be a wanted one before ctx ended.
func (s *Service) await(ctx context.Context, wanted func(Stage) bool) bool {
	for {
		changed := s.changed.Next()
		if wanted(s.Stage()) {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// Compared reports whether this cell is known to have every record that its twin has.
func (s *Service) Compared() bool { return s.Stage() >= Stage_OPEN }

// Whole reports whether this cell is known to have every pack that its twin has.
func (s *Service) Whole() bool {
	return s.Stage() >= Stage_OPEN && view(s, s.complete)
}

// Proven reports whether this cell has reached its marks, packs and all, with no accept-old to excuse a lack.
func (s *Service) Proven() bool { return !s.MayLack() && !view(s, hasPardon) }

// MayLack reports whether this node serves nothing yet, or its cell has yet to copy keys or packs from its twin.
func (s *Service) MayLack() bool { return s.Stage() == Stage_CLOSED || !view(s, s.complete) }

func (s *Service) complete(r rsm.Reader) bool {
	return established(r) && !slices.Contains(packdir.Lacking(r), s.Peers.Self().CellID())
}

// Report follows the cell's own, and takes back what that cannot know.
func (s *Service) Report(report *api.NodeReport) {
	stage := s.Stage()
	if why := s.closedFor.Load(); report.Leader && why != nil && stage == Stage_CLOSED {
		report.Problems, report.OldDisks = append(report.Problems, *why), true
	} else if doing := s.progress.Load(); report.Leader && doing != nil && (stage < Stage_SETTLED || !s.Whole()) {
		report.Problems = append(report.Problems, *doing)
	} else if report.Leader && s.joined.Load() && (stage < Stage_SETTLED || !view(s, packdir.SiteWhole)) {
		report.Problems = append(report.Problems, "Its site is catching up with the other.")
	}
	if report.Leader && stage >= Stage_OPEN && !s.Whole() {
		report.Warnings = append(report.Warnings, "its cell is copying from the other site: wipe none of its old disks until that is done and no data is lost")
	}
	report.TookAlone = s.Mark.Value().Alone > 0 && s.Peers.Map().Level() >= vault.GuardLevel
	if report.Cell != nil {
		report.Cell.MarksNeeded = s.marksNeededHere()
	}
	if s.estranged.Load() {
		report.Problems, report.Rift = append(report.Problems, estrangedProblem), true
	}
	if problem := s.twinLacks.Load(); problem != nil {
		report.Problems = append(report.Problems, *problem)
	}
	if problem := s.unadopted.Load(); problem != nil {
		report.Problems = append(report.Problems, *problem)
	}
	if report.Cell != nil && !view(s, s.complete) && !s.spare.Load() && !s.foundAlone.Load().spare() {
		report.Cell.NoteMissing(vault.PackShards)
	} else if report.Cell != nil && s.needsCheckAlone(stage) {
		s.reportAlone(report)
	}
	switch {
	case stage == Stage_CLOSED:
		report.CaughtUp, report.Cell = false, nil
	case stage == Stage_READING && !wire.Down(site.Twin(s.Peers)):
		report.CaughtUp = false
	}
}

func (s *Service) tell(format string, args ...any) {
	s.progress.Store(new(fmt.Sprintf(format, args...)))
}

func (s *Service) twin() wire.Caller { return site.Twin(s.Peers) }

func view[T any](s *Service, read func(rsm.Reader) T) (result T) {
	s.Log.View(func(r rsm.Reader) { result = read(r) })
	return result
}

func call[Request, Reply any](ctx context.Context, method wire.Method[Request, Reply], to wire.Caller, request *Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return method.Call(ctx, to, request)
}

// callAtLength is call for work that grows with the data. It waits for as long as the cell's log goes on answering.
func callAtLength[Request, Reply any](ctx context.Context, method wire.Method[Request, Reply], to wire.Caller, request *Request) (*Reply, error) {
	waiting, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(callTimeout, cancel)
	defer silence.Stop()
	go func() {
		for pace.Sleep(waiting, callTimeout/4) {
			if _, err := cycleCall.Call(waiting, to, &CycleRequest{}); err == nil {
				silence.Reset(callTimeout)
			}
		}
	}()
	reply, err := method.Call(waiting, to, request)
	if err != nil && waiting.Err() != nil && ctx.Err() == nil {
		return nil, vault.Errorf(vault.Unavailable, "its log has not answered for %v", callTimeout)
	}
	return reply, err
}
