package report

import (
	"regexp"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// Period says how a report's window is chosen: the last so long, or the last set hours to have ended. It is a flag's value.
type Period struct {
	last          time.Duration
	opens, closes time.Time // only their times of day count
}

var (
	// LastDay holds one whole night, whenever the report is made.
	LastDay = Last(24 * time.Hour)
	// Night holds the packaged timer's backups, with time to spare.
	Night = Period{opens: time.Time{}.Add(20 * time.Hour), closes: time.Time{}.Add(6 * time.Hour)}
)

// Last returns the period that ends at the moment of the report.
func Last(length time.Duration) Period { return Period{last: length} }

const clockLayout = "15:04"

var hoursForm = regexp.MustCompile(`^(\d\d?:\d\d)\s*(?:[-–—]|to)\s*(\d\d?:\d\d)$`)

// Set reads a duration, or hours such as 20:00-06:00.
func (p *Period) Set(text string) error {
	if !strings.Contains(text, ":") {
		length, err := human.ParseDuration(strings.TrimSpace(text))
		if err == nil && length < time.Second {
			err = vault.Errorf(vault.Invalid, "the window must be a second or longer")
		}
		*p = Last(length)
		return err
	}
	if parts := hoursForm.FindStringSubmatch(strings.ReplaceAll(strings.TrimSpace(text), "24:00", "00:00")); parts != nil {
		opens, badStart := time.Parse(clockLayout, parts[1])
		closes, badEnd := time.Parse(clockLayout, parts[2])
		if *p = (Period{opens: opens, closes: closes}); badStart == nil && badEnd == nil {
			return nil
		}
	}
	return vault.Errorf(vault.Invalid, "%q is neither hours, such as 20:00-06:00, nor a duration, such as 24h", text)
}

func (p *Period) String() string {
	if p.last != 0 {
		return human.SpanText(0, p.last)
	}
	return p.opens.Format(clockLayout) + "-" + p.closes.Format(clockLayout)
}

// Type names the value in a command's help.
func (*Period) Type() string { return "HOURS|DUR" }

// bounds reads hours in the zone of now, so a night is an hour longer or shorter when summer time changes.
func (p *Period) bounds(now time.Time) (from, to time.Time) {
	if p.last != 0 {
		return now.Add(-p.last), now
	}
	latest := func(clock, notAfter time.Time) time.Time {
		year, month, day := notAfter.Date()
		for ; ; day-- {
			if at := time.Date(year, month, day, clock.Hour(), clock.Minute(), 0, 0, now.Location()); !at.After(notAfter) {
				return at
			}
		}
	}
	to = latest(p.closes, now)
	return latest(p.opens, to.Add(-time.Second)), to
}
