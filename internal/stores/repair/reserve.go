package repair

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/protocol/site"
)

// Taking over the shards of a node that is down could fill the other disks, and every backup would then be refused.
// The twin still has all that data, so such takeovers leave each disk's reserve to backups (see site.SpareRoom).
//
// Two things come before the reserve. With every node that stays up, a takeover is of a node that an operator is
// removing, and has to finish. And while the twin is gone, a pack with no parity left is one disk from being lost.

// twinGrace is how long the twin must be silent to count as gone. It outlasts a restart, or a short cut of the link.
const twinGrace = 10 * time.Minute

// reserve decides which takeovers may go on. It belongs to one run of keepRepaired.
type reserve struct {
	*Service
	applies     bool      // a node that stays in the cell is down
	silentSince time.Time // when the twin was first found silent, or zero
	twinGone    bool
}

// refresh takes up the roster of an audit, and reports whether the twin has just gone or come back.
// It asks after the twin only while room is wanted.
func (r *reserve) refresh(ctx context.Context, members *roster, roomWanted bool) (changed bool) {
	r.applies = slices.ContainsFunc(r.config.Peers.Members(), func(n *site.Node) bool { return !n.Leaving && !members.keeping[n.Id] })
	switch {
	case !r.applies || r.config.ProbeTwin == nil || !roomWanted && r.silentSince.IsZero():
		r.silentSince = time.Time{}
	case r.config.ProbeTwin(ctx) == nil:
		r.silentSince = time.Time{}
	case r.silentSince.IsZero():
		r.silentSince = time.Now()
	}
	wasGone := r.twinGone
	r.twinGone = !r.silentSince.IsZero() && time.Since(r.silentSince) >= twinGrace
	return r.twinGone != wasGone
}

// binds reports whether a job must leave the reserve alone.
func (r *reserve) binds(j job) bool {
	takeover := j.pack.Stripe.Nodes[j.index] != r.self.Id
	return r.applies && takeover && (!r.twinGone || !j.urgent())
}

// fitting returns the jobs for which there is room now, if they are done in order.
// Only urgent ones may use the last standby bytes, since the node that should repair such a pack may prove to be full.
// With onlyUrgent, the other takeovers get no room at all (see scarcity.go).
func (r *reserve) fitting(jobs []job, standby int64, onlyUrgent bool) (fit []job) {
	space := r.store.Space()
	room := site.SpareRoom(space.Used, space.Free)
	for _, j := range jobs {
		fits := shardBytes(j.pack) < room
		if !j.urgent() {
			fits = !onlyUrgent && shardBytes(j.pack)+standby < room
		}
		if fits || !r.binds(j) {
			fit, room = append(fit, j), room-shardBytes(j.pack)
		}
	}
	return fit
}
