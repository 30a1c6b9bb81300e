package history

import "slices"

// withoutLostTries leaves out the rows that show a first try at a backup which was then saved under another ID.
// They must be unconfirmed, from before the answer, and at a home that was alone and lost its log during the request.
func withoutLostTries(events []*Event) []*Event {
	lost, saved := losses(events), map[attempt]*Event{}
	for _, e := range events {
		if e.Verb == verbBackup && e.Answer == done {
			saved[attempt{e.Source, e.Bytes}] = e
		}
	}
	kept := slices.Clone(events)
	for i, e := range events {
		lostTry := func(row Listed) bool {
			b, home := saved[attempt{e.Source, row.Bytes}], int(row.ID.Home())+1
			return row.Unconfirmed && row.Alone && b != nil && b.ID != row.ID && e.Start < b.End && e.Site != otherSite(home) &&
				slices.ContainsFunc(lossesOf(lost, row.ID), func(f *Event) bool {
					return f.Site == home && b.Start < f.End && f.LostAt < b.End && e.Start < f.End
				})
		}
		if e.Verb == verbList && slices.ContainsFunc(e.Listed, lostTry) {
			trimmed := *e
			trimmed.Listed = slices.DeleteFunc(slices.Clone(e.Listed), lostTry)
			kept[i] = &trimmed
		}
	}
	return kept
}

// identifyForgettable gives an ID to each copy that was only ever listed while its twin could forget it.
// A client may have erased it by that ID.
func (c *checker) identifyForgettable(events []*Event) {
	named := map[*life]bool{}
	for _, l := range c.byID {
		named[l] = true
	}
	for _, e := range events {
		for _, row := range e.Listed {
			if l := c.byAttempt[attempt{e.Source, row.Bytes}]; l != nil && !named[l] && c.byID[row.ID] == nil && c.mayBeForgotten(l, e) {
				c.byID[row.ID], l.losses = l, lossesOf(c.losses, row.ID)
			}
		}
	}
}
