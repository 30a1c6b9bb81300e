package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/lockvault/lockvault/client"
)

// What a violation breaks.
const (
	savedTwice    = "1, saved means saved twice"
	locksHold     = "2, locks hold"
	erasedIsGone  = "3, erased means gone"
	cleanupIsSafe = "1 or 4, no chunk of a backup is lost"
	listingsAgree = "5, listings agree"
	trueAnswers   = "an answer means what the manual says"
	accessHolds   = "a credential does only what its roles allow"
	swapIsWhole   = "a redaction happens whole or not at all"
	caseIsTrue    = "a closed case's files are in no backup"
	workResumes   = "work resumes"
)

// searchLimit bounds the search for an order of one backup's events. Reaching it fails the check.
const searchLimit = 2 * time.Minute

// Violation is an answer that no promise allows.
type Violation struct {
	Promise string `json:"promise"`
	Why     string `json:"why"`
	Event   *Event `json:"event"`
	// Life is every change that was asked of the backup.
	Life []*Event `json:"life,omitzero"`
}

type attempt struct {
	source string
	bytes  uint64
}

type checker struct {
	lives      []*life
	byAttempt  map[attempt]*life
	bySource   map[string][]*life
	byID       map[client.BackupID]*life
	redactions map[*life]*Event // by their copies
	losses     []*Event
	violations []Violation
}

// Check judges a record.
func Check(events []*Event) *Result {
	events = slices.SortedStableFunc(slices.Values(withoutLostTries(events)), func(a, b *Event) int { return cmp.Compare(a.End, b.End) })
	c := &checker{byAttempt: map[attempt]*life{}, bySource: map[string][]*life{}, byID: map[client.BackupID]*life{}, redactions: map[*life]*Event{}}
	c.losses = losses(events)
	for _, e := range events {
		switch e.Verb {
		case verbBackup:
			c.addLife(&life{backup: e})
		case verbRedact:
			c.addCopy(e)
		}
	}
	for _, e := range events {
		c.identify(e)
	}
	c.identifyForgettable(events)
	c.linkCopies()
	for _, e := range events {
		c.file(e)
	}
	cleanups := slices.DeleteFunc(slices.Clone(events), func(e *Event) bool { return e.Verb != verbGC || e.Answer != done })
	for _, l := range c.lives {
		l.expires, l.cleanups = c.earliestExpiry(l), cleanups
		c.checkReads(l)
		c.checkOrder(l)
		c.checkSourceHolds(l)
	}
	c.checkSwaps(events)
	c.checkCases(events)
	result := summarize(events)
	result.Violations = c.violations
	return result
}

func (c *checker) addLife(l *life) {
	b := l.backup
	c.lives, c.bySource[b.Source], c.byAttempt[attempt{b.Source, b.Bytes}] = append(c.lives, l), append(c.bySource[b.Source], l), l
}

// losses returns the faults in which a cell lost its log.
func losses(events []*Event) []*Event {
	return slices.DeleteFunc(slices.Clone(events), func(e *Event) bool { return !e.LosesLog })
}

// lossesOf returns those that struck a backup's own cell, at either site.
func lossesOf(losses []*Event, id client.BackupID) []*Event {
	return slices.DeleteFunc(slices.Clone(losses), func(e *Event) bool { return e.Cell != everyCell && e.Cell != int(id.Cell()) })
}

func (c *checker) violate(promise string, e *Event, l *life, format string, args ...any) {
	v := Violation{Promise: promise, Why: fmt.Sprintf(format, args...), Event: e}
	if l != nil {
		v.Life = slices.DeleteFunc(slices.Clone(l.events), func(e *Event) bool { return e.Verb == verbList || e.Verb == verbRestore })
	}
	c.violations = append(c.violations, v)
}

// identify ties the IDs in an answer to the attempts that made them.
func (c *checker) identify(e *Event) {
	rows := e.Listed
	if e.Verb == verbBackup && e.Answer == done {
		rows = []Listed{{ID: e.ID, Bytes: e.Bytes}}
	} else if e.Verb == verbRedact && e.Copy != (client.BackupID{}) {
		rows = []Listed{{ID: e.Copy, Bytes: e.Bytes}}
	} else if e.Verb != verbList {
		return
	}
	for _, row := range rows {
		switch l := c.byAttempt[attempt{e.Source, row.Bytes}]; {
		case l == nil:
			c.violate(savedTwice, e, nil, "%s is listed, and nobody made it", row.ID)
		case c.mayBeForgotten(l, e):
		case l.home == 0 && c.byID[row.ID] == nil:
			c.byID[row.ID], l.home, l.losses = l, int(row.ID.Home())+1, lossesOf(c.losses, row.ID)
		case c.byID[row.ID] != l:
			c.violate(savedTwice, e, l, "%s is not the only ID of its backup, or not that backup's alone", row.ID)
		}
		if row.Damaged {
			c.violate(cleanupIsSafe, e, nil, "%s is listed as damaged", row.ID)
		}
	}
}

// file adds an event to the lives that it tells of, and judges what it says by itself.
func (c *checker) file(e *Event) {
	var lives []*life
	switch {
	case e.Verb == verbBackup:
		lives = []*life{c.byAttempt[attempt{e.Source, e.Bytes}]}
	case e.Verb == verbList && e.Answer == done:
		lives = c.bySource[e.Source]
	case e.Verb == verbHoldSource || e.Verb == verbReleaseSource:
		for _, l := range c.bySource[e.Source] {
			l.sourceHolds = append(l.sourceHolds, e)
		}
	case c.byID[e.ID] != nil:
		lives = []*life{c.byID[e.ID]}
	}
	if e.Verb == verbRedact {
		made := c.byAttempt[attempt{e.Source, e.Bytes}]
		made.events = append(made.events, made.backup)
	}
	for _, l := range lives {
		if c.mayBeForgotten(l, e) {
			continue
		}
		l.events = append(l.events, e)
		if e.Verb == verbHold {
			l.holds = append(l.holds, e.Hold)
		}
	}
	switch {
	case e.Answer == damaged && e.What == trailComplete:
		c.violate(trueAnswers, e, nil, "expected that %s", e.What)
	case e.Answer == damaged:
		c.violate(cleanupIsSafe, e, nil, "%s found damage", e.Verb)
	case e.Answer == hung:
		c.violate(workResumes, e, nil, "%s hung (%s): %s", e.Verb, e.What, e.Error)
	case e.BadReceipt != "":
		c.violate(trueAnswers, e, nil, "the receipt for %s is not valid", e.ID)
	case e.Wrong != "":
		c.violate(trueAnswers, e, nil, "%s: %s", e.What, e.Wrong)
	case e.Verb == verbTrespass && e.Answer == done:
		c.violate(trueAnswers, e, nil, "nothing stopped this: %s", e.What)
	case e.Verb == verbOverstep:
		if e.Answer == done || e.Answer == locked {
			c.violate(accessHolds, e, nil, "nothing stopped this: %s", e.What)
		}
	case e.Verb == verbDemand && e.Answer != done:
		c.violate(workResumes, e, nil, "expected that %s", e.What)
	case e.Answer == "invalid" || e.Answer == denied || e.Answer == "incomplete",
		e.Verb == verbBackup && (e.Answer == notFound || e.Answer == locked):
		c.violate(trueAnswers, e, nil, "a sound %s was answered %q", e.Verb, e.Answer)
	}
}

// checkReads compares what was restored with what was saved, and with the erasure.
func (c *checker) checkReads(l *life) {
	erased := l.erased()
	for _, e := range l.events {
		switch {
		case e.Verb != verbRestore:
		case e.Answer == done && e.Digest != l.backup.Digest:
			c.violate(savedTwice, e, l, "%s restored other bytes than were saved", e.ID)
		case e.LastRead > erased:
			c.violate(erasedIsGone, e, l, "%s gave bytes %v after its erasure was acknowledged", e.ID, e.LastRead-erased)
		}
	}
}

// erased returns when a client was first told that the backup's erasure is complete.
func (l *life) erased() time.Duration {
	for _, e := range l.events {
		if e.removes() && e.Answer == done || e.Verb == verbErase && e.Answer == notFound {
			return e.End
		}
	}
	return never
}

// checkOrder looks for one order of events that explains every answer. If there is none,
// it blames the first answer that leaves none.
func (c *checker) checkOrder(l *life) {
	verdict := func(until time.Duration) porcupine.CheckResult {
		return porcupine.CheckOperationsTimeout(lifeModel, l.operations(until), searchLimit)
	}
	switch verdict(never) {
	case porcupine.Unknown:
		c.violate(trueAnswers, l.backup, l, "no order that explains the answers was found in %v", searchLimit)
	case porcupine.Illegal:
		first := sort.Search(len(l.events)-1, func(i int) bool { return verdict(l.events[i].End) == porcupine.Illegal })
		e := l.events[first]
		c.violate(l.blame(e), e, l, "nothing explains this answer to %s, about %d bytes from %s", e.Verb, l.backup.Bytes, l.backup.Source)
	}
}

// blame names the promise that an impossible answer most likely breaks.
func (l *life) blame(e *Event) string {
	shows := l.shows
	protected := slices.ContainsFunc(l.events, func(p *Event) bool {
		return p.Answer == done && p.End < e.End && (p.Verb == verbHold || p.Lock > 0 || p.Held)
	})
	switch {
	case l.backup.Answer != done && l.backup.Answer != unknown:
		return savedTwice
	case shows(e) && l.erased() < e.End:
		return erasedIsGone
	case e.Answer == locked:
		return trueAnswers
	case e.Answer == done && (e.removes() || e.Verb == verbLock):
		return locksHold
	case e.Verb == verbList && (shows(e) || slices.ContainsFunc(l.events, func(later *Event) bool { return later.Start > e.End && shows(later) })):
		return listingsAgree
	case protected:
		return locksHold
	}
	return savedTwice
}
