package joblines_test

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// The rules, each with the number of the invariant that it belongs to.
const (
	sameVerdicts    = "1: no other line changes a line's verdicts"
	sameReads       = "1: no other line changes what a line reads"
	ownComparison   = "1: a backup is compared with the last of its line"
	dumpsApart      = "1: dumps of different jobs are never compared"
	noFalseAlarm    = "2: adding files or editing a job raises no alarm"
	noFalseDoubt    = "2: only a line's first backup is doubted for nothing"
	attackMarked    = "2: an attack above the threshold is marked"
	editHidesNone   = "2: an edit of a job hides no attack that it would have marked"
	marksStay       = "2: a verdict does not change once it has settled"
	hasSuccessor    = "3: a backup expires only if a later one of its series leaves out no more"
	dayKept         = "3: each series keeps each of its days"
	cutStays        = "3: each cut stays for 30 days"
	spareGoes       = "3: a backup that a later one stands in for expires in the end"
	beforeCuts      = "4: last-normal is no later than any cut"
	noSilentChoice  = "4: last-normal does not choose between running lines"
	noNeedlessError = "4: last-normal gives the line's last good backup where nothing is in doubt"
)

// expect reports the first time that a source breaks each rule.
func (p *player) expect(s *source, rule string, holds bool, format string, args ...any) {
	p.met[rule]++
	if holds || s.broken[rule] {
		return
	}
	p.T.Errorf("%s breaks %q at hour %d: %s", s.name, rule, p.hour, fmt.Sprintf(format, args...))
	if s.broken[rule] = true; len(s.broken) == 1 || *replay == "" {
		fmt.Fprintf(p.T.Output(), "To narrow it down, put these lines in a file, delete some, and give it to -history:\n%s\n", p.soFar(s))
	}
}

// check asks the sites in turn. Parked backups have their last verdicts only once they are committed.
func (p *player) check() {
	if p.isCut {
		return
	}
	at := vault.Site(p.hour / 24 % vault.Sites)
	listed := map[client.BackupID]*client.Listing{}
	for _, l := range nodetest.Collect(p.T, p.clients[at].List(p.Ctx, "")) {
		listed[l.ID] = l
	}
	harsh, daily := p.expiries(at, dailies(0)), p.expiries(at, dailies(35))
	for _, name := range slices.Sorted(maps.Keys(p.sources)) {
		s := p.sources[name]
		for _, b := range s.left() {
			l := listed[b.made.ID]
			require.NotNil(p.T, l, "%s is not listed", b)
			require.WithinDuration(p.T, dawn.Add(time.Duration(b.hour)*time.Hour), l.Created, time.Hour, "the date of %s", b)
			if b.listed != nil {
				was, is := verdictOf(b.listed), verdictOf(l)
				if b.isDump() && b.level < current && is.shrunkFrom == 0 { // the upgrade withdraws marks that came from another job's size
					was.shrunkFrom = 0
				}
				p.expect(s, marksStay, was == is, "%s was %+v, and is %+v", b, was, is)
			}
			b.listed = l
		}
		for _, b := range s.backups[s.judged:] {
			if b.level >= current {
				p.checkIndependence(s, b, listed)
				p.checkAlarm(s, b)
			}
			b.learn()
		}
		s.judged = len(s.backups)
		p.checkPolicies(s, harsh, daily)
		p.checkLastNormal(s, p.clients[at])
	}
}

type verdict struct {
	unusual, doubtful, compared bool
	shrunkFrom                  uint64
	churn                       client.Churn
}

func verdictOf(l *client.Listing) verdict {
	v := verdict{unusual: l.Unusual, doubtful: isDoubtful(l), compared: l.Churn != nil, shrunkFrom: l.ShrunkFrom}
	if v.compared {
		v.churn = *l.Churn
	}
	return v
}

func (p *player) checkIndependence(s *source, b *backup, listed map[client.BackupID]*client.Listing) {
	got := verdictOf(b.listed)
	if b.control != nil && s.followed != nil && b.number > s.followed.number {
		alone := verdictOf(listed[b.control.ID])
		p.expect(s, sameVerdicts, got == alone, "%s is %+v, and alone %+v", b, got, alone)
		p.expect(s, sameReads, b.made.ReadBytes == b.control.ReadBytes, "%s read %d bytes, and alone %d", b, b.made.ReadBytes, b.control.ReadBytes)
	}
	switch {
	case b.isDump(): // each job's is the same every time
		sawOther := b.last != nil && b.last.listed.ShrunkFrom != 0
		p.expect(s, dumpsApart, got.churn.NewBytes == 0 && (got.shrunkFrom == 0 || sawOther), "%s is %+v", b, got)
	case b.last != nil && b.base == b.last:
		isRight := got.compared && int(got.churn.ChangedFiles) == b.fresh && (got.shrunkFrom == 0 || b.last.listed.ShrunkFrom != 0)
		p.expect(s, ownComparison, isRight, "%s is %+v, but has %d files that %s lacks", b, got, b.fresh, b.last)
	}
}

func (p *player) checkAlarm(s *source, b *backup) {
	if !b.replacedMuch() {
		p.expect(s, noFalseAlarm, !b.listed.Unusual, "%s is unusual, but replaced at most %d files", b, b.mostReplaced)
	}
	if !b.replacedMuch() && b.last != nil && b.base == b.last {
		p.expect(s, noFalseDoubt, !isDoubtful(b.listed), "%s is doubtful, but replaced %d files", b, b.mostReplaced)
	}
	if b.mustBeMarked() {
		p.expect(s, attackMarked, b.isMarked() || b.last == nil && s.isNoticed(b.base, b),
			"%s replaced %d of the %d files of %s, at a baseline of at most %.1f%%", b, b.replaced, b.baseFiles, b.base, 100*b.judgedBy())
	}
	before := b.beforeEdit
	if before == nil || !isFarAbove(b.replacedSinceEdit, len(before.files), before.baseline) {
		return
	}
	p.expect(s, editHidesNone, s.isNoticed(before, b), "%s replaced %d of the %d files of %s, at a baseline of at most %.1f%%",
		b, b.replacedSinceEdit, len(before.files), before, 100*before.baseline)
}

// isNoticed reports whether a backup after one, up to another, is marked for what it has replaced.
func (s *source) isNoticed(after, upTo *backup) bool {
	return slices.ContainsFunc(s.backups[after.number+1:upTo.number+1], func(b *backup) bool { return b.isMarked() && b.replacedMuch() })
}

// protected returns what a mark keeps: each line's last backup up to the cut, and its last before the mark.
func (b *backup) protected() []*backup {
	if b.level < current {
		return where(b.earlier, func(other *backup) bool { return other == b.cut })
	}
	upToCut := where(b.earlier, func(other *backup) bool { return b.cut != nil && other.number <= b.cut.number })
	return slices.Concat(heads(upToCut), heads(b.earlier))
}

// checkPolicies takes the expiries under a policy that keeps nothing, and under one that keeps more days than there are.
func (p *player) checkPolicies(s *source, harsh, daily map[client.BackupID]time.Time) {
	left := s.left()
	for i, b := range left {
		if _, expires := harsh[b.made.ID]; expires {
			isStoodInFor := slices.ContainsFunc(left[i+1:], func(later *backup) bool { return later.standsInFor(b) })
			p.expect(s, hasSuccessor, isStoodInFor, "%s expires", b)
		}
		if _, expires := daily[b.made.ID]; expires {
			keepsItsDay := slices.ContainsFunc(left, func(other *backup) bool {
				return other.hour/24 == b.hour/24 && other.standsInFor(b) && daily[other.made.ID].IsZero()
			})
			p.expect(s, dayKept, keepsItsDay, "%s expires under 35 dailies", b)
		}
	}
	for _, marked := range where(s.backups, (*backup).isMarked) {
		for _, b := range marked.protected() {
			date, expires := harsh[b.made.ID]
			stays := b.erased || !b.gone && (!expires || !date.Before(marked.listed.Created.Add(alarmWindow)))
			p.expect(s, cutStays, stays, "%s expires %v after the mark on %s, whose cut is %s", b, date.Sub(marked.listed.Created), marked, marked.cut)
		}
	}
}

// checkExpiry makes sure that the rules for expiry are not kept by expiring nothing.
func (p *player) checkExpiry() {
	harsh := p.expiries(nodetest.East, dailies(0))
	for _, s := range p.sources {
		left := s.left()
		for i, b := range left {
			isSpare := slices.ContainsFunc(left[i+1:], func(later *backup) bool {
				return later.level >= current && later.sameLine(b) && later.listed.Job == b.listed.Job && later.listed.Whole()
			})
			if isSpare {
				p.expect(s, spareGoes, !harsh[b.made.ID].IsZero(), "%s never expires", b)
			}
		}
	}
}

// firstCut returns the number of the earliest cut, or of the last backup if none is marked.
func (s *source) firstCut() (number int) {
	number = len(s.backups) - 1
	for _, marked := range where(s.backups, (*backup).isMarked) {
		number = min(number, marked.number-1)
		if marked.cut != nil {
			number = min(number, marked.cut.number)
		}
		if marked.lastGood != nil && marked.listed.Unusual && marked.level >= current {
			number = min(number, marked.lastGood.number)
		}
	}
	return number
}

func (p *player) checkLastNormal(s *source, from *client.Client) {
	jobs := map[string]string{"": ""} // with what to ask for
	for _, b := range s.left() {
		if jobs[b.Job] = b.Job; b.Unnamed {
			jobs[b.Job] = b.made.ID.String()
		}
	}
	for _, job := range slices.Sorted(maps.Keys(jobs)) {
		listing, err := lastNormal(p.Ctx, from, s.name, jobs[job])
		require.Contains(p.T, []vault.Kind{0, client.Invalid, client.NotFound}, client.KindOf(err), err)
		chosen := newest(where(s.backups, func(b *backup) bool { return err == nil && b.made.ID == listing.ID }))
		if want := s.plainlyNormal(job); want != nil {
			p.expect(s, noNeedlessError, chosen == want, "for job %q it gives %s, %v, and not %s", job, chosen, err, want)
		}
		if err != nil {
			continue
		}
		require.NotNil(p.T, chosen, "last-normal of %s is another source's", s.name)
		p.expect(s, beforeCuts, chosen.number <= s.firstCut(), "for job %q it gives %s, but the first cut is backup %d", job, chosen, s.firstCut())
		if job == "" {
			rival := s.rivalOf(chosen)
			p.expect(s, noSilentChoice, rival == nil, "it gives %s, although the line of %s is running", chosen, rival)
		}
	}
}

// rivalOf returns the last backup of another running line of the same paths. If the only one has no whole backup
// up to the first cut, an earlier line's backup stands for it.
func (s *source) rivalOf(chosen *backup) *backup {
	lines := where(running(s.backups), chosen.samePaths)
	isOnOffer := func(b *backup) bool { return !b.gone && b.listed.Whole() && b.sameLine(lines[0]) }
	if len(lines) == 1 && !slices.ContainsFunc(s.backups[:s.firstCut()+1], isOnOffer) {
		return nil
	}
	return newest(where(lines, func(other *backup) bool { return !other.sameLine(chosen) }))
}

// plainlyNormal returns last-normal for a job, or with "" for the source, if that has had one line and no doubt.
func (s *source) plainlyNormal(job string) *backup {
	own := where(s.backups, func(b *backup) bool { return job == "" || b.Job == job })
	isUnclear := func(b *backup) bool { return isDoubtful(b.listed) || b.isMarked() && b.cut == nil || b.level < current }
	if len(lastOfEachLine(own)) != 1 || slices.ContainsFunc(s.backups, isUnclear) {
		return nil
	}
	cut := s.firstCut()
	if !slices.ContainsFunc(own, func(b *backup) bool { return !b.gone }) {
		return nil
	}
	return newest(where(s.left(), func(b *backup) bool { return b.sameLine(own[0]) && b.number <= cut && b.listed.Whole() }))
}
