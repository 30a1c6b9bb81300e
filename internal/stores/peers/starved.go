package peers

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A virtual machine that loses half of its processors to other tenants answers each call some tens of milliseconds
// late.
// No probe can tell that from noise, and yet a hub or a leader there holds up every backup at several steps.
// The kernel knows of the loss. So a node in a rush whose host is starved, where most of its cellmates' are not,
// demotes itself. That takes no watch, and ends voteLife after its last word. See journal/entry-nodes-by-host.md.
const (
	// A host is starved if it loses leastStarved thousandths of all its processor time. An idle one loses little of
	// that.
	leastStarved = 400
	// Its counters are read every theftGap, and the share is that since theftReadings ago, so one bad second is not
	// enough.
	theftGap      = time.Second
	theftReadings = 2
	// A reading that is older than theftLife says nothing.
	theftLife = 3 * theftGap
	// starvedGap is the least time between two of a starved node's comparisons with its cellmates.
	starvedGap = voteLife / 3
)

// theft follows what this node's host loses to other tenants.
type theft struct {
	share atomic.Uint32 // as in a ProbeReply
	read  atomic.Pointer[time.Time]

	mu       sync.Mutex // guards what follows
	readings []hostTimes
	compared time.Time
}

type hostTimes struct{ stolen, all float64 }

func (t *theft) isFresh() bool {
	read := t.read.Load()
	return read != nil && time.Since(*read) <= theftLife
}

// lately returns the share in thousandths plus one, or 0 if the node has not been in a rush for long enough to know.
func (t *theft) lately() uint32 {
	if !t.isFresh() {
		return 0
	}
	return t.share.Load()
}

// take notes the host's counters. The caller holds mu.
func (t *theft) take(stolen, all float64) {
	if !t.isFresh() {
		t.readings = nil
	}
	var share uint32
	if len(t.readings) == theftReadings {
		if old := t.readings[0]; all > old.all {
			share = 1 + uint32(1000*max(stolen-old.stolen, 0)/(all-old.all))
		}
		t.readings = t.readings[1:]
	}
	t.readings = append(t.readings, hostTimes{stolen, all})
	t.share.Store(share)
	t.read.Store(new(time.Now()))
}

// watchHost is called with the vitals, so a node that is in no rush pays nothing.
func (p *Peers) watchHost() {
	t := &p.theft
	last := t.read.Load()
	if p.slowness.HostTimes == nil || last != nil && time.Since(*last) < theftGap {
		return
	}
	if !p.lateness.InRush() || p.Map().Level() < vault.ProofLevel || !t.mu.TryLock() {
		return
	}
	go func() {
		t.take(p.slowness.HostTimes())
		share := t.lately()
		due := share > leastStarved && time.Since(t.compared) >= starvedGap
		if due {
			t.compared = time.Now()
		}
		t.mu.Unlock()
		if due && p.matesFareBetter(share) {
			p.voteSlow(p.identity.Node)
		}
	}()
}

// matesFareBetter reports whether most of the cell's nodes know that their hosts lose under half as much.
func (p *Peers) matesFareBetter(own uint32) bool {
	ctx, cancel := context.WithTimeout(p.life, theftGap)
	defer cancel()
	members := p.Members()
	better := make(chan bool, len(members))
	for _, member := range members {
		go func() {
			reply, err := probe.Call(ctx, p.Node(member.NodeID()), &Probe{})
			better <- err == nil && reply.Stolen > 0 && 2*reply.Stolen < own
		}()
	}
	count := 0
	for range members {
		if <-better {
			count++
		}
		if 2*count > len(members) {
			return true
		}
	}
	return false
}
