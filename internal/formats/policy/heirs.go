package policy

import (
	"math"
	"slices"
	"time"
)

// When a period's locked backup goes, another becomes its first. That heir is locked in turn, if it is younger than the lock.

// Forever is how long a backup stays if nothing will expire it.
const Forever = time.Duration(math.MaxInt64)

// lockLeft returns how long the tier's lock on a backup would yet run.
func (t *Tier) lockLeft(b Backup) time.Duration {
	return b.Created.UTC().AddDate(int(t.LockYears), 0, 0).Add(time.Duration(t.LockNanos)).Sub(b.Created) - b.Counted
}

// HeirsFor returns, for each backup, for how long from now it may have an heir.
func (p *Planner) HeirsFor(source string, backups []Backup) []time.Duration {
	return p.heirsFor(source, backups, slices.Repeat([]time.Duration{Forever}, len(backups)))
}

// heirsFor counts each heir only until it goes. An earlier backup is none, since its lock would end first.
func (p *Planner) heirsFor(source string, backups []Backup, goes []time.Duration) []time.Duration {
	heirs := make([]time.Duration, len(backups))
	for n, rules := range p.rules {
		for unit, tier := range rules.Tiers {
			if !tier.Locks() || !rules.Covers(source) {
				continue
			}
			later := map[[2]int]time.Duration{}
			for i, b := range slices.Backward(backups) {
				if period := periodOf(b.Created.In(p.zones[n]), unit); b.sound() {
					heirs[i], later[period] = max(heirs[i], later[period]), max(later[period], min(tier.lockLeft(b), goes[i]))
				}
			}
		}
	}
	return heirs
}

// Foresee is Plan with the locks that heirs will get, if the rules act after a wait, and no backup is made, erased or released.
func (p *Planner) Foresee(source string, backups []Backup, wait time.Duration) []Fate {
	foreseen := p.Plan(source, backups)
	fates, left, places := foreseen, slices.Clone(backups), make([]int, len(backups))
	for i := range places {
		places[i] = i
	}
	for now := wait; ; fates = p.Plan(source, left) {
		goes := make([]time.Duration, len(left))
		for i, fate := range fates {
			for _, tier := range fate.Locks {
				if known := &foreseen[places[i]]; tier.lockLeft(left[i]) > now {
					if left[i].Stays = max(left[i].Stays, tier.lockLeft(left[i])); !slices.Contains(known.Locks, tier) {
						known.Locks = append(known.Locks, tier)
					}
				}
			}
			goes[i] = max(now, left[i].goes(fate))
		}
		if now = nextChange(left, fates, goes, p.heirsFor(source, left, goes)); now == Forever {
			return foreseen
		}
		kept := 0
		for i := range left {
			if goes[i] > now {
				left[kept], places[kept] = left[i], places[i]
				kept++
			}
		}
		left, places = left[:kept], places[:kept]
	}
}

// nextChange returns when the first backup goes that leaves an heir, or that may have kept such a one, as a shrunk one can.
func nextChange(backups []Backup, fates []Fate, goes, heirs []time.Duration) time.Duration {
	next, lastHeir := Forever, time.Duration(0)
	for i, b := range backups {
		if len(fates[i].Locks) > 0 {
			lastHeir = max(lastHeir, heirs[i])
		}
		if len(fates[i].Locks) > 0 && goes[i] < heirs[i] || (b.Shrunk || b.Unusual || b.Suspect) && goes[i] < lastHeir {
			next = min(next, goes[i])
		}
	}
	return next
}

// goes returns how long from now a backup will expire.
func (b Backup) goes(fate Fate) time.Duration {
	switch {
	case b.OwnRetention:
		return b.Stays
	case fate.Expire:
		return max(b.Stays, fate.Age-b.Counted)
	}
	return Forever
}
