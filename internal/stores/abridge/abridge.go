// Package abridge picks out the old backups that a report must see, and counts the rest.
//
// A report that is given those, the counts and all recent backups says what it would with every listing. What is kept
// from one call to the next is only a cache: a block's summary counts while its records have the same digest.
package abridge

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/log/tally"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

const (
	// maxBytes is about the most that the summaries may take. A cell that needs more lists all its backups.
	maxBytes = 128 << 20
	// These are about what each takes.
	sourceBytes, runBytes, entryBytes = 200, 500, 40

	// advanceEvery is how many records are read between two signs of life.
	advanceEvery = 4096
)

// Cache has the summaries of one replica's blocks. The zero value is empty.
type Cache struct {
	mu     pace.Lock
	blocks map[tally.Range]*summary
	read   uint64
}

// summary is that of a block's old backups.
type summary struct {
	digest tally.Digest
	// before and locksAfter are the values of an api.Abridgement for which it holds.
	before, locksAfter interval
	sources            map[string]*source
	bytes              int
}

type source struct {
	// notable must each be listed, and runs have all others.
	notable []entry
	runs    map[kind]*run
}

// interval is the values that would give the same answers as one has given so far.
type interval struct{ value, from, to int64 }

func around(value int64) interval { return interval{value, math.MinInt64, math.MaxInt64} }

func (i *interval) isAfter(date int64) bool {
	if date < i.value {
		i.from = max(i.from, date+1)
		return true
	}
	i.to = min(i.to, date)
	return false
}

func (i *interval) has(value int64) bool { return i.from <= value && value <= i.to }

// Read returns how many records have been read for summaries.
func (c *Cache) Read() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.read
}

// View is the summaries of one state.
type View []*summary

// View brings the summaries up to a state. today is the node's date. With ok false, nothing can be left out.
func (c *Cache) View(ctx context.Context, state rsm.Reader, asked *api.Abridgement, today int64) (_ View, ok bool) {
	blocks, ok := catalog.Blocks(state)
	if !ok {
		return nil, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	known, room := c.blocks, maxBytes
	c.blocks = map[tally.Range]*summary{}
	for _, block := range blocks {
		s := known[block.At]
		if s != nil && s.digest != (tally.Digest{}) && s.digest == block.Digest && s.before.has(asked.Before) && s.locksAfter.has(asked.LocksAfter) {
			c.blocks[block.At], room = s, room-s.bytes
		}
	}
	for _, block := range blocks {
		if c.blocks[block.At] != nil {
			continue
		}
		s := c.summarize(ctx, state, block, asked, today, room)
		if s == nil {
			return nil, false
		}
		c.blocks[block.At], room = s, room-s.bytes
	}
	return slices.Collect(maps.Values(c.blocks)), true
}

// summarize returns nil if the summary has no room, or the caller has gone.
func (c *Cache) summarize(ctx context.Context, state rsm.Reader, block catalog.Block, asked *api.Abridgement, today int64, room int) *summary {
	s := &summary{digest: block.Digest, before: around(asked.Before), locksAfter: around(asked.LocksAfter), sources: map[string]*source{}}
	now := catalog.Now(state)
	for b, changing := range block.Shown(state) {
		if c.read++; c.read%advanceEvery == 0 {
			pace.Advance(ctx)
		}
		if s.bytes > room || ctx.Err() != nil {
			return nil
		}
		if !s.before.isAfter(api.DateOfOrder(b.Order)) {
			continue
		}
		e, listing := entry{order: b.Order, id: b.ID(), bytes: b.LogicalBytes}, b.Listing()
		e.locked = b.Lock != nil && !s.locksAfter.isAfter(b.Lock.Until)
		// The other site counts the lock down too, but is taken not to be months behind.
		lockIsPlain := b.Lock == nil || e.locked || s.before.isAfter(max(b.Lock.Until, today+b.LockCountdown(state, now).Milliseconds()))
		unusual := changing || b.Damaged || len(b.Holds) > 0 || b.GetObject().GetUnfinished() || b.Timing.GetDatedEarly() > 0
		if lockIsPlain && !unusual && s.before.isAfter(max(b.Created, b.Unparked, b.Churn.GetAlarmed())) {
			s.addPlain(e, listing)
		} else {
			from := s.source(b.Source)
			from.notable, s.bytes = append(from.notable, e), s.bytes+entryBytes
		}
	}
	return s
}

// source copies the name, which is only borrowed from a record.
func (s *summary) source(name string) *source {
	from := s.sources[name]
	if from == nil {
		from = &source{runs: map[kind]*run{}}
		s.sources[strings.Clone(name)], s.bytes = from, s.bytes+sourceBytes
	}
	return from
}

func (s *summary) addPlain(e entry, listing *api.Backup) {
	runs, k, one := s.source(listing.Source).runs, kindOf(listing), runOf(e, listing)
	if runs[k] == nil {
		k.job = strings.Clone(k.job)
		runs[k], s.bytes = new(run), s.bytes+runBytes
	}
	runs[k].join(&one)
}

// Of returns those of a source's old backups that are to be listed, in order, and the totals of the others.
// leftOut is nil if all are to be listed.
func (v View) Of(name string) (listed []vault.BackupID, leftOut *api.LeftOut) {
	var entries []entry
	runs := map[kind]*run{}
	for _, s := range v {
		if from := s.sources[name]; from != nil {
			entries = append(entries, from.notable...)
			for k, part := range from.runs {
				if runs[k] == nil {
					runs[k] = new(run)
				}
				runs[k].join(part)
			}
		}
	}
	if len(entries)+len(runs) > api.MaxListPage || takeTurns(runs) {
		return nil, nil
	}
	var rest totals
	for _, r := range runs {
		some, others := r.split()
		entries = append(entries, some...)
		rest.add(others)
	}
	slices.SortFunc(entries, compareEntries)
	for _, e := range entries {
		listed = append(listed, e.id)
	}
	return listed, rest.of(name)
}

// takeTurns reports whether two lines have run in turn under one name. A report would miss that in their first and last backups.
func takeTurns(runs map[kind]*run) bool {
	for k, r := range runs {
		for otherKind, other := range runs {
			if k.job != "" && k.job == otherKind.job && k.line != otherKind.line && r.overlaps(other) {
				return true
			}
		}
	}
	return false
}
