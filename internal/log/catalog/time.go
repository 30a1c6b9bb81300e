package catalog

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

const (
	// MaxTick is the most run time that one tick adds.
	MaxTick = time.Minute
	// TicksToStart is how many ticks pass before a new countdown runs.
	TicksToStart = 2
	// keptTicks is how many ticks are remembered. An older countdown assumes that those two were the longest.
	keptTicks = 4096
	// shortCountdown is the length below which a countdown asks for its first tick at once.
	shortCountdown = time.Hour

	// sitesApart is the difference between the sites' clocks past which the earlier one dates things (R13).
	sitesApart = 24 * time.Hour
	// wildJump is how far the voters' clocks must be from the cell's calendar to be distrusted,
	// and believeAfter how long they must stay there to be believed.
	wildJump     = 366 * 24 * time.Hour
	believeAfter = 7 * 24 * time.Hour
)

func (m *meta) now() *Moment { return &Moment{Ticks: m.ticks, RunTime: int64(m.runTime)} }

// Now returns the cell's logged run time.
func Now(r rsm.Reader) *Moment {
	m := readMeta(r)
	return m.now()
}

func tickKey(n uint64) key { return tickTable.key().u32(uint32(n % keptTicks)) }

// ToInherit returns the command that gives a cell its twin's calendar, unless it has one.
func ToInherit(calendar int64) *Command {
	return &Command{Op: &Command_Tick{Tick: &Tick{Inherited: calendar}}}
}

func (m *machine) tick(t *Tick) error {
	if t.GetInherited() > 0 {
		m.meta.date = cmp.Or(m.meta.date, uint64(t.Inherited))
		return nil
	}
	if t.GetTerm() != m.at.Term || t.GetAfter() != m.meta.ticks {
		return vault.Errorf(vault.Busy, "the tick is out of date")
	}
	elapsed := min(max(time.Duration(t.GetElapsed()), 0), MaxTick)
	m.meta.ticks++
	m.meta.runTime += uint64(elapsed)
	m.Set(tickKey(m.meta.ticks), binary.BigEndian.AppendUint64(number(m.meta.ticks), m.meta.runTime))

	if m.meta.date != 0 {
		m.meta.date += uint64(elapsed.Milliseconds())
	}
	if t.GetCalendar() > 0 {
		m.meta.date = uint64(t.Calendar)
	}
	if date := t.GetDate(); date > 0 {
		m.meta.jumped += uint64(elapsed)
		if Steady(int64(m.meta.date), date) == date || m.meta.jumped > uint64(believeAfter) {
			m.meta.date, m.meta.jumped = uint64(date), 0
		}
	}
	m.tickPause(t, elapsed)
	m.recordRepeats()
	return nil
}

// Calendar returns the date that the cell has kept by its run time, or 0 if it has none yet.
func Calendar(r rsm.Reader) int64 { return int64(readMeta(r).date) }

// Seasoned reports whether the cell has run for as long as it would distrust its clocks.
func Seasoned(r rsm.Reader) bool { return readMeta(r).runTime > uint64(believeAfter) }

// Steady returns a clock, unless it is over a year from a calendar: then the calendar.
func Steady(calendar, clock int64) int64 {
	if calendar != 0 && max(clock-calendar, calendar-clock) > wildJump.Milliseconds() {
		return calendar
	}
	return clock
}

// Until returns how long it is until a date, by the calendar of the cell's last tick.
func Until(r rsm.Reader, date int64) time.Duration {
	return time.UnixMilli(date).Sub(time.UnixMilli(int64(readMeta(r).date)))
}

// AgreedDate returns the date to use, given each site's (R13).
func AgreedDate(a, b int64) int64 {
	if max(a-b, b-a) > sitesApart.Milliseconds() {
		return min(a, b)
	}
	return max(a, b)
}

// Since returns run time that has certainly passed after start. The first tick after
// start may have been measured before it, and the second covers the time since that
// measurement. So counting begins where the second ends.
func Since(r rsm.Reader, now, start *Moment) time.Duration {
	first := start.GetTicks() + TicksToStart
	if now.Ticks < first {
		return time.Duration(start.GetEarlier())
	}
	began := start.GetRunTime() + TicksToStart*int64(MaxTick)
	if raw := r.Get(tickKey(first)); numberIn(raw) == first {
		began = int64(numberIn(raw[8:]))
	}
	return time.Duration(max(now.RunTime-began, 0) + start.GetEarlier())
}

// Passed reports whether a moment lies on this log's own past, as far as the log remembers. One from a log that was lost does not.
func Passed(r rsm.Reader, moment *Moment) bool {
	if raw := r.Get(tickKey(moment.Ticks)); moment.Ticks > 0 && numberIn(raw) == moment.Ticks {
		return int64(numberIn(raw[8:])) == moment.RunTime
	}
	now := Now(r)
	return moment.Ticks <= now.Ticks && moment.RunTime <= now.RunTime
}

// NewPeriod returns the period that lasts for span from a date, or nil for no span.
func NewPeriod(date int64, span *api.Span) *Period {
	if span.GetYears() == 0 && span.GetNanos() == 0 && span.GetUntil() == 0 {
		return nil
	}
	from := time.UnixMilli(date).UTC()
	end := span.End(from)
	length := end.Sub(from)
	if span.Until != 0 {
		length = max(length, time.Duration(span.Nanos))
	}
	return &Period{Until: end.Add(time.Millisecond - 1).UnixMilli(), Length: int64(length)}
}

// left returns what remains of the period's countdown, erring on the long side.
func (p *Period) left(r rsm.Reader, now *Moment) time.Duration {
	if p == nil {
		return 0
	}
	return max(time.Duration(p.Length)-Since(r, now, p.Start), 0)
}

// earliestEnd is a run time before which the countdown cannot run out.
func (p *Period) earliestEnd() int64 { return p.GetStart().GetRunTime() + p.GetLength() }

// lasts returns the run time from a moment to the countdown's earliest end.
func (p *Period) lasts(from *Moment) int64 {
	return p.earliestEnd() - from.GetRunTime() + from.GetEarlier()
}

// started returns a copy of p whose countdown starts now, at this site.
func (m *machine) started(p *Period) *Period {
	if p == nil {
		return nil
	}
	if p.Length < int64(shortCountdown) {
		m.at.Emit(timerEvent)
	}
	return &Period{Until: p.Until, Length: p.Length, Start: m.meta.now()}
}

// extended returns a lock that ends no sooner than either, by date or by countdown.
func (m *machine) extended(old, asked *Period) *Period {
	lock := m.started(asked)
	lock.Until = max(lock.Until, old.GetUntil())
	lock.Length = max(lock.Length, int64(old.left(m, m.meta.now())))
	return lock
}

func dateText(date int64) string { return time.UnixMilli(date).UTC().Format(time.RFC3339) }
