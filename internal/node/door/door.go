// Package door lets the data of backups into a node, and knows how long they wait there.
//
// A node takes on no more than it can finish well within its deadlines. The rest waits here, where no deadline runs, so
// being late never has work done twice. Credentials take turns. Restores do not pass the door, and so go first.
// It only steers: no answer depends on it. See journal/the-door.md.
package door

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// Puts of largePutBytes or more have a lane of their own, so that a small backup never waits for one.
	largePutBytes = 256 << 10
	// A put under way keeps about a core busy. Past mostLargeBytes, a pack that one disk's queue
	// refuses has been written to eleven others in vain.
	largeBytesPerThread, mostLargeBytes = 4 << 20, 32 << 20
	// The lanes hold so much, with what waits. That leaves a quarter of the clients' memory to other calls.
	largeHeldBytes, smallHeldBytes = 512 << 20, 256 << 20
	// The small lane's window begins at firstSmallBytes, and never closes to less than leastSmallBytes.
	firstSmallBytes, leastSmallBytes = 4 << 20, 1 << 20
	smallParts                       = 8
	// callBytes is about what a call costs a node and the link between the sites, whatever it brings.
	callBytes = 2 << 10

	// New backups are told to keep their data once others have waited for longestWait. That answer takes busyPause, so they ask seldom.
	longestWait, busyPause = 20 * time.Second, 2 * time.Second

	// A slow small backup may open an upload, so that a closing case waits for it. That is the one work
	// that lateness adds, so it is rationed, and a node that is late with a crowd allows none.
	standInsPerSecond, standInsAtOnce = 30, 100
)

// Door is safe for concurrent use.
type Door struct {
	small, large lane
	// The time that each step of a small backup takes.
	opening, querying, storing, committing watch
	standIns                               *rate.Limiter
}

// New returns an open door.
func New() *Door {
	largeBytes := min(max(runtime.GOMAXPROCS(0)*largeBytesPerThread, api.MaxBatchBytes), mostLargeBytes)
	d := &Door{standIns: rate.NewLimiter(standInsPerSecond, standInsAtOnce)}
	d.small.init(limits{least: leastSmallBytes, first: firstSmallBytes, most: smallHeldBytes, held: smallHeldBytes, parts: smallParts})
	d.large.init(limits{least: largePutBytes, first: largeBytes, most: largeBytes, held: largeHeldBytes, parts: 1})
	return d
}

// Timed has the door time a route's calls if they are steps of a backup. It goes outermost, since a node can be slow in its checks too.
func (d *Door) Timed(route wire.Route) wire.Route {
	step := map[string]*watch{
		api.Hello.Name: &d.opening, api.Begin.Name: &d.opening, api.Query.Name: &d.querying, api.Save.Name: &d.committing, api.Commit.Name: &d.committing,
	}[route.Name]
	if serve := route.Serve; step != nil {
		route.Serve = func(ctx context.Context, from *vault.Identity, request wire.Message) (reply wire.Message, err error) {
			err = step.time(func() (err error) {
				reply, err = serve(ctx, from, request)
				return err
			})
			return reply, err
		}
	}
	return route
}

// Open lets a backup begin, or says Busy before that has sent any data.
func (d *Door) Open(ctx context.Context) error {
	if d.isJammed() && (!pace.Sleep(ctx, busyPause) || d.isJammed()) {
		return vault.Errorf(vault.Busy, "the node has a long queue of backups")
	}
	return nil
}

func (d *Door) isJammed() bool {
	_, waiting := d.small.count()
	return waiting > 0 && d.storing.oldest() > longestWait
}

// Put runs a step that stores so many bytes, in its turn.
func (d *Door) Put(ctx context.Context, credential string, bytes int, step func() error) error {
	if bytes >= largePutBytes {
		return d.large.pass(ctx, credential, min(bytes, api.MaxBatchBytes), step)
	}
	return d.Save(ctx, credential, bytes, step)
}

// Save is Put for a step that is small by nature.
func (d *Door) Save(ctx context.Context, credential string, bytes int, step func() error) error {
	return d.storing.time(func() error { return d.small.pass(ctx, credential, callBytes+bytes, step) })
}

// Promise returns how long the slowest step of a small backup is likely to take now.
func (d *Door) Promise() *api.Promise {
	storing := d.storing.wait()
	slowest := max(d.opening.wait(), d.querying.wait(), storing, d.committing.wait())
	age, took := d.committing.lastProof()
	return &api.Promise{Wait: int64(slowest), Storing: int64(storing), ProofAge: int64(age), ProofTook: int64(took)}
}

// MayStandIn reports whether one more small backup may open an upload if it turns out slow.
func (d *Door) MayStandIn() bool {
	if inside, waiting := d.small.count(); inside+waiting > standInsAtOnce && d.storing.wait() > api.ClosingGrace/2 {
		return false
	}
	return d.standIns.Allow()
}
