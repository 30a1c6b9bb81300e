package catalog

// A backup's retention only grows. One that was asked for twice, once with a period and once without, is open-ended:
// it stays for the period at least, and then for as long as one that never had any.

// ownRetention reports whether the backup expires when its period ends, whatever the policies say.
func (b *Backup) ownRetention() bool { return b.Keep != nil && !b.OpenEnded }

// keepUntil returns the date after which the backup expires by itself, or 0.
func (b *Backup) keepUntil() int64 {
	if !b.ownRetention() {
		return 0
	}
	return b.Keep.Until
}

// keptPast reports whether a change has made the backup one that cannot have expired by a date.
// An object is left out, since hiding it ends its keep.
func (b *Backup) keptPast(date int64) bool {
	if b.History == nil || b.Object != nil {
		return false
	}
	return b.Keep.GetUntil() > date || b.Independent && !b.ownRetention()
}

// keepJudged returns what the backup's tombstone is to say. copied is the twin's tombstone, if the removal comes from there.
func (b *Backup) keepJudged(removal *Intent, copied *Tombstone) int64 {
	if copied != nil || !b.Tracked && !removal.NamesKeep {
		return copied.GetKeepJudged()
	}
	return b.Keep.GetUntil()
}

// Covers reports whether a period, which may be nil, certainly ends no sooner than another that would start now.
// That takes both the date and the countdown, since the dates may come from different wrong clocks (R13).
func (p *Period) Covers(now *Moment, asked *Period) bool {
	return p.GetUntil() >= asked.Until && p.outcounts(now, asked)
}

// outcounts allows for the ticks that pass before a new countdown runs.
func (p *Period) outcounts(now *Moment, asked *Period) bool {
	return p.earliestEnd()-now.RunTime >= asked.Length+TicksToStart*int64(MaxTick)
}

// extendedBy is extended for an intent. A repeat that asks for less does not start the countdown anew,
// which would cost it a tick or two each time.
func (m *machine) extendedBy(in *Intent, old, asked *Period) *Period {
	if in.AtLeast && old.outcounts(m.meta.now(), asked) {
		return &Period{Until: max(old.Until, asked.Until), Length: old.Length, Start: old.Start}
	}
	return m.extended(old, asked)
}

// DateKeep gives a KEEP that may lengthen the backup's countdown a later date too, whatever the clocks say.
// A site that has gone back to old disks finds an extension by its date.
func (in *Intent) DateKeep(now *Moment, b *Backup) {
	if in.Keep != nil && b.Keep != nil && !b.Keep.outcounts(now, in.Keep) {
		in.Keep.Until = max(in.Keep.Until, b.Keep.Until+1)
	}
}

// extendKeep enacts a KEEP. The backup must not be scheduled.
func (m *machine) extendKeep(b *Backup, in *Intent) {
	b.Once = b.Once || in.Once
	b.OpenEnded = b.OpenEnded || (b.Keep == nil) != (in.Keep == nil)
	if in.Keep != nil {
		b.Keep = m.extendedBy(in, b.Keep, in.Keep)
	}
}

// keptLonger reports whether a backup's record has an extension that the other site's lacks.
// Earlier releases made none, and their entries must replay as they did.
func (m *machine) keptLonger(b, other *Backup) bool {
	return m.version >= namesVersion && (b.Keep.GetUntil() > other.Keep.GetUntil() || b.OpenEnded && other.ownRetention())
}

// adoptKeep gives a backup the extensions of the other site's record. The backup must not be scheduled.
func (m *machine) adoptKeep(b, theirs *Backup) {
	b.Once = b.Once || theirs.Once
	if m.keptLonger(theirs, b) {
		m.extendKeep(b, &Intent{Keep: theirs.Keep})
		b.OpenEnded = b.OpenEnded || theirs.OpenEnded
	}
}
