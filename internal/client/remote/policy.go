package remote

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Patience belongs to the caller. A backup or a restore has work to lose and nobody waiting on each call, so it waits
// while there is reason to hope. Whatever answers another program, as a mount or an S3 endpoint does, is Prompt:
// that program is held meanwhile, and can ask again.

const (
	// Patience outlasts an election, yet tells a person soon that the cluster is down.
	Patience = 4 * time.Second
	// ElectionPatience outlasts an election in a loaded cell.
	ElectionPatience = 10 * time.Second
	// readingPatience is how long a restore waits for a cluster that gives no reason to hope.
	readingPatience = 15 * time.Second
	// OverloadPatience outlasts a flood of clients. It applies under any policy while the nodes answer that they are only busy.
	OverloadPatience = time.Minute
	// MostPatience ends every wait that grows, such as WhileSilent while some node gives signs of life.
	MostPatience = 5 * time.Minute
)

// RetryPolicy says how long a route repeats a call, counted from its first failure.
// The longest of the durations that apply wins. The zero policy tries each site and gives up.
type RetryPolicy struct {
	// Patience always applies.
	Patience time.Duration
	// OnceReached applies once a node has been reached, although it could not serve.
	OnceReached time.Duration
	// WhileSilent applies if nodes take connections and say nothing. Under a flood of clients
	// they may only be behind with their handshakes.
	WhileSilent time.Duration
	// WhileElecting applies for as long as nodes say that their cell is choosing a leader.
	WhileElecting time.Duration
	// WhileAdvancing applies for as long as a node says that its cell is getting on, with catching up or with a busy log.
	WhileAdvancing time.Duration
	// WhileOffline applies if no node of either site takes or refuses a connection, as while a laptop changes networks,
	// or if a login page answers in their place.
	// Patience starts again once one does. It is for work that has something to lose.
	WhileOffline time.Duration
	// WhileSlow repeats a call that broke or met silence for as long as the client's bytes crawl over a full link.
	// It ends if the route's nodes stay silent, or after MostPatience in which none of the client's chunks have crossed.
	WhileSlow bool
	// Moves lets a call that its node is far behind with move to another. It is for steps of a backup that cost little to repeat.
	Moves bool
	// NoEffect marks calls that change nothing that a user can see. They never fail as Unknown.
	NoEffect bool
}

// The usual policies.
var (
	// Change is for a user's request that changes something.
	Change = RetryPolicy{Patience: Patience, OnceReached: ElectionPatience}
	// Query is for one that does not.
	Query = RetryPolicy{Patience: Patience, OnceReached: ElectionPatience, NoEffect: true}
	// Brief is for a call that is not worth waiting out a slow election for.
	Brief = RetryPolicy{Patience: Patience, NoEffect: true}
	// BestEffort is for a call that may as well fail.
	BestEffort = RetryPolicy{NoEffect: true}
	// Opening is for the first call of a restore, which has nothing to lose yet.
	Opening = RetryPolicy{
		Patience: Patience, OnceReached: readingPatience, NoEffect: true,
		WhileElecting: OverloadPatience, WhileAdvancing: MostPatience, WhileSlow: true,
	}
	// Reading is for its other calls.
	Reading = RetryPolicy{
		Patience: readingPatience, NoEffect: true,
		WhileElecting: MostPatience, WhileAdvancing: MostPatience, WhileOffline: MostPatience, WhileSlow: true,
	}
)

// isQuery reports whether the policy is for a call that changes nothing, and whose answer is worth waiting for.
func (p RetryPolicy) isQuery() bool {
	return p.NoEffect && p.OnceReached == Query.OnceReached && p.WhileSilent == 0
}

// Prompt returns the policy without the waits that can last minutes.
func (p RetryPolicy) Prompt() RetryPolicy {
	return RetryPolicy{Patience: p.Patience, OnceReached: p.OnceReached, Moves: p.Moves, NoEffect: p.NoEffect}
}

type restoringKey struct{}

// ForRestore has the queries under a context wait as the Opening that they lead to would.
func ForRestore(ctx context.Context) context.Context {
	return context.WithValue(ctx, restoringKey{}, true)
}

func (p RetryPolicy) within(ctx context.Context) RetryPolicy {
	if p.isQuery() && ctx.Value(restoringKey{}) != nil {
		p.WhileAdvancing, p.WhileSlow = Opening.WhileAdvancing, Opening.WhileSlow
	}
	return p
}

// cellAdvances takes a call's failure, and reports whether any call has lately heard that the cell is getting on.
// Only its leader may know that, and each call meets the leader only now and then.
func (c *Cluster) cellAdvances(cell vault.CellID, err error) bool {
	if api.IsAdvancing(err) {
		c.advancing.Store(cell, time.Now())
	}
	said, ever := c.advancing.Load(cell)
	return ever && time.Since(said.(time.Time)) < ElectionPatience
}

// OverSlowLinks returns the policy with WhileSlow.
func (p RetryPolicy) OverSlowLinks() RetryPolicy {
	p.WhileSlow = true
	return p
}

// With returns a route that retries by another policy.
func (r Route) With(policy RetryPolicy) Route {
	r.Retry = policy
	return r
}
