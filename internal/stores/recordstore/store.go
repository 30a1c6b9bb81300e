// Package recordstore carries changes to keyed records through both sites, and copies the records to all who keep them.
// Package records has the protocol. CONTRIBUTING.md shows how to add a kind.
//
// A change is acknowledged only once both sites have logged it and have its audit entries. For the kinds that cell 0
// alone keeps, both sites' marks must cover it too. The other kinds are also in each node's Replica.
package recordstore

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// conflictPatience is how long a change starts over because others have come first.
	conflictPatience = 20 * time.Second
	// longestBackoff bounds the random pause before it does.
	longestBackoff = 500 * time.Millisecond
)

// Config is what a Store needs.
type Config struct {
	Peers   site.Peers
	Server  wire.Registrar
	Log     rsm.Log // with records.Apply as its rsm.Records machine
	Logger  *slog.Logger
	Replica *Replica
	Trail   requests.Trail
	// Open reports whether the cell has caught up with its twin (R16).
	Open func() bool
	// Mark returns once the twin has this site's audit trail, and both sites' marks cover it.
	Mark func(context.Context) error
	// SpreadHere returns once the nodes of this site's catalog cells have what this node's replica has.
	SpreadHere func(context.Context) error
}

// Store is one node's part in keeping the records. Only the nodes of cell 0 read and change them.
type Store struct {
	config    Config
	turn      *semaphore.Weighted // at the home, one of this node's callers drives the open intent
	twinFence atomic.Uint64
	marked    atomic.Pointer[record.Vector] // at the home, what this node knows both sites' marks to cover
}

// New registers the store's calls and its leader's job.
func New(config Config) *Store {
	s := &Store{config: config, turn: semaphore.NewWeighted(1)}
	pullLogCall.Handle(config.Server, s.servePull)
	prepareCall.Handle(config.Server, s.servePrepare)
	changeCall.Handle(config.Server, s.serveChange)
	markCall.Handle(config.Server, s.serveMark)
	levelCall.Handle(config.Server, s.serveLevel)
	decideCall.Handle(config.Server, s.serveDecide)
	if self := config.Peers.Self(); self.SiteID() == records.Home && self.Cell == 0 {
		config.Log.Lead(s.lead)
	}
	return s
}

// Read calls look on a state that has every change which was acknowledged before the call, unless the cell has yet to
// catch up with its twin. records.Get and records.List read it.
func (s *Store) Read(ctx context.Context, look func(rsm.Reader) error) error {
	if s.config.Peers.Self().Cell != 0 {
		return vault.Errorf(vault.Invalid, "only cell 0 keeps the records")
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return vault.NoEffect(err)
	}
	state, release := s.config.Log.Snapshot()
	defer release()
	return look(state)
}

// Kept is Read for the kinds that nodes keep. It also has what the log has lost with its disks, and this node has not.
func (s *Store) Kept(ctx context.Context) (rsm.Reader, error) {
	err := s.Read(ctx, func(rsm.Reader) error { return nil })
	s.config.Replica.TakeLog()
	return s.config.Replica.State(), err
}

// Change makes one change at both sites. edit builds it, and runs again if another change comes first. It may set the
// request's events. If the request has acted already, edit does not run.
//
// After Unknown the change may still take effect, and after any other error this call's never does (R18).
// A caller that has changed a kind which nodes keep must then spread it (R20).
func (s *Store) Change(ctx context.Context, request *requests.Request, edit func(*records.Tx) error) error {
	home := s.config.Peers.Cell(records.Home, 0)
	return s.untilMade(ctx, func() (bool, error) {
		prepared, err := prepareCall.Call(ctx, home, &PrepareRequest{Request: &requests.Request{
			Ticket: request.GetTicket(), Digest: request.GetDigest(),
		}})
		if err != nil {
			return false, vault.NoEffect(err)
		}
		change := &records.Change{Name: newName(), Request: request} // a repeat, which the home only finishes
		if !prepared.Made {
			if change, err = s.build(ctx, request, edit); err != nil {
				return false, s.onceMarked(ctx, err)
			}
			s.config.Replica.TakeLog()
			if err := request.AdmitAgain(ctx); err != nil {
				return false, err
			}
		}
		result, err := changeCall.Call(ctx, home, change)
		return result.GetMade(), err
	})
}

// Add is Change at this site alone, which must have given the request its ticket. Its writes go beside the values that
// the records have, and replace none. It returns once this site's nodes have it, whose copies outlast old disks.
func (s *Store) Add(ctx context.Context, request *requests.Request, edit func(*records.Tx) error) error {
	err := s.untilMade(ctx, func() (made bool, err error) {
		if err := s.absorb(ctx); err != nil {
			return false, vault.NoEffect(err)
		}
		if made, err = s.made(request, 0); made || err != nil {
			return made, err
		}
		change, err := s.build(ctx, request, edit)
		if err != nil {
			return false, err
		}
		request.Complete(s.config.Trail)
		if err := s.propose(ctx, &records.Command{Op: &records.Command_Add{Add: change}}); err != nil {
			return false, err
		}
		s.config.Trail.CopyTrail(ctx)
		return s.made(request, change.Name)
	})
	if err != nil {
		return err
	}
	return s.config.SpreadHere(ctx)
}

// untilMade repeats a try that has given way to another change, and then brings this node's replica up to date.
func (s *Store) untilMade(ctx context.Context, try func() (made bool, err error)) error {
	for began, backoff := time.Now(), time.Millisecond; ; backoff = min(2*backoff, longestBackoff) {
		made, err := try()
		if err != nil {
			return err
		}
		if made {
			break
		}
		if time.Since(began) > conflictPatience || !pace.Sleep(ctx, rand.N(backoff)) {
			return vault.Errorf(vault.Busy, "the same records keep being changed by others")
		}
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return vault.Errorf(vault.Unknown, "the change is recorded, and not yet in force: %v", err.Error())
	}
	s.config.Replica.TakeLog()
	return nil
}

func (s *Store) build(ctx context.Context, request *requests.Request, edit func(*records.Tx) error) (*records.Change, error) {
	if err := s.absorb(ctx); err != nil {
		return nil, vault.NoEffect(err)
	}
	var change *records.Change
	err := s.Read(ctx, func(state rsm.Reader) error {
		tx := records.Begin(state)
		if err := edit(tx); err != nil {
			return err
		}
		change = tx.Change()
		change.Name, change.Request = newName(), request
		return change.Check()
	})
	return change, err
}

// made reports whether a change of this log's is made, under a name or by an earlier try of its request.
func (s *Store) made(request *requests.Request, name uint64) (made bool, err error) {
	s.config.Log.View(func(r rsm.Reader) {
		made, err = records.Made(r, request)
		made = made || records.OutcomeOf(r, name) == records.Outcome_MADE
	})
	return made, err
}

func (s *Store) propose(ctx context.Context, command *records.Command) error {
	_, err := s.config.Log.Propose(ctx, rsm.Records, command.Encode())
	return err
}

func newName() uint64 { return rand.Uint64() | 1<<63 }
