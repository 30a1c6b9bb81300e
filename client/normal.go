package client

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// LastNormal names a source's last normal backup, in place of an ID. See NewestOptions.Normal.
const LastNormal = "last-normal"

// Churn is how a backup differs from the last one of its series, as the servers counted it.
type Churn struct {
	// NewBytes are the bytes of its files that are in chunks which that one lacks. ChangedFiles have some.
	NewBytes, ChangedFiles uint64
}

func churnOf(c *api.Churn) *Churn {
	if c == nil {
		return nil
	}
	return &Churn{NewBytes: c.NewBytes, ChangedFiles: c.ChangedFiles}
}

// Whole reports whether a backup is neither shrunk nor damaged. It may still be incomplete.
func (l *Listing) Whole() bool { return l.ShrunkFrom == 0 && !l.Damaged }

// NormalBackups follows one series' backups up to its first alarm, oldest first.
type NormalBackups []*Listing

// With adds the next one, and drops those for which it can stand in.
func (n NormalBackups) With(l *Listing) NormalBackups {
	if !l.Whole() {
		return n
	}
	return append(slices.DeleteFunc(n, func(earlier *Listing) bool {
		return l.omits.Within(earlier.omits) && !earlier.hasMuchMoreThan(l)
	}), l)
}

// AlarmedBackups follows one series' backups from its first alarm: that one, and each that leaves out less than all before it.
type AlarmedBackups []*Listing

// With adds the next one, if it is such a one.
func (a AlarmedBackups) With(l *Listing) AlarmedBackups {
	if slices.ContainsFunc(a, func(earlier *Listing) bool { return earlier.omits.Within(l.omits) }) {
		return a
	}
	return append(a, l)
}

// Before returns the one to go back to from an alarm: the last, unless that lacks much which both an alarmed one
// and an earlier one have. It may be nil, and alarmed may be empty.
func (n NormalBackups) Before(alarmed AlarmedBackups) *Listing {
	if len(n) == 0 {
		return nil
	}
	for _, l := range n {
		if len(alarmed) > 0 && !alarmed[0].replacedSince.IsZero() && l.Created.Equal(alarmed[0].replacedSince) {
			return l
		}
	}
	last := n[len(n)-1]
	chosen := last
	for i, later := range alarmed {
		fuller := n.lastAsFullAs(later)
		if fuller == nil || !later.sharesMoreWith(fuller, last) {
			continue
		}
		// A quick job may see an attack first. The full one counts too, unless it had not run for long.
		if i == 0 || fuller.omits.Within(chosen.omits) && alarmed[0].Created.Sub(fuller.Created) <= policy.AlarmWindow {
			chosen = fuller
		}
	}
	return chosen
}

// lastAsFullAs returns the last that leaves out no more than another, or nil.
func (n NormalBackups) lastAsFullAs(other *Listing) *Listing {
	for _, l := range slices.Backward(n) {
		if l.omits.Within(other.omits) {
			return l
		}
	}
	return nil
}

// sharesMoreWith reports whether l and a fuller backup both have much that the last one lacks.
func (l *Listing) sharesMoreWith(fuller, last *Listing) bool {
	if !l.fullerSince.IsZero() && fuller.Created.Equal(l.fullerSince) {
		return true
	}
	return fuller.hasMuchMoreThan(last) && l.hasMuchMoreThan(last)
}

// hasMuchMoreThan reports whether the difference is enough to raise an alarm.
func (l *Listing) hasMuchMoreThan(other *Listing) bool {
	return l.Files >= other.Files+policy.LeastFiles || l.LogicalBytes >= other.LogicalBytes+policy.LeastBytes
}

// lastNormal goes back before the first alarm, and not the last: the nights after an attack look quiet,
// and putting the files back raises an alarm of its own. Unless sameSeries is set, it takes the series that raised the alarm.
func (c *Client) lastNormal(ctx context.Context, newest *Listing, alarmsSince time.Time, sameSeries bool) (*Listing, error) {
	if alarmsSince.IsZero() {
		alarmsSince = newest.Created.Add(-policy.AlarmWindow)
	}
	normal, series := map[uint32]NormalBackups{}, newest.Series
	var alarmed AlarmedBackups
	for l, err := range c.List(ctx, newest.Source) {
		if err != nil {
			return nil, err
		}
		isPast := len(alarmed) > 0 || !l.Alarmed.Before(alarmsSince)
		if isPast && len(alarmed) == 0 && !sameSeries {
			series = l.Series
		}
		if !isPast {
			normal[l.Series] = normal[l.Series].With(l)
		} else if l.Series == series {
			alarmed = alarmed.With(l)
		} else if len(alarmed) == 0 {
			break
		}
		if l.ID == newest.ID {
			break
		}
	}
	chosen := normal[series].Before(alarmed)
	if chosen == nil {
		return nil, vault.Errorf(NotFound, "no such backup: source %q has no normal one left%s", newest.Source, c.unheardNote())
	}
	return chosen, nil
}
