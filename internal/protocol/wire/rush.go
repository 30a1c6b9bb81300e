package wire

import "time"

// In a rush, thousands of backups stand still while one node does, and every node has just been answering within
// milliseconds. So one unanswered ping is then enough to give a node up, after SuspectAfter in all.
//
// A process that is short of CPU makes no such haste, since its neighbours may be too. A node that was given up
// wrongly earns extra patience with its next answer, and that ends the haste towards it. A client is too short-lived
// to learn that way, so it goes by its handshake, which has waited in the same queues as its pings will.

const (
	// clientRushSpan covers one call of a small backup.
	clientRushSpan = time.Second
	// calmLateness is the longest that a hasty process has lately waited for a processor.
	calmLateness = tickInterval / 2
	// A hasty client bears a silence of at least patientHandshakes times its handshake.
	patientHandshakes = 6
)

// ExpectRush is for a client that is about to call a node which may be in a rush. A node sees that by its own calls.
func (p *Pool) ExpectRush() { p.rushUntil.Store(int64(p.now() + clientRushSpan)) }

// ExpectNoRush undoes ExpectRush.
func (p *Pool) ExpectNoRush() { p.rushUntil.Store(0) }

// hasty reports whether the connection's silence counts sooner than usual. The caller holds mu.
func (c *outbound) hasty() bool {
	p := c.remote.pool
	if p.config.Patience != DefaultPatience || c.remote.extraPatience() > 0 {
		return false
	}
	if p.now() < time.Duration(p.rushUntil.Load()) {
		return c.watch.silence >= patientHandshakes*c.handshakeTook && p.Lateness().Noted() < calmLateness
	}
	return p.Lateness().InRush() && p.Lateness().Worst() < calmLateness
}
