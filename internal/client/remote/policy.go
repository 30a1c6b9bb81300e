package remote

import "time"

const (
	// Patience outlasts an election, yet tells a person soon that the cluster is down.
	Patience = 4 * time.Second
	// ElectionPatience outlasts an election in a loaded cell.
	ElectionPatience = 10 * time.Second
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
	// WhileOffline applies if no node of either site takes or refuses a connection, as while a laptop changes networks.
	// Patience starts again once one does. It is for work that has something to lose.
	WhileOffline time.Duration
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
)

// isQuery reports whether the policy is for a call that changes nothing, and whose answer is worth waiting for.
func (p RetryPolicy) isQuery() bool {
	return p.NoEffect && p.OnceReached == Query.OnceReached && p.WhileSilent == 0
}

// With returns a route that retries by another policy.
func (r Route) With(policy RetryPolicy) Route {
	r.Retry = policy
	return r
}
