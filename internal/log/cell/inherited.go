package cell

import (
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
)

// Releases up to 0.4.0 let a node back in with a state from another history. Its log has long been the cell's, so only
// its state shows that. Each replica notes a fingerprint of the state that it has inherited, and a majority's stands (R16).

// witnessPatience is how long a starting node waits for a majority to agree on a fingerprint.
const witnessPatience = 5 * time.Second

// noteInheritance comes before the first entry of a term.
func (a *applier) noteInheritance(term uint64) {
	if a.config.Fingerprint != nil && a.writer.Index > genesis.Index && a.writer.Term < firstNamedTerm && term >= firstNamedTerm {
		a.amend(func(c *Charter) { c.Inherited = a.config.Fingerprint(a.writer) | 1 })
	}
}

// witness returns the furthest of the runs whose inherited state a majority of the voters share, or nil.
func (l *living) witness() *Standing {
	roster := l.best.Charter.Roster
	for _, candidate := range l.settled {
		inherited := candidate.Charter.GetInherited()
		alike := slices.DeleteFunc(slices.Clone(l.settled), func(a *Standing) bool { return a.Charter.GetInherited() != inherited })
		if inherited != 0 && roster.seated(alike) >= roster.quorum() {
			return furthestOf(alike)
		}
	}
	return nil
}

// straysFrom reports whether a node has inherited another state than a witness, which may be nil.
func (s *Standing) straysFrom(witness *Standing) bool {
	return witness != nil && s.Charter.GetInherited() != 0 && s.Charter.Inherited != witness.Charter.Inherited
}

// awaitWitness keeps a replica that has strayed from ever being caught up.
func (r *replica) awaitWitness() bool {
	for began := time.Now(); charterOf(r.disk.state.Point()).GetInherited() != 0; {
		if _, v := r.poll(Farewell_STAYING); v.strays {
			r.lost.Ring()
		} else if v.witnessed || time.Since(began) > witnessPatience {
			break
		}
		if !pace.Sleep(r.ctx, firstPollPause) {
			return false
		}
	}
	return true
}
