package wire

import "time"

// In a rush, thousands of backups stand still while one node does, and every node has just been answering within
// milliseconds. So one unanswered ping is then enough to give a node up, after SuspectAfter in all.
//
// A process that is short of CPU makes no such haste, since its neighbours may be too. A node that was given up
// wrongly earns extra patience with its next answer, and that ends the haste towards it.

const (
	// clientRushSpan covers the two calls of a small backup.
	clientRushSpan = time.Second
	// calmLateness is the longest that a hasty node has lately waited for a processor.
	calmLateness = tickInterval / 2
)

// ExpectRush is for a client that is about to call a node which it knows to be in a rush. A node sees that by its own calls.
func (p *Pool) ExpectRush() { p.rushUntil.Store(int64(p.now() + clientRushSpan)) }

func (r *Remote) hasty() bool {
	p := r.pool
	if p.config.Patience != DefaultPatience || r.extraPatience() > 0 {
		return false
	}
	return p.now() < time.Duration(p.rushUntil.Load()) || p.Lateness().InRush() && p.Lateness().Worst() < calmLateness
}
