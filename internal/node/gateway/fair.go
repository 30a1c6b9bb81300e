package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Once a large backup has begun, its data stands in every queue that other sources' calls pass through. So a source
// that runs many at once is made to take turns before they begin, and only with itself.
//
// A source's only upload begins at once. Each further one joins that source's line at the cell's leader, and waits until the
// source has fewer open than the leader allows, which is ownUploads at least.
// While any waits, the leader times a call to each node of the cell. The
// allowance doubles as long as all answer promptly, and halves when one does not. For example, a hundred backups of one source
// all begin within a few seconds on idle nodes. If two keep the nodes busy, they run two at a time, and another source waits for two only.
//
// The line only steers. A backup whose wait fails, or lasts longestTurn, begins anyway.

const (
	ownUploads = 2
	// A node that takes promptAnswer to answer a cellmate has no time to spare.
	promptAnswer = 10 * time.Millisecond
	// growthGap lets the load of new backups show before the allowance doubles again.
	growthGap = 500 * time.Millisecond
	// allowanceLife is how long an allowance lasts after its last use.
	allowanceLife = 5 * time.Second
	// turnGap is how often the first of a line looks whether its turn has come.
	turnGap = 25 * time.Millisecond
	// settling is about how long a new upload takes to be counted.
	settling = 2 * turnGap
	// longestTurn keeps backups that last for hours from holding their source's others up.
	longestTurn = time.Minute
	// A count of the open uploads serves for countLife times as long as it took, and for turnGap at least.
	countLife = 50
)

var (
	turnCall = wire.NewMethod[api.BeginRequest, api.Empty]("gateway.turn", vault.RoleNode, wire.Ordinary)
	echoCall = wire.NewMethod[api.Empty, api.Empty]("gateway.echo", vault.RoleNode, wire.AnyStage)
)

// fairness is a node's part in this.
type fairness struct {
	lines pace.Turns // by source

	timing       pace.Lock // guards the next three
	allowance    int
	timed, moved time.Time // when the cell was last timed, and the allowance last set

	mu       sync.Mutex     // guards the rest
	uploads  map[string]int // that are open, by source
	goodTill time.Time
}

func (g *Gateway) serveTurns() {
	g.fair.lines.Each = 1
	turnCall.Handle(g.Server, g.serveTurn)
	echoCall.Handle(g.Server, func(context.Context, *vault.Identity, *api.Empty) (*api.Empty, error) { return &api.Empty{}, nil })
}

// uploadsOf returns how many a source had a moment ago, at both sites.
func (g *Gateway) uploadsOf(source string) int {
	f := &g.fair
	f.mu.Lock()
	defer f.mu.Unlock()
	if began := time.Now(); !began.Before(f.goodTill) {
		f.uploads = map[string]int{}
		g.Log.View(func(state rsm.Reader) {
			for u := range catalog.Uploads(state) {
				f.uploads[u.Source]++
			}
		})
		f.goodTill = began.Add(max(countLife*time.Since(began), turnGap))
	}
	return f.uploads[source]
}

// awaitTurn comes before a Begin is logged, so an upload that waits holds nothing up.
func (g *Gateway) awaitTurn(ctx context.Context, from *vault.Identity, source string) {
	if !from.Owns(source) || g.uploadsOf(source) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, longestTurn)
	defer cancel()
	leader, _ := g.Log.Leader()
	_, _ = turnCall.Call(ctx, g.Peers.Node(leader), &api.BeginRequest{Source: source})
}

func (g *Gateway) serveTurn(ctx context.Context, _ *vault.Identity, request *api.BeginRequest) (*api.Empty, error) {
	leave, err := g.fair.lines.Enter(ctx, request.Source)
	if err != nil {
		return nil, err
	}
	defer leave()
	// Uploads that have just begun, at either site, must get into the count. The higher the allowance, the less one more matters.
	pace.Sleep(ctx, settling*ownUploads/time.Duration(g.allowance(ctx, 0)))
	for {
		open := g.uploadsOf(request.Source)
		if open < g.allowance(ctx, open) || !pace.Sleep(ctx, turnGap) {
			break
		}
	}
	return &api.Empty{}, nil
}

// allowance returns how many uploads a source may have open. It grows only for a caller that has used it up.
func (g *Gateway) allowance(ctx context.Context, open int) int {
	f := &g.fair
	f.timing.Lock()
	defer f.timing.Unlock()
	if time.Since(f.timed) > allowanceLife {
		f.allowance, f.moved = ownUploads, time.Now()
	}
	if time.Since(f.timed) < turnGap {
		return f.allowance
	}
	prompt := g.cellIsPrompt(ctx)
	f.timed = time.Now()
	if !prompt {
		f.allowance, f.moved = max(f.allowance/2, ownUploads), f.timed
	} else if open >= f.allowance && time.Since(f.moved) >= growthGap {
		f.allowance, f.moved = 2*f.allowance, f.timed
	}
	return f.allowance
}

// cellIsPrompt leaves out the nodes that backups do without, since they are down or demoted.
func (g *Gateway) cellIsPrompt(ctx context.Context) bool {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, promptAnswer)
	defer cancel()
	var all sync.WaitGroup
	for _, member := range g.Peers.Members() {
		if node := g.Peers.Node(member.NodeID()); !wire.Down(node) && !wire.Slow(node) {
			all.Go(func() { _, _ = echoCall.Call(ctx, node, &api.Empty{}) })
		}
	}
	all.Wait()
	return time.Since(began) < promptAnswer
}
