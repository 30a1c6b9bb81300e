package report

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// lateSlack admits backups that commit while the report is made. One dated later than
// that came from wrong clocks, and must not stand for every night until its date.
const lateSlack = time.Hour

// tally gathers the facts about every source, from one pass over the listings.
type tally struct {
	Report
	circumstances
	plan
	sources   map[string]*history
	lines     map[*client.Line]*ownJob
	dayStarts []time.Time // one more than Days
}

// history is all that is kept about a source.
type history struct {
	facts
	name     string
	backups  int
	allLines client.Lines
	damaged  *client.Listing
	shrunk   []*client.Listing // since the window began, each the newest of its line so far
	unusual  *Source
	credited bool // it has a credential that works
}

func newTally(now time.Time, window Period) *tally {
	t := &tally{sources: map[string]*history{}, lines: map[*client.Line]*ownJob{}}
	t.plan = plan{
		zone: now.Location(), machines: map[string]*client.Machine{}, schedules: map[scheduleKey]*schedule{},
	}
	from, to := window.bounds(now)
	t.Made, t.Window.From, t.Window.To, t.Unread = now.UTC(), from.UTC(), to.UTC(), []string{}
	t.now, t.window = now, span{from, now.Add(lateSlack)}
	if window.isHours() {
		t.window.to = to
		t.nightBefore.from, t.nightBefore.to = window.bounds(to.Add(-time.Second))
	}
	year, month, today := now.Date()
	for day := today - growthDays + 1; day <= today+1; day++ {
		date := time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
		start := time.Date(year, month, day, 0, 0, 0, 0, now.Location())
		if start.Day() != date.Day() { // summer time skipped this midnight
			_, start = start.ZoneBounds()
		}
		t.dayStarts, t.Days = append(t.dayStarts, start), append(t.Days, Day{Date: date.Format(time.DateOnly)})
	}
	t.Days = t.Days[:growthDays]
	return t
}

func (t *tally) source(name string) *history {
	h := t.sources[name]
	if h == nil {
		h = &history{name: name, facts: t.startFacts(name)}
		t.sources[name] = h
	}
	return h
}

// lastShrunk returns the source's newest backup if that has shrunk, or else a recent one that is the newest of its line.
func (h *history) lastShrunk() *client.Listing {
	switch {
	case h.newest != nil && h.newest.ShrunkFrom > 0:
		return h.newest
	case len(h.shrunk) > 0:
		return h.shrunk[len(h.shrunk)-1]
	}
	return nil
}

func later(kept, l *client.Listing) *client.Listing {
	if kept != nil && kept.Created.After(l.Created) {
		return kept
	}
	return l
}

func (t *tally) add(b Backup) {
	if b.Parked {
		t.addParked(b)
		return
	}
	l := b.Listing
	if l.DatedEarly > 0 {
		l = new(*l)
		l.Created = l.Created.Add(l.DatedEarly)
	}
	h := t.source(l.Source)
	h.named = false
	t.Space.Backups++
	t.Space.LogicalBytes = plus(t.Space.LogicalBytes, l.LogicalBytes)
	t.Locks.add(b, t.Made)
	if h.backups++; t.Catalogue != nil {
		t.Catalogue.add(b, h.name)
	}
	if l.Damaged {
		h.damaged = later(h.damaged, l)
	}
	// An unconfirmed backup may not be at both sites.
	if l.Unconfirmed || savesNothing(l) || l.Created.After(t.Made.Add(lateSlack)) {
		return
	}
	t.watch(h, l)
	t.credit(h, l)
	if !l.SourceSince.IsZero() {
		h.heardOf(l.SourceSince)
	}
	if day := sort.Search(len(t.dayStarts), func(i int) bool { return t.dayStarts[i].After(l.Created) }) - 1; day >= 0 && day < growthDays {
		t.Days[day].Backups++
		t.Days[day].LogicalBytes = plus(t.Days[day].LogicalBytes, l.LogicalBytes)
	}
	if l.Created.Before(t.Window.From) {
		return
	}
	h.shrunk = slices.DeleteFunc(h.shrunk, l.SameLine)
	if l.ShrunkFrom > 0 {
		h.shrunk = append(h.shrunk, l)
	}
	if t.window.precedes(l) {
		t.Window.Later++
		return
	}
	if l.Created.After(t.window.to) {
		t.Window.Overran++
	}
	t.Window.add(l)
}

// abridgement returns what may be left out without changing the report, or nil. A job counts as running by its backups of the
// last RunningWindow, and a central one is judged by the runs that it owed up to twice longestRest before the window.
func (t *tally) abridgement(status *client.Status) *client.Abridgement {
	before := earlier(t.Made.Add(-client.RunningWindow), t.Window.From.Add(-2*longestRest)).Add(-24 * time.Hour)
	if t.Catalogue != nil {
		if !slices.ContainsFunc(status.Sites, func(site client.SiteStatus) bool { return site.Backups > maxCatalogued }) {
			return nil
		}
		t.Catalogue.oldBefore = before
	}
	return &client.Abridgement{Before: before, LocksAfter: t.Made.Add(Near + time.Millisecond), Unlisted: t.addUnlisted}
}

func (t *tally) addUnlisted(left client.Unlisted) {
	t.source(left.Source).backups += int(left.Backups)
	t.Space.Backups += int(left.Backups)
	t.Space.LogicalBytes = plus(t.Space.LogicalBytes, left.LogicalBytes)
	t.Locks.Locked += int(left.Locked)
}

// savesNothing reports whether a listing is a bucket's delete marker or empty object. Records below level 4 do not tell the two apart.
func savesNothing(l *client.Listing) bool {
	return l.DeleteMarker || api.IsBucket(l.Source) && l.LogicalBytes == 0
}

func (w *Window) add(l *client.Listing) {
	if w.Backups == 0 || l.Created.Before(w.First) {
		w.First = l.Created
	}
	if began := l.Created.Add(-l.Took); w.Backups == 0 || began.Before(w.Began) {
		w.Began = began
	}
	if l.Created.After(w.Last) {
		w.Last = l.Created
	}
	w.Backups++
	w.LogicalBytes = plus(w.LogicalBytes, l.LogicalBytes)
	w.Slices[min(l.Created.Sub(w.From)/w.Slice(), windowSlices-1)]++
}

// Length returns how long the window is.
func (w Window) Length() time.Duration { return w.To.Sub(w.From) }

// Used returns the time from the start of the window's first backup to the end of its last, which may overrun it.
func (w Window) Used() time.Duration { return w.Last.Sub(w.Began) }

// Slice is the length of each of Slices.
func (w *Window) Slice() time.Duration { return w.Length() / windowSlices }

func (k *Locks) add(l Backup, now time.Time) {
	if len(l.Holds) > 0 {
		k.Held++
	}
	if l.LockEnds.IsZero() {
		return
	}
	k.Locked++
	if l.LockEnds.Sub(now) <= Near {
		k.EndingSoon++
	}
	if l.LockEnds.After(k.LastEnds) {
		k.LastEnds = l.LockEnds
	}
}

func describe(name string, l *client.Listing) Source {
	if l == nil {
		return Source{Name: name}
	}
	return Source{Name: name, Backup: l.ID.String(), Created: human.Exact{Time: l.Created}, LogicalBytes: l.LogicalBytes}
}

func (t *tally) finish() *Report {
	r := t.Report
	r.Missed, r.Incomplete, r.Damaged, r.Retired, r.Growers = []Source{}, []Source{}, []Source{}, []Source{}, []Source{}
	r.Shrunk, r.Unusual, r.Unknown, r.Jobs = []Source{}, []Source{}, []Source{}, map[string]int{}
	for _, state := range JobStates {
		r.Jobs[state] = 0
	}
	for name, h := range t.sources {
		h.lines = t.ownJobs(h)
		v := t.judge(&h.facts)
		s := describe(name, h.newest)
		s.GrowthBytes = t.growth(h)
		if s.GrowthBytes > 0 {
			r.Growers = append(r.Growers, s)
		}
		s.Cause, s.CaughtUp = v.cause, v.caughtUp
		t.count(&r, h, s, v)
		state := h.addAlarms(&r, v)
		if r.Catalogue != nil {
			s.Jobs = v.jobs
			r.Catalogue.Sources = append(r.Catalogue.Sources, Summary{s, state, h.backups, describe(name, h.damaged)})
		}
	}
	r.Causes = countCauses(r.Missed)
	if r.Catalogue != nil {
		r.Catalogue.finish(&t.plan)
	}
	// The longest without a backup comes first.
	for _, list := range [][]Source{r.Missed, r.Incomplete, r.Damaged, r.Retired, r.Shrunk, r.Unusual, r.Unknown} {
		slices.SortFunc(list, func(a, b Source) int { return cmp.Or(a.Created.Compare(b.Created.Time), cmp.Compare(a.Name, b.Name)) })
	}
	slices.SortFunc(r.Growers, func(a, b Source) int {
		return cmp.Or(cmp.Compare(b.GrowthBytes, a.GrowthBytes), cmp.Compare(a.Name, b.Name))
	})
	r.Growers = slices.Clone(r.Growers[:min(len(r.Growers), maxGrowers)])
	return &r
}

// count enters a source's verdict in the report. s is its row, with its newest backup.
func (t *tally) count(r *Report, h *history, s Source, v verdict) {
	for _, job := range v.jobs {
		r.Jobs[job.State]++
		if job.failed() || job.State == Unknown {
			s.Jobs = append(s.Jobs, job)
		}
	}
	switch v.state {
	case Retired:
		r.Retired = append(r.Retired, s)
		return
	case New:
		r.New++
		return
	case Waiting:
		r.Waiting++
		return
	case Missed:
		r.Missed = append(r.Missed, s)
		if s.CaughtUp {
			r.CaughtUp++
		}
	case Incomplete:
		if t.window.holds(h.last) && h.last != h.newest { // the newest may be whole
			row := describe(s.Name, h.last)
			s.Backup, s.Created, s.LogicalBytes, s.GrowthBytes = row.Backup, row.Created, row.LogicalBytes, 0
		}
		r.Incomplete = append(r.Incomplete, s)
	case Unknown:
		r.Unknown = append(r.Unknown, s)
	}
	r.Sources++
}

// addAlarms lists a source whose backups are shrunk, unusual or damaged. It returns the gravest of those and the verdict.
func (h *history) addAlarms(r *Report, v verdict) (state string) {
	state = v.state
	if l := h.lastShrunk(); state != Retired && l != nil {
		shrunk := describe(h.name, l)
		shrunk.GrowthBytes, shrunk.CaughtUp = int64(l.LogicalBytes-l.ShrunkFrom), v.caughtUp && state == Missed
		if r.Shrunk = append(r.Shrunk, shrunk); state != Missed && state != Incomplete {
			state = "shrunk"
		}
	}
	if h.unusual != nil {
		r.Unusual, state = append(r.Unusual, *h.unusual), "unusual"
	}
	if h.damaged != nil {
		r.Damaged, state = append(r.Damaged, describe(h.name, h.damaged)), "damaged"
	}
	return state
}

// plus stops at the largest size that every reader of a report takes: a few sparse files can add up to more.
func plus(sum, bytes uint64) uint64 { return min(sum+min(bytes, math.MaxInt64), math.MaxInt64) }
