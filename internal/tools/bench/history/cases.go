package history

import "slices"

// checkCases requires a case to last, to close only when asked, and then to stay closed with its file in no backup.
func (c *checker) checkCases(events []*Event) {
	byCase, references := map[string][]*Event{}, []string{}
	for _, e := range events {
		if (e.Verb == verbOpenCase || e.Verb == verbCloseCase || e.Verb == verbShowCase) && len(e.Cases) == 1 {
			if byCase[e.Cases[0]] == nil {
				references = append(references, e.Cases[0])
			}
			byCase[e.Cases[0]] = append(byCase[e.Cases[0]], e)
		}
	}
	for _, reference := range references {
		opened, closed, asked := never, never, (*Event)(nil)
		for _, e := range byCase[reference] {
			switch {
			case e.Verb == verbOpenCase && e.Answer == done:
				opened = min(opened, e.End)
			case e.Verb == verbCloseCase && e.mayAct() && (asked == nil || e.Start < asked.Start):
				asked = e
			}
			if e.Answer == done && (e.Verb == verbCloseCase || e.What == "closed") {
				closed = min(closed, e.End)
			}
		}
		for _, e := range byCase[reference] {
			switch shown := e.Verb == verbShowCase && e.Answer == done; {
			case e.Answer == notFound && e.Start > opened:
				c.violate(trueAnswers, e, nil, "case %s is forgotten", reference)
			case shown && e.What != "closed" && e.Start > closed:
				c.violate(trueAnswers, e, nil, "case %s is open again", reference)
			case shown && e.What == "closed" && (asked == nil || asked.Start > e.End):
				c.violate(trueAnswers, e, nil, "case %s is closed, though every request for that was refused", reference)
			}
		}
		if asked == nil {
			continue
		}
		for _, l := range c.bySource[asked.Source] {
			at := slices.IndexFunc(l.events, func(e *Event) bool { return e.Start > closed && l.shows(e) })
			if at >= 0 && slices.Contains(l.backup.Cases, reference) && l.first().backup.Start < asked.Start {
				c.violate(caseIsTrue, l.events[at], l, "a backup still holds the file of %s", reference)
			}
		}
	}
}

// sourceMayBeHeld says whether a hold on the backup's source can have stood during a request.
func (l *life) sourceMayBeHeld(e *Event) bool {
	return l.backup.Held || slices.ContainsFunc(l.sourceHolds, func(hold *Event) bool {
		return hold.Verb == verbHoldSource && hold.mayAct() && hold.Start < e.End && !slices.ContainsFunc(l.sourceHolds, func(release *Event) bool {
			return release.Verb == verbReleaseSource && release.Answer == done && release.Start > hold.End && release.End < e.Start
		})
	})
}

// checkSourceHolds requires that no removal was begun and done under a hold on the source.
func (c *checker) checkSourceHolds(l *life) {
	for _, hold := range l.sourceHolds {
		if hold.Verb != verbHoldSource || hold.Answer != done {
			continue
		}
		released := never
		for _, e := range l.sourceHolds {
			if e.Verb == verbReleaseSource && e.mayAct() {
				released = min(released, e.Start)
			}
		}
		earlier := slices.ContainsFunc(l.events, func(e *Event) bool { return e.removes() && e.mayAct() && e.Start < hold.End })
		for _, e := range l.events {
			if !earlier && e.removes() && e.Answer == done && e.End < released {
				c.violate(locksHold, e, l, "%s was removed under a hold on its source", e.ID)
			}
		}
	}
}
