package catalog

import (
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// expires reports whether this site is the one to propose b's expiry some day.
func (m *machine) expires(b *Backup) bool {
	return b.ownRetention() && len(b.Holds) == 0 && b.ID().Home() == m.at.Site
}

func (b *Backup) earliestExpiry() int64 { return max(b.Keep.earliestEnd(), b.Lock.earliestEnd()) }

func (b *Backup) dueKey() key { return dueTable.key().u64(uint64(b.earliestExpiry())).id(b.ID()) }

func (m *machine) schedule(b *Backup) {
	if !m.expires(b) {
		return
	}
	m.Set(b.dueKey(), number(uint64(max(b.Keep.Until, b.Lock.GetUntil()))))
	if b.earliestExpiry()-int64(m.meta.runTime) < int64(shortCountdown) {
		m.at.Emit(timerEvent)
	}
}

func (m *machine) unschedule(b *Backup) {
	if m.expires(b) {
		m.Delete(b.dueKey())
	}
}

// isScheduled reports whether a row's backup is there to expire. Releases up to 0.8.0 could leave a row behind.
// No command reads these rows, so replicas may differ in that.
func isScheduled(r rsm.Reader, row []byte) bool {
	b := GetBackup(r, idAtEnd(row))
	return b != nil && b.ownRetention() && len(b.Holds) == 0
}

// NextDue returns the run time left until some backup of this home may expire, and
// whether any ever will. It is not positive once a countdown may have run out.
func NextDue(r rsm.Reader) (time.Duration, bool) {
	now := Now(r)
	for k := range rsm.ScanPrefix(r, dueTable.key()) {
		if left := int64(numberIn(k[prefixSize:])) - now.RunTime; left > 0 || isScheduled(r, k) {
			return time.Duration(left), true
		}
	}
	return 0, false
}

// Due returns the backups of this home whose countdowns may have run out and whose dates
// are before passed. If others are waiting, it also returns how soon the next may be due.
func Due(r rsm.Reader, passed int64) (due []vault.BackupID, next time.Duration) {
	now := Now(r)
	next = MaxTick
	for k, date := range rsm.ScanPrefix(r, dueTable.key()) {
		if left := int64(numberIn(k[prefixSize:])) - now.RunTime; left > 0 {
			return due, min(next, time.Duration(left))
		}
		if left := int64(numberIn(date)) - passed; left >= 0 {
			next = time.Duration(min(next.Milliseconds(), left+1)) * time.Millisecond
			continue
		}
		if isScheduled(r, k) {
			due = append(due, idAtEnd(k))
		}
	}
	return due, next
}
