package gateway

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// Once a large backup has begun, its data stands in every queue that other sources' calls pass through. So a source
// that starts many at once takes turns before they begin, and only with itself. See journal/sources-take-turns.md.
//
// Each Begin asks the cell's leader for a turn, which lasts until the upload ends. A source gets as many fresh turns as
// its allowance, which is one at least, and a few times as many in all. While it asks for more, the leader times a call
// to each node of the cell. The allowance doubles as long as all answer promptly, and halves when one does not.
//
// For example, a hundred backups of one source all begin within a few seconds on nodes with time to spare. If one keeps
// the nodes busy, they begin one at a time at each site, and another source waits behind those only.
//
// Turns only steer. A backup whose wait fails, or lasts longestTurnWait, begins anyway.

const (
	// A turn is fresh for freshTurn. An upload that lasts longer may only be slow, so the next need not wait for it.
	freshTurn, turnsPerFresh = time.Second, 4
	// turnLife keeps backups that run for hours from holding up their source's others.
	turnLife = 10 * time.Second
	// openingPatience is how long a turn is kept for an upload that the log has not heard of.
	openingPatience = 2 * time.Second
	// A node that takes promptAnswer to answer a cellmate has no time to spare.
	promptAnswer = 10 * time.Millisecond
	// growthGap lets the load of new backups show before the allowance doubles again.
	growthGap = 250 * time.Millisecond
	// turnGap is how often the first of a line looks whether its turn has come.
	turnGap         = 25 * time.Millisecond
	longestTurnWait = time.Minute
)

var turnCall = wire.NewMethod[api.BeginRequest, api.Empty]("gateway.turn", vault.RoleNode, wire.Ordinary)

// turns is the leader's record of them.
type turns struct {
	lines pace.Turns // by source. Only the first of a line uses that source's share.

	mu     sync.Mutex // guards the rest, and each share's used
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

// awaitTurn comes before a Begin is logged, so an upload that waits holds nothing up.
// An S3 endpoint takes no turns: it speaks for many writers, and bounds its own uploads.
func (g *Gateway) awaitTurn(ctx context.Context, from *vault.Identity, request *api.BeginRequest) {
	leader, _ := g.Log.Leader()
	if leader == 0 || !from.Owns(request.Source) || api.IsBucket(request.Source) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, longestTurnWait)
	defer cancel()
	go func() { // a leader that hangs must not hold the backup up beyond the election
		for now := leader; now == leader && pace.Sleep(ctx, turnGap); {
			now, _ = g.Log.Leader()
		}
		cancel()
	}()
	named := &api.BeginRequest{Source: request.Source, Nonce: request.Nonce, AskedAt: request.AskedAt}
	_, _ = turnCall.Call(ctx, g.Peers.Node(leader), named)
}

func (g *Gateway) serveTurn(ctx context.Context, _ *vault.Identity, request *api.BeginRequest) (*api.Empty, error) {
	leave, err := g.turns.lines.Enter(ctx, request.Source)
	if err != nil {
		return nil, err
	}
	defer leave()
	id, s := g.Twin.UploadID(request), g.turns.shareOf(request.Source)
	delete(s.given, id) // a repeat keeps its turn
	for s.moved = time.Now(); ; {
		g.Log.View(s.endTurns)
		if s.hasRoom() {
			s.given[id] = time.Now()
			return new(api.Empty), nil
		}
		s.steer(g.cellIsPrompt(ctx))
		if !pace.Sleep(ctx, turnGap) {
			return nil, vault.Errorf(vault.Unavailable, "waiting for a turn: %v", context.Cause(ctx))
		}
	}
}

// shareOf also forgets the sources whose turns have all ended.
func (t *turns) shareOf(source string) *share {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.swept) > turnLife {
		maps.DeleteFunc(t.shares, func(_ string, s *share) bool { return time.Since(s.used) > 2*turnLife })
		t.swept = time.Now()
	}
	if t.shares[source] == nil {
		t.shares[source] = &share{given: map[vault.BackupID]time.Time{}, allowance: 1}
	}
	t.shares[source].used = time.Now()
	return t.shares[source]
}

func (s *share) endTurns(state rsm.Reader) {
	maps.DeleteFunc(s.given, func(id vault.BackupID, given time.Time) bool {
		if catalog.GetUpload(state, id) != nil {
			return time.Since(given) > turnLife
		}
		return catalog.Known(state, id) || time.Since(given) > openingPatience
	})
}

func (s *share) hasRoom() bool {
	fresh := 0
	for _, given := range s.given {
		if time.Since(given) < freshTurn {
			fresh++
		}
	}
	return fresh < s.allowance && len(s.given) < turnsPerFresh*s.allowance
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
	for _, member := range g.Peers.Members() {
		if node := g.Peers.Node(member.NodeID()); !wire.Down(node) && !wire.Slow(node) {
			all.Go(func() { _, _ = twin.Hail.Call(ctx, node, new(api.Empty)) })
		}
	}
	all.Wait()
	return time.Since(began) < promptAnswer
}
