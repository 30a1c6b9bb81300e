package policy

import (
	"slices"
	"time"
)

const day = 24 * time.Hour

// ShrinkWindow is how long after its date a backup is what later ones are found to have shrunk from, and is kept for that (R17).
const ShrinkWindow = 30 * day

// shortest is the least that each tier's periods last, one with another.
var shortest = [Tiers]time.Duration{day, 7 * day, 28 * day, 365 * day}

// Backup is what a policy needs to know of one.
type Backup struct {
	Created    time.Time
	Incomplete bool
	// Shrunk means under half the size of the last one that had not shrunk.
	Shrunk bool
	// Unsound is damaged or unconfirmed. It fills no slot, and no policy touches it.
	Unsound bool
	// OwnRetention means that it was given --keep. It may go sooner than a policy
	// would like, so it fills no slot, and no policy expires it.
	OwnRetention bool
}

// Fate is what the policies want for one backup.
type Fate struct {
	// Expire means that no policy keeps it once it is Age old, by date and by countdown.
	// A slot is lost only by the passing of periods, so wrong clocks cannot hurry that (R13).
	Expire bool
	Age    time.Duration
	// Locks are the tiers that lock it.
	Locks []*Tier
}

// Planner applies a set of rules.
type Planner struct {
	rules []*Rules
	zones []*time.Location
}

// NewPlanner fails if any of the rules cannot be followed.
func NewPlanner(all []*Rules) (*Planner, error) {
	p := &Planner{rules: all}
	for _, rules := range all {
		if err := rules.Check(); err != nil {
			return nil, err
		}
		zone, err := rules.location()
		if err != nil {
			return nil, err
		}
		p.zones = append(p.zones, zone)
	}
	return p, nil
}

// Covers reports whether any policy applies to a source.
func (p *Planner) Covers(source string) bool {
	return slices.ContainsFunc(p.rules, func(r *Rules) bool { return r.Covers(source) })
}

// Plan returns the fate of each of one source's backups, given in the order of their
// commits. Where several policies apply, a backup that any of them keeps is kept.
func (p *Planner) Plan(source string, backups []Backup) []Fate {
	fates := make([]Fate, len(backups))
	if !p.Covers(source) {
		return fates
	}
	newest, newestComplete := -1, -1
	for i, b := range backups {
		if fates[i].Expire = b.counts(); b.counts() {
			newest = i
		}
		if b.counts() && !b.Incomplete {
			newestComplete = i
		}
	}
	for _, i := range []int{newest, newestComplete} {
		if i >= 0 {
			fates[i].Expire = false
		}
	}
	for i := 1; i < len(backups); i++ {
		if backups[i].Shrunk && !backups[i-1].Shrunk {
			fates[i-1].Age = ShrinkWindow
		}
	}
	for n, rules := range p.rules {
		if rules.Covers(source) {
			rules.apply(p.zones[n], backups, fates)
		}
	}
	return fates
}

func (b Backup) counts() bool { return !b.Unsound && !b.OwnRetention }

// flaws ranks the backups that compete for a slot: the lowest fills it.
func (b Backup) flaws() (rank int) {
	if b.Shrunk {
		rank += 2
	}
	if b.Incomplete {
		rank++
	}
	return rank
}

func (r *Rules) apply(zone *time.Location, backups []Backup, fates []Fate) {
	for i := range fates {
		fates[i].Age = max(fates[i].Age, time.Duration(r.Within))
	}
	for unit, tier := range r.Tiers {
		if keep := int(tier.GetKeep()); keep > 0 {
			// A day less allows for changes of the zone's offset.
			age := time.Duration(min(keep-1, int(maxAge/shortest[unit])))*shortest[unit] - day
			holders := firsts(backups, unit, zone, Backup.counts)
			for rank, i := range holders {
				fates[i].Age = max(fates[i].Age, age)
				fates[i].Expire = fates[i].Expire && rank < len(holders)-keep
			}
		}
		if tier.Locks() {
			for _, i := range firsts(backups, unit, zone, func(b Backup) bool { return !b.Unsound }) {
				fates[i].Locks = append(fates[i].Locks, tier)
			}
		}
	}
}

// firsts returns each period's first backup among those with the fewest flaws, in the
// order of their commits. So a backup with a date in the future ages like any other.
func firsts(backups []Backup, unit int, zone *time.Location, eligible func(Backup) bool) (holders []int) {
	places := map[[2]int]int{}
	for i, b := range backups {
		if !eligible(b) {
			continue
		}
		period := periodOf(b.Created.In(zone), unit)
		if at, seen := places[period]; !seen {
			places[period], holders = len(holders), append(holders, i)
		} else if b.flaws() < backups[holders[at]].flaws() {
			holders[at] = i
		}
	}
	slices.Sort(holders)
	return holders
}

func periodOf(date time.Time, unit int) [2]int {
	switch unit {
	case Daily:
		return [2]int{date.Year(), date.YearDay()}
	case Weekly:
		year, week := date.ISOWeek()
		return [2]int{year, week}
	case Monthly:
		return [2]int{date.Year(), int(date.Month())}
	default:
		return [2]int{date.Year()}
	}
}
