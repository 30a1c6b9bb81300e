package report

import (
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// Period says how a report's window is chosen: the last so long, or the last set hours to have ended. It is a flag's value.
type Period struct {
	last  time.Duration
	hours human.Hours
}

var (
	// LastDay holds one whole night, whenever the report is made.
	LastDay = Last(24 * time.Hour)
	// Night holds the packaged timer's backups, with time to spare.
	Night = Period{hours: nightHours}

	nightHours, _ = human.ParseHours("20:00-06:00")
)

// Last returns the period that ends at the moment of the report.
func Last(length time.Duration) Period { return Period{last: length} }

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
	if hours, ok := human.ParseHours(text); ok {
		*p = Period{hours: hours}
		return nil
	}
	return vault.Errorf(vault.Invalid, "%q is neither hours, such as 20:00-06:00, nor a duration, such as 24h", text)
}

func (p *Period) String() string {
	if p.last != 0 {
		return human.SpanText(0, p.last)
	}
	return p.hours.String()
}

// Type names the value in a command's help.
func (*Period) Type() string { return "HOURS|DUR" }

func (p *Period) isHours() bool { return p.last == 0 }

func (p *Period) bounds(now time.Time) (from, to time.Time) {
	if p.last != 0 {
		return now.Add(-p.last), now
	}
	return p.hours.LastEnded(now)
}
