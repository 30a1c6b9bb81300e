package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/formats/audit"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// AuditEvent is one entry of the audit trail.
type AuditEvent struct {
	// Each cell writes a trail at each site, and numbers its entries from 1.
	Site   string    `json:"site"`
	Cell   int       `json:"cell"`
	Number uint64    `json:"number"`
	Date   time.Time `json:"date"`
	Action string    `json:"action"`
	By     string    `json:"by"`
	Backup *BackupID `json:"backup"`
	Source string    `json:"source"`
	Detail string    `json:"detail"`
	// Refused says why the action was refused, and is empty if it was done.
	Refused string `json:"refused"`
}

// Concerns reports whether the event is about a source. A hold on a pattern is about each that it covers.
// source may be a pattern too, as in ListOptions.
func (e *AuditEvent) Concerns(source string) bool {
	if e.Source != "" && api.IsSourcePattern(source) && api.CheckSourcePattern(source) == nil && api.MatchSource(source, e.Source) {
		return true
	}
	ofHold := e.Action == "hold" || e.Action == "hold-alone" || e.Action == "release"
	return e.Source == source || e.Backup == nil && ofHold && policy.Matches([]string{e.Source}, source)
}

// AuditTrail is where one trail ended when it was verified. Its hash vouches for all of its entries.
type AuditTrail struct {
	Site    string `json:"site"`
	Cell    int    `json:"cell"`
	Entries uint64 `json:"entries"`
	Hash    string `json:"hash"`
	// Uncopied counts the last entries, which the other site does not hold yet. If only one site was read, it may hold them unbeknown to this one.
	Uncopied uint64 `json:"uncopied"`
}

// trailReader reads one copy of one trail, checking each link.
type trailReader struct {
	audit.Chain
	route  remote.Route
	origin vault.Site
	site   string
	cell   int
	page   [][]byte
	end    *api.TrailReply // the first page: later entries are left out
	event  *audit.Event
	fork   *audit.Event // the last record of a rewrite that verify has met
	moves  []move
	start  uint64 // the entries that it takes on an earlier check's word

	at         vault.Site // that gave the first page
	uncompared bool       // some page came from a cell that had yet to compare itself with its twin
}

// startAt has a new reader go on from an earlier check's end. The next entry, or the trail's end, must then bear that out.
func (t *trailReader) startAt(end AuditTrail) {
	if hash, err := hex.DecodeString(end.Hash); err == nil && end.Entries > 0 {
		t.Chain, t.start = audit.Chain{Length: end.Entries, Hash: hash}, end.Entries
	}
}

// difference is the error for two parts or copies of a trail that do not fit together. Old disks cause that too,
// until their cell has compared itself with its twin (R16).
func (t *trailReader) difference(format string, args ...any) error {
	found := fmt.Sprintf("cell %d of %s: %s", t.cell, t.site, fmt.Sprintf(format, args...))
	if t.uncompared {
		return vault.Errorf(Unavailable, "%s, which proves nothing while a site has yet to catch up with the other", found)
	}
	return vault.Errorf(Damaged, "%s", found)
}

// turnPage reads on at the site that gave the first page, or else at the other, whose copy may be shorter.
func (t *trailReader) turnPage(ctx context.Context) error {
	var reply *api.TrailReply
	err := t.route.With(remote.Query).Do(ctx, func(at vault.Site, node wire.Caller) (err error) {
		if reply, err = api.ReadTrail.Call(ctx, node, &api.TrailRequest{Origin: uint32(t.origin), After: t.Length}); err != nil {
			return err
		}
		if t.end == nil {
			t.at = at
		} else if at != t.at && len(reply.Entries) == 0 {
			return vault.Errorf(Unavailable, "cell %d of %s: the other site has yet to copy the end of the audit trail", t.cell, t.site)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if t.page, t.uncompared = reply.Entries, t.uncompared || reply.Uncompared; t.end != nil {
		return nil
	}
	if t.end = reply; reply.Uncompared && t.at == t.origin {
		return t.preferCurrent(ctx)
	}
	return nil
}

// preferCurrent turns to the other site's copy if that has entries which the site that wrote them has lost.
// The reader fails if it may not. With the other site out of reach, the first page stands.
func (t *trailReader) preferCurrent(ctx context.Context) error {
	other := t.route.At(t.origin.Other())
	theirs, err := api.ReadTrail.Call(ctx, other.With(remote.BestEffort), &api.TrailRequest{Origin: uint32(t.origin), After: t.start})
	if err != nil || theirs.Length == 0 {
		return context.Cause(ctx)
	}
	own, err := api.ReadTrail.Call(ctx, t.route.At(t.origin).With(remote.Query), &api.TrailRequest{Origin: uint32(t.origin), CheckUpTo: theirs.Length})
	switch {
	case err != nil || bytes.Equal(own.Hash, theirs.Hash):
		return err
	case !t.route.Reaches(t.origin.Other()):
		return t.difference("the other site's copy of the audit trail has entries that this one lacks")
	}
	t.route, t.at, t.end, t.page = other, t.origin.Other(), theirs, theirs.Entries
	return nil
}

// advance moves to the next event, or at the end to nil.
func (t *trailReader) advance(ctx context.Context) (err error) {
	t.event = nil
	turned := len(t.page) == 0 && t.end != nil
	if len(t.page) == 0 && (t.end == nil || t.Length < t.end.Length) {
		if err := t.turnPage(ctx); err != nil {
			return err
		}
	}
	switch {
	case t.Length == t.end.Length && bytes.Equal(t.Hash, t.end.Hash):
		return nil
	case t.Length == t.end.Length || len(t.page) == 0:
		return t.difference("the audit trail is broken at entry %d, which should be its last", t.Length)
	}
	t.event, err = t.Follow(t.page[0])
	switch t.page = t.page[1:]; {
	case err != nil && turned:
		return t.difference("%v", err)
	case err != nil:
		return fmt.Errorf("cell %d of %s: %w", t.cell, t.site, err)
	}
	return nil
}

// trails returns a reader for each trail, which prefers the site that wrote it. It leaves out a cell that is
// still being added and serves nothing, unless an earlier call has seen a trail of it.
func (c *Client) trails(ctx context.Context, earlier []AuditTrail) (all []*trailReader, err error) {
	m, err := c.cluster.Current(ctx)
	if err != nil {
		return nil, err
	}
	for cell, state := range m.Cells {
		if !state.TakesPacks() && !slices.ContainsFunc(earlier, func(k AuditTrail) bool { return k.Cell == cell }) {
			_, err := api.ReadTrail.Call(ctx, c.anywhere(vault.CellID(cell)).With(remote.BestEffort), new(api.TrailRequest))
			if vault.Transient(err) && ctx.Err() == nil {
				continue
			}
		}
		for origin := range vault.Site(vault.Sites) {
			route := c.anywhere(vault.CellID(cell)).Prefer(origin)
			all = append(all, &trailReader{route: route, origin: origin, site: m.Sites[origin].Name, cell: cell})
		}
	}
	return all, nil
}

// Audit yields the events of all trails, merged by date. A broken trail ends it with Damaged.
func (c *Client) Audit(ctx context.Context) (results iter.Seq2[*AuditEvent, error]) {
	defer giveKinds(&results)
	return func(yield func(*AuditEvent, error) bool) {
		trails, err := c.trails(ctx, nil)
		for i := 0; err == nil && i < len(trails); i++ {
			err = trails[i].advance(ctx)
		}
		for err == nil {
			if trails = slices.DeleteFunc(trails, func(t *trailReader) bool { return t.event == nil }); len(trails) == 0 {
				return
			}
			t := slices.MinFunc(trails, func(a, b *trailReader) int { return dateOf(a.event.Date).Compare(dateOf(b.event.Date)) })
			event := &AuditEvent{
				Site: t.site, Cell: t.cell, Number: t.event.Number, Date: dateOf(t.event.Date), Action: t.event.Action,
				By: t.event.By, Source: t.event.Source, Detail: t.event.Detail, Refused: t.event.Refused,
			}
			if id, notOne := vault.ID16[BackupID](t.event.Backup); notOne == nil {
				event.Backup = &id
			}
			if !yield(event, nil) {
				return
			}
			err = t.advance(ctx)
		}
		yield(nil, err)
	}
}

// VerifyAudit checks every link of every trail, and that the sites' copies agree, on each node that answers. Only someone
// who rewrote both copies could pass that, so it also checks that each trail continues from
// where an earlier call found it. It fails as Damaged on an edit or a gap, and as Unavailable on a difference that a site
// which is catching up, or a copy that lags, would explain.
//
// A trail that records a rewrite fails too, unless the earlier call saw that. Only then do the ends come with the error.
func (c *Client) VerifyAudit(ctx context.Context, earlier []AuditTrail) (_ []AuditTrail, failure error) {
	defer giveKind(&failure)
	ends, err := c.verifyAudit(ctx, earlier, false)
	if ends == nil && KindOf(err) == Damaged { // a site may have gone back and caught up between two reads
		return c.verifyAudit(ctx, earlier, false)
	}
	return ends, err
}

// VerifyNewAudit is VerifyAudit for the entries after an earlier call's ends, so it does not find an edit of an older one that
// leaves the later hashes as they were. Unless every copy of each trail goes on from its end, it checks all entries.
func (c *Client) VerifyNewAudit(ctx context.Context, earlier []AuditTrail) (_ []AuditTrail, failure error) {
	defer giveKind(&failure)
	ends, err := c.verifyAudit(ctx, earlier, true)
	if ends == nil && KindOf(err) == Damaged {
		return c.VerifyAudit(ctx, earlier)
	}
	return ends, err
}

func (c *Client) verifyAudit(ctx context.Context, earlier []AuditTrail, onlyNew bool) (ends []AuditTrail, forks error) {
	trails, err := c.trails(ctx, earlier)
	if err != nil {
		return nil, err
	}
	for _, known := range earlier {
		if !slices.ContainsFunc(trails, func(t *trailReader) bool { return t.is(known) }) {
			return nil, vault.Errorf(Damaged, "the cluster has no audit trail for cell %d of %s", known.Cell, known.Site)
		}
	}
	for _, t := range trails {
		known := slices.DeleteFunc(slices.Clone(earlier), func(k AuditTrail) bool { return !t.is(k) })
		var seen uint64
		for _, k := range known {
			seen = max(seen, k.Entries)
		}
		if onlyNew && len(known) > 0 {
			t.startAt(slices.MinFunc(known, func(a, b AuditTrail) int { return cmp.Compare(a.Entries, b.Entries) }))
		}
		var copied *AuditTrail
		if t.route.Reaches(t.origin) && t.route.Reaches(t.origin.Other()) {
			// The copy is read first, since it is never the longer.
			other := *t
			other.route, t.route = t.route.At(t.origin.Other()), t.route.At(t.origin)
			if copied, err = other.verify(ctx, nil, nil); err == nil {
				err = c.compareNodes(ctx, &other, t.origin.Other())
			}
			if KindOf(err) == Denied { // that is about the credential, not the copy
				return nil, err
			}
			if err != nil {
				return nil, fmt.Errorf("the other site's copy: %w", err)
			}
			t.uncompared = other.uncompared
		}
		end, err := t.verify(ctx, known, copied)
		if err == nil && t.route.Reaches(t.origin) {
			err = c.compareNodes(ctx, t, t.origin)
		} else if err == nil {
			err = c.compareNodes(ctx, t, t.origin.Other())
		}
		if err != nil {
			return nil, err
		}
		if t.fork.GetNumber() > seen {
			forks = errors.Join(forks, vault.Errorf(Damaged, "cell %d of %s: entry %d records that one site's copy of the audit trail was rewritten, or cannot be vouched for: %s",
				t.cell, t.site, t.fork.Number, t.fork.Detail))
		}
		if end.Uncopied = t.end.Uncopied; copied != nil {
			end.Uncopied = end.Entries - copied.Entries
		}
		ends = append(ends, *end)
	}
	return ends, forks
}

// compareNodes has each node of a site check its own copy, up to where a reader has ended. One that cannot be asked is passed over.
func (c *Client) compareNodes(ctx context.Context, t *trailReader, at vault.Site) error {
	if t.Length == 0 {
		return nil
	}
	var all errgroup.Group
	for _, node := range c.cluster.Map().Members(at, vault.CellID(t.cell)) {
		all.Go(func() error {
			request := &api.TrailRequest{Origin: uint32(t.origin), After: t.start, CheckUpTo: t.Length}
			reply, err := api.ReadTrail.Call(ctx, c.pool.At(node.Address, node.NodeID()), request)
			if KindOf(err) == Damaged || err == nil && (reply.Length != t.Length || !bytes.Equal(reply.Hash, t.Hash)) {
				seen := trailReader{site: t.site, cell: t.cell, uncompared: err == nil && (t.uncompared || reply.Uncompared)}
				return seen.difference("the copy of the audit trail on %s differs from another node's", node.Name)
			}
			return context.Cause(ctx)
		})
	}
	return all.Wait()
}

func (t *trailReader) is(known AuditTrail) bool { return known.Site == t.site && known.Cell == t.cell }

// verify reads the rest of the trail, which must pass through each known point, or have moved it, and through the end of the other site's copy, if that is given.
func (t *trailReader) verify(ctx context.Context, known []AuditTrail, copied *AuditTrail) (*AuditTrail, error) {
	for more := true; more; more = t.event != nil {
		known = slices.DeleteFunc(known, func(k AuditTrail) bool { return k.isAt(t.Chain) })
		if copied != nil && copied.isAt(t.Chain) {
			copied = nil
		}
		if err := t.advance(ctx); err != nil {
			return nil, err
		}
		if action := t.event.GetAction(); action == audit.Forked || action == audit.Unsigned {
			t.fork = t.event
		} else if action == audit.Moved {
			t.noteMove()
		}
	}
	known, err := t.withoutMoved(ctx, known)
	if err != nil {
		return nil, err
	}
	if copied != nil {
		known = append(known, *copied)
	}
	for _, k := range known {
		if t.at == t.origin || t.Length >= k.Entries || t.Length+k.Uncopied < k.Entries {
			return nil, t.difference("the audit trail's first %d entries differ from another record of them", k.Entries)
		}
	}
	if len(known) > 0 {
		return nil, vault.Errorf(Unavailable, "cell %d of %s: the other site has yet to copy the audit trail as far as the earlier check went", t.cell, t.site)
	}
	return &AuditTrail{Site: t.site, Cell: t.cell, Entries: t.Length, Hash: hex.EncodeToString(t.Hash)}, nil
}
