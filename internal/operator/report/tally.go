package report

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// lateSlack admits backups that commit while the report is made. One dated later than
// that came from wrong clocks, and must not stand for every night until its date.
const lateSlack = time.Hour

type tally struct {
	Report
	sources map[string]*history
	// machines has what each source's agent last said. It is nil if that cannot be had.
	machines map[string]*client.Machine
	// closed is the last moment that counts as in the window.
	closed    time.Time
	dayStarts []time.Time // one more than Days
}

// history is all that is kept about a source.
type history struct {
	name                    string
	backups                 int
	since                   time.Time         // when it first had a backup or a credential, if that is known
	newest, before, damaged *client.Listing   // before is the newest that is older than the window
	inWindow                *client.Listing   // the newest of the window
	shrunk                  []*client.Listing // since the window began, each the newest of its series so far
	unusual                 *Source
	complete                bool
	parked                  bool // it has parked a backup since the window began
	credited, revoked       bool // it has a credential that works; one that was revoked
}

func newTally(now time.Time, window Period) *tally {
	t := &tally{sources: map[string]*history{}}
	from, to := window.bounds(now)
	t.Made, t.Window.From, t.Window.To, t.closed = now.UTC(), from.UTC(), to.UTC(), to
	if to.Equal(now) {
		t.closed = now.Add(lateSlack)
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
		h = &history{name: name}
		t.sources[name] = h
	}
	return h
}

// expect notes the sources that have credentials to back up with, so that one which has never backed up is missed too.
func (t *tally) expect(credentials []client.Credential) {
	for _, c := range credentials {
		backsUp := slices.Contains(c.Roles, vault.RoleSource.Names()[0]) && c.RecoverySite == ""
		if vault.OneSource(c.Source) && backsUp {
			h, revoked := t.source(c.Source), c.State == "revoked"
			h.credited, h.revoked = h.credited || !revoked, h.revoked || revoked
			h.saw(c.Created)
		}
	}
}

// expectLapsed notes the sources that an expiry has left without a backup. One that has none now is
// left out if its last was made since the window began.
func (t *tally) expectLapsed(lapsed map[string]time.Time) {
	for name, last := range lapsed {
		if h := t.sources[name]; last.Before(t.Window.From) || h != nil && h.newest != nil {
			t.source(name).saw(last)
		}
	}
}

func (h *history) saw(date time.Time) {
	if h.since.IsZero() || date.Before(h.since) {
		h.since = date.Add(time.Nanosecond) // not zero, even for a date that is not known
	}
}

// lastShrunk returns the source's newest backup if that has shrunk, or else a recent one that is the newest of its series.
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
	if l.Unconfirmed || l.Created.After(t.Made.Add(lateSlack)) {
		return
	}
	t.watch(h, l)
	h.newest = later(h.newest, l)
	h.saw(l.Created)
	if !l.SourceSince.IsZero() {
		h.saw(l.SourceSince)
	}
	if day := sort.Search(len(t.dayStarts), func(i int) bool { return t.dayStarts[i].After(l.Created) }) - 1; day >= 0 && day < growthDays {
		t.Days[day].Backups++
		t.Days[day].LogicalBytes = plus(t.Days[day].LogicalBytes, l.LogicalBytes)
	}
	if l.Created.Before(t.Window.From) {
		h.before = later(h.before, l)
		return
	}
	h.shrunk = slices.DeleteFunc(h.shrunk, func(earlier *client.Listing) bool { return earlier.Series == l.Series })
	if l.ShrunkFrom > 0 {
		h.shrunk = append(h.shrunk, l)
	}
	if l.Created.Add(-l.Took).After(t.closed) {
		t.Window.Later++
		return
	}
	if l.Created.After(t.closed) {
		t.Window.Overran++
	}
	h.inWindow, h.complete = later(h.inWindow, l), h.complete || !l.Incomplete
	t.Window.add(l)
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
	r.Shrunk, r.Unusual = []Source{}, []Source{}
	for name, h := range t.sources {
		s := describe(name, h.newest)
		if h.damaged != nil {
			r.Damaged = append(r.Damaged, describe(name, h.damaged))
		}
		if h.before != nil {
			s.GrowthBytes = int64(h.newest.LogicalBytes - h.before.LogicalBytes)
		}
		if s.GrowthBytes > 0 {
			r.Growers = append(r.Growers, s)
		}
		state := t.judge(&r, h, &s)
		if l := h.lastShrunk(); state != "retired" && l != nil {
			shrunk := describe(name, l)
			shrunk.GrowthBytes, shrunk.CaughtUp = int64(l.LogicalBytes-l.ShrunkFrom), s.CaughtUp
			if r.Shrunk = append(r.Shrunk, shrunk); state == "ok" || state == "new" {
				state = "shrunk"
			}
		}
		if h.unusual != nil {
			r.Unusual, state = append(r.Unusual, *h.unusual), "unusual"
		}
		if h.damaged != nil {
			state = "damaged"
		}
		if r.Catalogue != nil {
			r.Catalogue.Sources = append(r.Catalogue.Sources, Summary{s, state, h.backups, describe(name, h.damaged)})
		}
	}
	if r.Catalogue != nil {
		r.Catalogue.finish()
	}
	// The longest without a backup comes first.
	for _, list := range [][]Source{r.Missed, r.Incomplete, r.Damaged, r.Retired, r.Shrunk, r.Unusual} {
		slices.SortFunc(list, func(a, b Source) int { return cmp.Or(a.Created.Compare(b.Created.Time), cmp.Compare(a.Name, b.Name)) })
	}
	slices.SortFunc(r.Growers, func(a, b Source) int {
		return cmp.Or(cmp.Compare(b.GrowthBytes, a.GrowthBytes), cmp.Compare(a.Name, b.Name))
	})
	r.Growers = slices.Clone(r.Growers[:min(len(r.Growers), maxGrowers)])
	return &r
}

// judge counts a source by its backups in the window, and returns its state.
func (t *tally) judge(r *Report, h *history, s *Source) string {
	switch {
	case h.inWindow == nil && h.revoked && !h.credited:
		r.Retired = append(r.Retired, *s)
		return "retired"
	case h.inWindow == nil && h.since.After(t.closed) && !h.since.After(t.Made.Add(lateSlack)):
		r.New++
		return "new"
	}
	r.Sources++
	s.Cause = t.failureOf(s.Name)
	switch {
	case h.inWindow == nil:
		if s.CaughtUp = s.Created.After(t.closed); s.CaughtUp {
			r.CaughtUp++
		}
		r.Missed = append(r.Missed, *s)
		return "missed"
	case !h.complete || s.Cause != "":
		incomplete := *s
		if h.inWindow != h.newest { // the newest may be whole
			incomplete = describe(s.Name, h.inWindow)
			incomplete.Cause = s.Cause
		}
		r.Incomplete = append(r.Incomplete, incomplete)
		return "incomplete"
	}
	return "ok"
}

// plus stops at the largest size that every reader of a report takes: a few sparse files can add up to more.
func plus(sum, bytes uint64) uint64 { return min(sum+min(bytes, math.MaxInt64), math.MaxInt64) }
