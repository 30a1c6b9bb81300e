package gateway

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A node's door cannot hold back a source that sends through all nodes of the cell at once. So a source's
// uploads take turns, and only with each other. See journal/sources-take-turns.md.
//
// An upload's first Query, which comes before its data, asks the cell's leader for a turn. That lasts until the upload ends.
// A source gets as many fresh turns as its allowance, which is one at least, and a few times as many in all. While it asks
// for more, the leader asks each node for its promise. The allowance doubles as long as all answer promptly and keep no
// small backup waiting, and halves otherwise.
//
// For example, a hundred backups of one source all send within a few seconds on nodes with time to spare. If one keeps
// the nodes busy, they send one at a time at each site, and another source waits behind those only.
//
// Turns only steer. A backup whose wait fails, or lasts longestTurnWait, goes on anyway.

const (
	// A turn is fresh for freshTurn. An upload that lasts longer may only be slow, so the next need not wait for it.
	freshTurn, turnsPerFresh = time.Second, 4
	// turnLife keeps backups that run for hours from holding up their source's others.
	turnLife = 10 * time.Second
	// A node that takes promptAnswer to answer a cellmate has no time to spare.
	promptAnswer = 10 * time.Millisecond
	// growthGap lets the load of new backups show before the allowance doubles again. No small backup should wait so long.
	growthGap = 250 * time.Millisecond
	// turnGap is how often the first of a line looks whether its turn has come.
	turnGap         = 25 * time.Millisecond
	longestTurnWait = time.Minute
)

var turnCall = wire.NewMethod[TurnRequest, api.Empty]("gateway.turn", vault.RoleNode, wire.Ordinary)

// turns is the leader's record of them.
type turns struct {
	lines pace.Turns // by source. Only the first of a line steers that source's share.

	mu     sync.Mutex // guards the rest, and each share's given and used
	shares map[string]*share
	swept  time.Time
}

// share is one source's.
type share struct {
	given     map[vault.BackupID]time.Time
	allowance int
	moved     time.Time // when the allowance was last set, or the wait for it began
	used      time.Time
}

func (g *Gateway) serveTurns() {
	g.turns.lines.Each, g.turns.shares = 1, map[string]*share{}
	turnCall.Handle(g.Server, g.serveTurn)
}

// awaitTurn passes an S3 endpoint's uploads: it speaks for many writers, and bounds its own.
func (g *Gateway) awaitTurn(ctx context.Context, u *upload) {
	leader, _ := g.Log.Leader()
	if u.hadTurn.Load() || leader == 0 || api.IsBucket(u.Source) || u.Replaces != nil || g.Peers.Map().Level() < vault.LineLevel {
		return
	}
	defer u.hadTurn.Store(true)
	ctx, cancel := context.WithTimeout(ctx, longestTurnWait)
	defer cancel()
	go func() { // a leader that hangs must not hold the backup up beyond the election
		for now := leader; now == leader && pace.Sleep(ctx, turnGap); {
			now, _ = g.Log.Leader()
		}
		cancel()
	}()
	_, _ = turnCall.Call(ctx, g.Peers.Node(leader), &TurnRequest{Source: u.Source, Upload: u.id[:]})
}

func (g *Gateway) serveTurn(ctx context.Context, _ *vault.Identity, request *TurnRequest) (*api.Empty, error) {
	id, err := vault.ID16[vault.BackupID](request.Upload)
	if err != nil {
		return nil, err
	}
	s, hasTurn := g.turns.shareOf(request.Source, id)
	if hasTurn { // it has asked through another node
		return new(api.Empty), nil
	}
	leave, err := g.turns.lines.Enter(ctx, request.Source)
	if err != nil {
		return nil, err
	}
	defer leave()
	for s.moved = time.Now(); ; {
		var taken bool
		if g.Log.View(func(state rsm.Reader) { taken = g.turns.take(s, id, state) }); taken {
			return new(api.Empty), nil
		}
		s.steer(g.cellIsPrompt(ctx))
		if !pace.Sleep(ctx, turnGap) {
			return nil, vault.Errorf(vault.Unavailable, "waiting for a turn: %v", context.Cause(ctx))
		}
	}
}

// shareOf also forgets the sources that have not asked for long.
func (t *turns) shareOf(source string, id vault.BackupID) (_ *share, hasTurn bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.swept) > turnLife {
		maps.DeleteFunc(t.shares, func(_ string, s *share) bool { return time.Since(s.used) > 2*turnLife })
		t.swept = time.Now()
	}
	if t.shares[source] == nil {
		t.shares[source] = &share{given: map[vault.BackupID]time.Time{}, allowance: 1}
	}
	s := t.shares[source]
	s.used = time.Now()
	_, hasTurn = s.given[id]
	return s, hasTurn
}

// take gives an upload a turn, if there is room or it has one.
func (t *turns) take(s *share, id vault.BackupID, state rsm.Reader) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	s.used = time.Now()
	if _, has := s.given[id]; has {
		return true
	}
	maps.DeleteFunc(s.given, func(id vault.BackupID, _ time.Time) bool { return catalog.GetUpload(state, id) == nil })
	fresh, all := 0, 0
	for _, given := range s.given {
		if time.Since(given) < freshTurn {
			fresh++
		}
		if time.Since(given) < turnLife {
			all++
		}
	}
	if fresh >= s.allowance || all >= turnsPerFresh*s.allowance {
		return false
	}
	s.given[id] = time.Now()
	return true
}

// steer is for a source that has used its allowance up.
func (s *share) steer(prompt bool) {
	if !prompt {
		s.allowance, s.moved = max(s.allowance/2, 1), time.Now()
	} else if time.Since(s.moved) >= growthGap {
		s.allowance, s.moved = 2*s.allowance, time.Now()
	}
}

// cellIsPrompt leaves out the nodes that backups do without, since they are down or demoted.
func (g *Gateway) cellIsPrompt(ctx context.Context) bool {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, promptAnswer)
	defer cancel()
	var all sync.WaitGroup
	var waiting atomic.Bool
	for _, member := range g.Peers.Members() {
		if node := g.Peers.Node(member.NodeID()); !wire.Down(node) && !wire.Slow(node) {
			all.Go(func() {
				if told, _ := api.AskPromise.Call(ctx, node, new(api.PromiseRequest)); time.Duration(told.GetOwn().GetStoring()) > growthGap {
					waiting.Store(true)
				}
			})
		}
	}
	all.Wait()
	return time.Since(began) < promptAnswer && !waiting.Load()
}
