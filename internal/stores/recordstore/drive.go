package recordstore

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// maxSteps bounds the steps that a driver takes for one caller. An intent needs two, or five if it is cancelled.
	maxSteps = 32
	// lookEvery is how often the home's leader finishes what a driver has left, and levels the sites.
	lookEvery = 5 * time.Second
)

// Calls to the home, from any node of a cell 0, and from the home to the twin.
var (
	prepareCall = wire.NewMethod[PrepareRequest, Result]("records.prepare", vault.RoleNode, wire.NeedsTwin)
	changeCall  = wire.NewMethod[records.Change, Result]("records.change", vault.RoleNode, wire.NeedsTwin)
	levelCall   = wire.NewMethod[Standing, Standing]("records.level", vault.RoleNode, wire.NeedsLeader)
	decideCall  = wire.NewMethod[records.Decide, Decision]("records.decide", vault.RoleNode, wire.NeedsLeader)
)

// checkOpen keeps a cell that may be on old disks out of every change.
func (s *Store) checkOpen() error {
	if !s.config.Open() {
		return vault.Errorf(vault.Unavailable, "%s has yet to catch up with the other site", s.config.Peers.Self().Name)
	}
	return nil
}

// servePrepare leaves both logs with every earlier change, and so shows that the twin answers.
func (s *Store) servePrepare(ctx context.Context, _ *vault.Identity, asked *PrepareRequest) (*Result, error) {
	if err := s.catchUp(ctx); err != nil {
		return nil, vault.Errorf(vault.Unavailable, "the change needs both sites: %v", err.Error())
	}
	made, err := s.made(asked.Request, 0)
	return &Result{Made: made}, err
}

func (s *Store) catchUp(ctx context.Context) error {
	if err := s.level(ctx); err != nil {
		return err
	}
	return s.inTurn(ctx, func() error { return s.finishOpen(ctx) })
}

func (s *Store) inTurn(ctx context.Context, work func() error) error {
	if err := s.checkOpen(); err != nil {
		return err
	}
	if err := s.turn.Acquire(ctx, 1); err != nil {
		return vault.Rekind(vault.Unavailable, err)
	}
	defer s.turn.Release(1)
	return work()
}

func (s *Store) serveChange(ctx context.Context, _ *vault.Identity, change *records.Change) (*Result, error) {
	change.Request.Complete(s.config.Trail)
	err := s.inTurn(ctx, func() error {
		if err := s.propose(ctx, &records.Command{Op: &records.Command_Intend{Intend: change}}); err != nil {
			return err
		}
		if err := s.finishOpen(ctx); err != nil {
			return vault.Errorf(vault.Unknown, "the change was interrupted, and the other site may have made it: %v", err.Error())
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	made, err := s.made(change.Request, change.Name)
	if made {
		err = s.mark(ctx)
	}
	return &Result{Made: made}, err
}

// finishOpen returns once the intent that is open now, if any, has been settled.
func (s *Store) finishOpen(ctx context.Context) error {
	var name uint64
	for range maxSteps {
		fence := s.twinFence.Load() // before the barrier: see records.Next
		var step *records.Step
		err := s.Read(ctx, func(state rsm.Reader) error {
			if open := records.OpenIntent(state); open != nil && (name == 0 || name == open.Name) {
				name, step = open.Name, records.Next(state, fence)
			}
			return nil
		})
		if err != nil || step == nil {
			return err
		}
		if err := s.take(ctx, step); err != nil {
			return err
		}
	}
	return vault.Errorf(vault.Busy, "the sites' records keep changing")
}

func (s *Store) take(ctx context.Context, step *records.Step) error {
	if step.Cancel != nil {
		return s.propose(ctx, step.Cancel)
	}
	decision, err := call(ctx, decideCall, site.Twin(s.config.Peers), step.Decide.GetDecide())
	if err != nil {
		return err
	}
	if settle := step.Settle(decision.Result); settle != nil {
		return s.propose(ctx, settle)
	}
	return s.level(ctx)
}

func (s *Store) serveDecide(ctx context.Context, _ *vault.Identity, decide *records.Decide) (*Decision, error) {
	if err := s.checkOpen(); err != nil {
		return nil, err
	}
	command := &records.Command{Op: &records.Command_Decide{Decide: decide}}
	result, err := s.config.Log.Propose(ctx, rsm.Records, command.Encode())
	return &Decision{Result: result}, err
}

// level, at the home, gives each site's log what only the other has, and learns the twin's fence.
func (s *Store) level(ctx context.Context) error {
	own, err := s.standing(ctx)
	if err != nil {
		return err
	}
	twin := site.Twin(s.config.Peers)
	theirs, err := call(ctx, levelCall, twin, own)
	if err != nil {
		return err
	}
	s.twinFence.Store(theirs.Fence)
	return s.copyIfBehind(ctx, twin, theirs.Vector)
}

// TakeAdditions logs what the other site has added alone, which otherwise comes some seconds after the two are in touch again.
func (s *Store) TakeAdditions(ctx context.Context) error {
	if err := s.checkOpen(); err != nil {
		return err
	}
	return s.Copy(ctx, site.Twin(s.config.Peers), false)
}

func (s *Store) serveLevel(ctx context.Context, from *vault.Identity, theirs *Standing) (*Standing, error) {
	if err := s.checkOpen(); err != nil {
		return nil, err
	}
	if err := s.copyIfBehind(ctx, s.config.Peers.Node(from.Node), theirs.Vector); err != nil {
		return nil, err
	}
	return s.standing(ctx)
}

func (s *Store) copyIfBehind(ctx context.Context, from wire.Caller, theirs *record.Vector) error {
	if s.logged().Covers(theirs) {
		return nil
	}
	return s.Copy(ctx, from, true)
}

func (s *Store) standing(ctx context.Context) (standing *Standing, _ error) {
	if err := s.checkOpen(); err != nil {
		return nil, err
	}
	if err := s.absorb(ctx); err != nil {
		return nil, err
	}
	err := s.Read(ctx, func(state rsm.Reader) error {
		standing = &Standing{Vector: records.VectorOf(state), Fence: catalog.Fence(state)}
		return nil
	})
	return standing, err
}

// lead runs on the home's leader.
func (s *Store) lead(ctx context.Context, _ uint64) {
	for pace.Sleep(ctx, lookEvery) {
		if err := s.catchUp(ctx); err != nil {
			s.config.Logger.Debug("the sites' records are not known to be level", "error", err)
		}
	}
}

func call[Request, Reply any](
	ctx context.Context, method wire.Method[Request, Reply], to wire.Caller, request *Request,
) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
	defer cancel()
	return method.Call(ctx, to, request)
}
