package history

import (
	"slices"
	"time"
)

// addCopy starts the life of the copy that a redaction makes if it is done.
func (c *checker) addCopy(redaction *Event) {
	made := *redaction
	made.Verb, made.ID = verbBackup, redaction.Copy
	l := &life{backup: &made}
	c.addLife(l)
	c.redactions[l] = redaction
}

// linkCopies ties each copy to its original, once their IDs are known. Both have one home.
func (c *checker) linkCopies() {
	for _, l := range c.lives {
		if redaction := c.redactions[l]; redaction != nil {
			l.original, l.home = c.byID[redaction.ID], int(redaction.ID.Home())+1
		}
	}
	for _, l := range c.lives {
		for up, steps := l.original, 0; up != nil; up, steps = up.original, steps+1 {
			if steps > len(c.lives) {
				c.violate(swapIsWhole, l.backup, nil, "a copy is its own original")
				l.original = nil
				break
			}
		}
	}
}

// first returns the backup that a client made, of which this may be a copy.
func (l *life) first() *life {
	for l.original != nil {
		l = l.original
	}
	return l
}

// mayBeForgotten says whether an answer can be a twin's word on an unconfirmed copy that it then lost with its log.
// The home had not heard, so the redaction is undone or made again with another copy.
func (c *checker) mayBeForgotten(l *life, e *Event) bool {
	redaction := c.redactions[l]
	if redaction == nil || e.Verb != verbList && e.Verb != verbRestore {
		return false
	}
	if slices.ContainsFunc(e.Listed, func(row Listed) bool { return row.Bytes == l.backup.Bytes && !row.Unconfirmed }) {
		return false
	}
	home := int(redaction.ID.Home()) + 1
	return e.Site != home && slices.ContainsFunc(lossesOf(c.losses, redaction.ID), func(loss *Event) bool {
		open := redaction.Answer == unknown || redaction.End > loss.LostAt
		return loss.Site != home && open && redaction.Start < loss.End && e.Start < loss.End
	})
}

// checkSwaps judges each backup together with its copies.
func (c *checker) checkSwaps(events []*Event) {
	families := map[*life][]*life{}
	for _, l := range c.lives {
		if l.original != nil {
			families[l.first()] = append(families[l.first()], l)
		}
	}
	lists := map[string][]*Event{}
	for _, e := range events {
		if e.Verb == verbList && e.Answer == done {
			lists[e.Source] = append(lists[e.Source], e)
		}
	}
	for _, first := range c.lives {
		if copies := families[first]; copies != nil {
			c.checkFamily(append([]*life{first}, copies...), lists[first.backup.Source])
		}
	}
}

// checkFamily requires each listing to show one of a backup and its copies, and never to go back to an earlier one.
func (c *checker) checkFamily(family []*life, lists []*Event) {
	first := family[0]
	mayBeGone := first.expires
	for _, l := range family {
		for _, e := range l.events {
			if e.Verb == verbErase && e.mayAct() {
				mayBeGone = min(mayBeGone, e.Start)
			}
		}
	}
	replaced := map[*life]time.Duration{} // when the home first showed its copy
	for _, e := range lists {
		shown := slices.DeleteFunc(slices.Clone(family), func(l *life) bool { return !l.shows(e) })
		switch {
		case len(shown) > 1:
			c.violate(swapIsWhole, e, first, "a backup and its copy, or two copies, are listed together")
		case len(shown) == 0:
			if first.backup.Answer == done && first.backup.End < e.Start && e.End < mayBeGone {
				c.violate(swapIsWhole, e, first, "neither a backup nor its copy is listed")
			}
		case replaced[shown[0]] > 0 && replaced[shown[0]] < e.Start:
			c.violate(swapIsWhole, e, first, "a backup is listed after its copy was")
		case e.Site == first.home:
			for l := shown[0].original; l != nil && replaced[l] == 0; l = l.original {
				replaced[l] = e.End
			}
		}
	}
	for _, l := range family[1:] {
		swapped := l.backup.Answer == done || slices.ContainsFunc(l.events, func(e *Event) bool { return e.Site == l.home && l.shows(e) })
		if swapped && l.original != nil {
			c.checkOnlyRemoval(l.original, c.redactions[l])
		}
	}
}

// checkOnlyRemoval requires that nobody else was told of success: what they asked to remove is in the copy.
func (c *checker) checkOnlyRemoval(original *life, redaction *Event) {
	for _, e := range original.events {
		if e != redaction && e.removes() && e.Answer == done {
			c.violate(swapIsWhole, e, original, "%s was also swapped for another request's copy", e.ID)
		}
	}
}
