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
// Where nodes are late by turns, none is slow: its record must also be far worse than the median cellmate's.
const (
	judgedRounds = 8
	lateRounds   = judgedRounds / 2
	// leastRounds are needed for a verdict, so that a short hiccup is none.
	leastRounds = lateRounds + 1
	// leastFellows are needed as a yardstick.
	leastFellows = 3
	// leastLateness is how much later than its fellows a slow node is, however quick they are.
	leastLateness = 15 * time.Millisecond
	// leastBehind is the same for its replica, which rests when it may, and a backlog is behindFactor times theirs.
	leastBehind  = time.Second
	behindFactor = 4
	// A slow node's record is recordFactor times the usual one.
	recordFactor = 6
	// A probe waits for a processor so many times at the node that answers it.
	waitsPerProbe = 4
)

// reading is what the probes of one node show.
type reading struct {
	id    vault.NodeID
	waits []time.Duration // one for each round, the latest last
	reply *ProbeReply     // nil if it has yet to answer
	// record is how late it has been in the last minute or so. See records.go.
	record  time.Duration
	demoted bool
}

func (r reading) latest() time.Duration { return r.waits[len(r.waits)-1] }

func (r reading) late() time.Duration { return time.Duration(r.reply.GetLate()) }

func (r reading) behind() time.Duration { return time.Duration(r.reply.GetBehind()) }

// usual is the wait that lateRounds of the rounds have reached.
func (r reading) usual() time.Duration { return nthWorst(slices.Clone(r.waits), lateRounds) }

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
func allowance(usual time.Duration, self reading, mates []reading) time.Duration {
	late := max(self.late(), nthWorst(measure(mates, reading.late), len(mates)/2+1))
	return leastLateness + site.Allowance(usual, 0) - site.LagAfter + late
}

// lateAmong returns how late each cellmate was in the last round, which for most is 0, and whether this node was late itself.
// If its own link is slow, all the others are late.
func lateAmong(self reading, mates []reading) (by []time.Duration, own bool) {
	waits := measure(mates, reading.latest)
	allowed := allowance(min(self.latest(), nthWorst(waits, len(waits)/2+1)), self, mates)
	return measure(mates, func(r reading) (late time.Duration) {
		if r.latest() > allowed {
			late = r.latest()
		}
		if r.behind() > leastBehind {
			late += r.behind()
		}
		return late
	}), self.latest() > allowed
}

// usualRecord is the median cellmate's.
func usualRecord(mates []reading) time.Duration {
	return nthWorst(measure(mates, func(r reading) time.Duration { return r.record }), len(mates)/2+1)
}

// slowAmong returns the cellmates that are slow.
func slowAmong(self reading, mates []reading) (slow []reading) {
	allowed := allowance(nthWorst(measure(mates, reading.usual), maxSlow+1), self, mates)
	backlog := leastBehind + allowed + behindFactor*nthWorst(measure(mates, reading.behind), maxSlow+1)
	busiest := self.reply.GetLoad()
	for _, r := range mates {
		busiest = max(busiest, r.reply.GetLoad())
	}
	for _, r := range mates {
		var excused time.Duration
		if load := r.reply.GetLoad(); load == 0 || 3*load >= 2*busiest {
			excused = waitsPerProbe * r.late()
		}
		standsOut := r.demoted || r.record >= recordFactor*usualRecord(mates)
		if standsOut && len(r.waits) >= leastRounds && (r.usual() > allowed+excused || r.behind() > backlog) {
			slow = append(slow, r)
		}
	}
	return slow
}
