package human

import (
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/lazyregexp"
)

// Hours are the same part of every day, such as 20:00-06:00. They are read in the zone of the time that
// is given, so a night is an hour longer or shorter when summer time changes.
type Hours struct{ opens, closes time.Time } // only their times of day count

const clockLayout = "15:04"

var hoursForm = lazyregexp.New(`^(\d\d?:\d\d)\s*(?:[-–—]|to)\s*(\d\d?:\d\d)$`)

// ParseHours reads what String prints.
func ParseHours(text string) (_ Hours, ok bool) {
	parts := hoursForm().FindStringSubmatch(strings.ReplaceAll(strings.TrimSpace(text), "24:00", "00:00"))
	if parts == nil {
		return Hours{}, false
	}
	opens, badStart := time.Parse(clockLayout, parts[1])
	closes, badEnd := time.Parse(clockLayout, parts[2])
	return Hours{opens, closes}, badStart == nil && badEnd == nil
}

func (h Hours) String() string {
	return h.opens.Format(clockLayout) + "-" + h.closes.Format(clockLayout)
}

// LastEnded returns the last such hours to have ended by now.
func (h Hours) LastEnded(now time.Time) (from, to time.Time) {
	to = latest(h.closes, now)
	return latest(h.opens, to.Add(-time.Second)), to
}

// LastOpened returns the last such hours to have begun by now. Hours that summer time skips have no length.
func (h Hours) LastOpened(now time.Time) (from, to time.Time) {
	from = latest(h.opens, now)
	year, month, day := from.Date()
	if !h.closes.After(h.opens) {
		day++
	}
	if to = onDay(year, month, day, h.closes, now.Location()); to.Before(from) {
		to = from
	}
	return from, to
}

// latest returns the last time, up to a limit, at which the clocks showed a time of day.
func latest(clock, notAfter time.Time) time.Time {
	year, month, day := notAfter.Date()
	for ; ; day-- {
		if at := onDay(year, month, day, clock, notAfter.Location()); !at.After(notAfter) {
			return at
		}
	}
}

// onDay returns when the clocks show a time of day, and never a moment before they have reached it.
// West of Greenwich, time.Date gives a time that summer time skips as an hour earlier.
func onDay(year int, month time.Month, day int, clock time.Time, zone *time.Location) time.Time {
	at := time.Date(year, month, day, clock.Hour(), clock.Minute(), 0, 0, zone)
	wanted := time.Date(year, month, day, clock.Hour(), clock.Minute(), 0, 0, time.UTC)
	if _, offset := at.Zone(); at.Unix()+int64(offset) < wanted.Unix() {
		_, at = at.ZoneBounds()
	}
	return at
}
