package peers

import (
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A node is slow if, in half of the last rounds, it took far longer over a probe than all but two of its fellows. Why
// it did is not asked, with one exception. A node that does as much work as the busiest of them is busy, and its waits
// for a processor do not count: its clients would only make the next node as busy.
// A node is slow too if its replica is far further behind the log than theirs, since its backups wait for that.
const (
	judgedRounds = 8
	lateRounds   = judgedRounds / 2
	// leastRounds are needed for a verdict, so that a short hiccup is none.
	leastRounds = lateRounds + 1
	// maxSlow nodes can stand out at once, besides those that are demoted.
	maxSlow = vault.CellFailures
	// leastFellows are needed as a yardstick.
	leastFellows = 3
	// A demoted node is still slow once it has been late in stillLateRounds.
	stillLateRounds = 2
	// A slow replica is at least leastBehind behind, since replicas rest when they may, and behindFactor times as far as its fellows.
	leastBehind  = time.Second
	behindFactor = 4
	// A probe waits for a processor so many times at the node that answers it.
	waitsPerProbe = 4
)

// reading is what the probes of one node show.
type reading struct {
	id      vault.NodeID
	waits   []time.Duration // one for each round, the latest last
	reply   *ProbeReply     // nil if it has yet to answer
	demoted bool
}

func (r reading) latest() time.Duration { return r.waits[len(r.waits)-1] }

func (r reading) late() time.Duration { return time.Duration(r.reply.GetLate()) }

func (r reading) behind() time.Duration { return time.Duration(r.reply.GetBehind()) }

// usual is the wait that lateRounds of the rounds have reached, or stillLateRounds for a node that is demoted.
func (r reading) usual() time.Duration {
	if r.demoted {
		return nthWorst(slices.Clone(r.waits), stillLateRounds)
	}
	return nthWorst(slices.Clone(r.waits), lateRounds)
}

// nthWorst returns the least of the times if they are fewer than n. It sorts them.
func nthWorst(times []time.Duration, n int) time.Duration {
	slices.Sort(times)
	return times[max(len(times)-n, 0)]
}

func measure(readings []reading, of func(reading) time.Duration) []time.Duration {
	times := make([]time.Duration, len(readings))
	for i, r := range readings {
		times[i] = of(r)
	}
	return times
}

// allowance is the longest wait that is not late beside the usual one. Where processors are short
// all round, any node may be the one that waits longest, so the longest wait for one is added: the fellows', or this node's own.
func (t tempo) allowance(usual time.Duration, self reading, mates []reading) time.Duration {
	late := max(self.late(), nthWorst(measure(mates, reading.late), len(mates)/2+1))
	return t.leastLateness + site.Allowance(usual, 0) - site.LagAfter + late
}

// someLag reports whether a node that is not demoted was late in the last round. It may be this one, or its link may make all the others so.
func (t tempo) someLag(self reading, mates []reading) bool {
	waits := measure(mates, reading.latest)
	allowed := t.allowance(min(self.latest(), nthWorst(waits, len(waits)/2+1)), self, mates)
	lags := func(r reading) bool { return !r.demoted && (r.latest() > allowed || r.behind() > leastBehind) }
	return self.latest() > allowed || slices.ContainsFunc(mates, lags)
}

// slowAmong returns the cellmates that are slow.
func (t tempo) slowAmong(self reading, mates []reading) (slow []reading) {
	fellows := slices.DeleteFunc(slices.Clone(mates), func(r reading) bool { return r.demoted })
	if len(fellows) == 0 {
		return nil
	}
	allowed := t.allowance(nthWorst(measure(fellows, reading.usual), maxSlow+1), self, mates)
	backlog := leastBehind + t.gap + allowed + behindFactor*nthWorst(measure(fellows, reading.behind), maxSlow+1)
	busiest := self.reply.GetLoad()
	for _, r := range mates {
		busiest = max(busiest, r.reply.GetLoad())
	}
	for _, r := range mates {
		var excused time.Duration
		if load := r.reply.GetLoad(); load == 0 || 3*load >= 2*busiest {
			excused = waitsPerProbe * r.late()
		}
		known := len(r.waits) >= leastRounds || r.demoted && len(r.waits) >= stillLateRounds
		if known && (r.usual() > allowed+excused || r.behind() > backlog) {
			slow = append(slow, r)
		}
	}
	return slow
}
