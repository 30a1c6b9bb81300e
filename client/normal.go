package client

import (
	"cmp"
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

// Before returns the one to go back to from a backup that is alarmed: the last, unless that lacks much which
// both the alarmed one and an earlier one have. It may be nil, and so may alarmed.
func (n NormalBackups) Before(alarmed *Listing) (last *Listing) {
	for _, l := range n {
		if alarmed != nil && !alarmed.replacedSince.IsZero() && l.Created.Equal(alarmed.replacedSince) {
			return l
		}
	}
	for _, l := range slices.Backward(n) {
		if last = cmp.Or(last, l); alarmed == nil || l.omits.Within(alarmed.omits) {
			if alarmed != nil && alarmed.sharesMoreWith(l, last) {
				return l
			}
			break
		}
	}
	return last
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
	var alarmed *Listing
	for l, err := range c.List(ctx, newest.Source) {
		if err != nil {
			return nil, err
		}
		if !l.Alarmed.Before(alarmsSince) {
			if !sameSeries || l.Series == series {
				series, alarmed = l.Series, l
			}
			break
		}
		normal[l.Series] = normal[l.Series].With(l)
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
