package archives

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/node/cases"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/escrow"
)

// maxPastBytes bounds what a past adds to a backup's record.
const maxPastBytes = 512 << 10

// find returns the backup that an origin has become, in whichever cell, or nil. It fails as Locked if that was erased.
// Both sites answer, since either may be the first to log a commit or an erasure.
// With the origin's forebears, it also fails if one of those was.
func (s *Service) find(ctx context.Context, origin []byte, forebears ...[]byte) (found *api.Backup, _ error) {
	var mu sync.Mutex
	var erased []byte
	group, ctx := errgroup.WithContext(ctx)
	for _, cell := range s.Peers.Map().OpenCells() {
		for at := range vault.Site(vault.Sites) {
			group.Go(func() error {
				asked := &api.Past{Origin: origin, Forebears: forebears}
				reply, err := findCall.Call(ctx, s.Peers.Cell(at, cell), asked)
				mu.Lock()
				defer mu.Unlock()
				found = laterOf(found, reply.GetBackup())
				if len(reply.GetErased()) > 0 {
					erased = reply.Erased
				}
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, vault.NoEffect(err)
	}
	if erased != nil {
		return nil, catalog.ErrErasedHere(erased)
	}
	return found, nil
}

func (s *Service) serveFind(ctx context.Context, _ *vault.Identity, past *api.Past) (*api.Incarnation, error) {
	line, err := lineOf(past)
	if err != nil {
		return nil, err
	}
	if !s.Compared() { // it may have forgotten an erasure
		return nil, vault.Errorf(vault.Unavailable, "the cell of %s has yet to catch up with the other site", s.Peers.Self().Name)
	}
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	reply := new(api.Incarnation)
	state, release := s.Log.Snapshot()
	defer release()
	cell := s.Peers.Self().CellID()
	live, _ := catalog.Incarnation(state, cell, line[len(line)-1])
	if live != nil {
		reply.Backup = live.Listing()
	}
	if live == nil || len(line) > 1 { // a damaged backup may have been erased in favour of the live one
		reply.Erased = catalog.ErasedIn(state, cell, line)
	}
	return reply, nil
}

// askToDate uses the approval for one date of one source. Its origin then stands for that use, and the log admits one backup of it.
func (s *Service) askToDate(ctx context.Context, from *vault.Identity, past *api.Past) (*api.Empty, error) {
	if err := s.checkLevel(); err != nil {
		return nil, err
	}
	if _, err := vault.ID16[vault.BackupID](past.Origin); err != nil {
		return nil, err
	}
	if err := catalog.CheckName("source", past.Source); err != nil {
		return nil, err
	}
	if !from.Owns(past.Source) {
		return nil, vault.Errorf(vault.Denied, "this credential may not back up source %q", past.Source)
	}
	today, err := s.Twin.Today(ctx)
	if err != nil {
		return nil, err
	}
	if past.Created <= 0 || past.Created > today {
		return nil, vault.Errorf(vault.Invalid, "a backup cannot have been taken at %s: its date must lie between 1970 and now", dateText(past.Created))
	}
	act := actOf(from, fmt.Sprintf("add a backup to source %q as if it had been taken at %s", past.Source, dateText(past.Created)))
	act.Digest = past.Origin
	return new(api.Empty), s.Guard.Check(ctx, act)
}

func dateText(date int64) string { return time.UnixMilli(date).UTC().Format(time.RFC3339Nano) }

// Admit implements gateway.Imports.
func (s *Service) Admit(ctx context.Context, from *vault.Identity, u *catalog.Upload, past *api.Past) error {
	origin, err := vault.ID16[vault.BackupID](past.Origin)
	past.BesideDamaged, past.Cluster = false, ""
	switch {
	case !from.Has(api.Custodians):
		return vault.Errorf(vault.Denied, "only an administrator or a compliance officer can date a backup")
	case u.Alone || u.MayPark:
		return vault.Errorf(vault.Invalid, "a dated backup cannot be parked")
	case err != nil || !u.ID().SameOrigin(origin) || past.Source != u.Source || past.Created <= 0 || past.SizeVT() > maxPastBytes:
		return vault.Errorf(vault.Invalid, "the past does not fit upload %s", u.ID())
	case past.Archive == "":
		_, err = s.askToDate(ctx, from, past)
	default:
		err = s.admitImport(ctx, from, past)
	}
	if err != nil {
		return err
	}
	// The log refuses what its own cell has, or has erased. An earlier try of this very commit is for it to answer.
	if b, err := s.find(ctx, past.Origin); err != nil {
		return err
	} else if b != nil && vault.BackupID(b.Id) != u.ID() {
		if err := s.admitBeside(ctx, u, b, past); err != nil {
			return err
		}
	}
	return vault.NoEffect(cases.ReopenForImport(ctx, s.Peers, &cases.ReopenRequest{Backup: u.Id, Source: u.Source, By: from.Name}))
}

func (s *Service) admitImport(ctx context.Context, from *vault.Identity, past *api.Past) error {
	a, err := s.importing(ctx, from, past)
	if err != nil {
		return err
	}
	today, err := s.Twin.Today(ctx)
	if err != nil {
		return err
	}
	if _, err := s.lockLeft(past, today); err != nil {
		return err
	}
	if err := s.checkLineage(ctx, past); err != nil {
		return err
	}
	if err := s.noteLineage(ctx, past); err != nil {
		return err
	}
	holds, err := courtsHolds(past)
	own := api.ArchiveHold(a.Name, a.Round, from.Name)
	own.Placed, own.Distinct = today, true
	past.Holds, past.Cluster = append(holds, own), a.Cluster
	return err
}

// Reserve implements gateway.Imports. Where both sites add one backup at once, the first goes ahead (see catalog.checkOrigin).
func (s *Service) Reserve(ctx context.Context, u *catalog.Upload) error {
	if u.ID().Home() != 0 {
		return nil
	}
	return s.ReserveSource(ctx, u.ID(), u.Source)
}

// Admitted implements gateway.Imports. It may be repeated.
func (s *Service) Admitted(ctx context.Context, from *vault.Identity, id vault.BackupID, past *api.Past) error {
	b, err := s.Twin.Backup(ctx, id)
	if vault.KindOf(err) == vault.NotFound || err == nil && (b.Imported == 0 || !from.Has(api.Custodians)) {
		return nil
	}
	if err == nil {
		reopen := &cases.ReopenRequest{Backup: b.Id, Source: b.Source, By: from.Name, Removed: b.Imported}
		err = cases.ReopenForImport(ctx, s.Peers, reopen)
	}
	if err == nil && b.ImportedBy == nil { // below level 5, the commit has no entry of its own
		event := b.ImportEvent(&catalog.ImportedBy{Name: from.Name, Archive: past.Archive})
		err = s.Twin.Note(ctx, escrow.KeyOf("import"+string(b.Id), 0), event)
	}
	if err != nil {
		return vault.Errorf(vault.Unknown, "backup %s is committed, but the cases and the audit trail may not have been told: %v", id, err.Error())
	}
	return nil
}
