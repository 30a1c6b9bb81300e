package api

import "time"

const day = int64(24 * time.Hour)

// End returns when a span that starts on a date ends.
func (s *Span) End(start time.Time) time.Time {
	if s.GetUntil() != 0 {
		return time.UnixMilli(s.Until)
	}
	return start.AddDate(int(s.GetYears()), int(s.GetMonths()), 0).Add(time.Duration(s.GetNanos() - s.GetMonthNanos()))
}

// MonthsFit reports whether the span has under a year of months, and as much of its nanoseconds stands for them as they can last.
func (s *Span) MonthsFit() bool {
	months, part := int64(s.GetMonths()), s.GetMonthNanos()
	return months < 12 && part <= s.GetNanos() && months*30*day <= part && part <= months*31*day
}
