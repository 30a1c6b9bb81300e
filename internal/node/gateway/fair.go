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
// A source's first ownUploads begin at once. Each further one waits in that source's line at the cell's leader. The
// line moves by one whenever one of them has ended, and quickly for as long as the leader has processor time to spare.
// For example, a hundred backups of one source all begin within three seconds on idle nodes. If they keep the nodes
// busy, they run two at a time, and another source's backup waits for those two only.
//
// The line only steers. A backup whose wait fails, or lasts longestTurn, begins anyway.

const (
	ownUploads = 2
	// A node has no time to spare if it has lately waited so long for a processor.
	starvedAfter = 10 * time.Millisecond
	// turnGap lets one backup's load show before the next is let in.
	turnGap = 25 * time.Millisecond
	// longestTurn keeps backups that last for hours from holding their source's others up.
	longestTurn = time.Minute
	// A count of the open uploads serves for countLife times as long as it took, and for turnGap at least.
	countLife = 50
)

var turnCall = wire.NewMethod[api.BeginRequest, api.Empty]("gateway.turn", vault.RoleNode, wire.Ordinary)

// fairness is a node's part in this.
type fairness struct {
	lines    pace.Turns // by source
	lateness pace.Lateness

	mu       sync.Mutex
	uploads  map[string]int // that are open, by source
	goodTill time.Time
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
	if !from.Owns(source) || g.uploadsOf(source) < ownUploads {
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
	late := g.fair.lateness.Worst()
	for late >= starvedAfter && g.uploadsOf(request.Source) >= ownUploads && pace.Sleep(ctx, turnGap) {
		late = g.fair.lateness.Worst()
	}
	time.AfterFunc(turnGap+2*late, leave) // by when this one's upload should be in the log
	return &api.Empty{}, nil
}
