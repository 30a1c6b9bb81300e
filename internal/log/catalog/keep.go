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

// Keeps reports whether the backup stays for as long as one that was saved with this period, or with nil for none.
func (b *Backup) Keeps(period *Period) bool {
	if period == nil {
		return !b.ownRetention()
	}
	return b.Keep.GetUntil() >= period.Until
}

// extendKeep makes Keeps true. The backup must not be scheduled.
func (m *machine) extendKeep(b *Backup, period *Period) {
	b.OpenEnded = b.OpenEnded || (b.Keep == nil) != (period == nil)
	if period != nil {
		b.Keep = m.extended(b.Keep, period)
	}
}

// keptLonger reports whether a backup's record has an extension that the other site's lacks.
// Earlier releases made none, and their entries must replay as they did.
func (m *machine) keptLonger(b, other *Backup) bool {
	return m.version >= namesVersion && (b.Keep.GetUntil() > other.Keep.GetUntil() || b.OpenEnded && other.ownRetention())
}

// adoptKeep gives a backup the extensions of the other site's record. The backup must not be scheduled.
func (m *machine) adoptKeep(b, theirs *Backup) {
	if m.keptLonger(theirs, b) {
		m.extendKeep(b, theirs.Keep)
		b.OpenEnded = b.OpenEnded || theirs.OpenEnded
	}
}
