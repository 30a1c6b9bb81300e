package twin

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// These are the steps between the sites of a backup that must be the only one of its name. See catalog/names.go.

// committedCall has a backup's home do all that comes before a commit is acknowledged.
var committedCall = wire.NewMethod[Subject, api.Backup]("twin.committed", vault.RoleNode, wire.NeedsLeader)

// ReserveName returns once the twin holds back its rivals, if this site has to ask for that, and this replica has all
// earlier backups of the name. The upload must be open at the twin.
func (s *Service) ReserveName(ctx context.Context, u *catalog.Upload, hash catalog.NameHash) (err error) {
	var undecided []byte
	asksCells := s.config.Peers.Map().Level() >= vault.GuardLevel
	if catalog.ReservesNames(s.site) || api.IsBucket(u.Source) || asksCells && len(s.OtherCellsOf(u.Source)) > 0 {
		if undecided, err = s.relay(ctx, s.relays, catalog.ToReserveName(u.ID(), u.Source, hash)); err != nil {
			return vault.NoEffect(err)
		}
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return vault.NoEffect(err)
	}
	if !view(s, func(r rsm.Reader) bool { return catalog.AllEnded(r, undecided) }) {
		return vault.Errorf(vault.Busy, "the other site may be saving the same name of source %q", u.Source)
	}
	if asksCells || api.IsBucket(u.Source) { // a bucket never changes its cell
		return nil
	}
	return s.checkOwnCell(ctx, u.Source)
}

// OtherCellsOf returns the cells but this one that may have backups of a source.
func (s *Service) OtherCellsOf(source string) []vault.CellID {
	cells := s.config.Peers.Map().CellsFor(source)
	if view(s, catalog.HasUnindexed) { // release 0.3.0 may have moved it here
		cells = s.config.Peers.Map().MayHaveHeld(source)
	}
	return slices.DeleteFunc(cells, func(cell vault.CellID) bool { return cell == s.cell })
}

// checkOwnCell keeps a source's first backup in this cell from passing over names that another cell holds.
// A client chooses the cell as it begins, and cells may have been added since. From level 3 on, those are asked for the name.
func (s *Service) checkOwnCell(ctx context.Context, source string) error {
	if view(s, func(r rsm.Reader) bool { return catalog.Newest(r, source) != nil }) {
		return nil
	}
	elsewhere, err := s.precedentElsewhere(ctx, &api.ListRequest{Source: source}, s.config.Peers.Map().CellsFor(source))
	if elsewhere != nil {
		return vault.Errorf(vault.Stale, "source %q has its backups in another cell now: back up again", source)
	}
	return vault.NoEffect(err)
}

// AwaitSettled fails, for another try, unless both sites have committed the backup and neither is known to be removing it.
// A site that is refilling copies it ahead of the rest.
func (s *Service) AwaitSettled(ctx context.Context, id vault.BackupID) error {
	if _, err := committedCall.Call(ctx, s.config.Peers.Cell(id.Home(), id.Cell()), &Subject{Id: id[:]}); err != nil {
		return vault.Rekind(vault.Unavailable, err)
	}
	listing := view(s, func(r rsm.Reader) *api.Backup {
		b := catalog.GetBackup(r, id)
		if b == nil || b.Unconfirmed {
			return nil
		}
		return s.Lister(r)(b)
	})
	if listing == nil || listing.Unconfirmed {
		return vault.Errorf(vault.Busy, "backup %s has that name, and is being committed, copied or removed", id)
	}
	if !listing.Copying {
		return nil
	}
	if err := s.config.Fetch(ctx, []vault.BackupID{id}); err != nil {
		return vault.Errorf(vault.Busy, "backup %s has that name, and a site has yet to copy it: %v", id, err.Error())
	}
	return nil
}

func (s *Service) serveCommitted(ctx context.Context, _ *vault.Identity, request *Subject) (*api.Backup, error) {
	id, err := vault.ID16[vault.BackupID](request.Id)
	if err != nil {
		return nil, err
	}
	return s.Committed(ctx, id)
}

// untilErased is the keep that takes a backup out of the policies' reach.
var untilErased = &api.Span{Years: maxYears}

// extensions returns the changes after which a backup stays, and is locked, for as long as a new one of the upload would be.
// They are logged even if the record seems to have enough: its dates may come from wrong clocks, and a change that it shows
// may not have been acknowledged.
func (s *Service) extensions(b *catalog.Backup, u *catalog.Upload, date int64) (changes []*Change) {
	atLeast := s.config.Peers.Map().Level() >= vault.GuardLevel
	intent := func(action catalog.Action) *catalog.Intent {
		return &catalog.Intent{Action: action, By: u.By, AtLeast: atLeast}
	}
	keepFor := func(span *api.Span) {
		keep := intent(catalog.Action_KEEP)
		keep.Once = !b.Independent && s.config.Peers.Map().Level() >= vault.LineLevel
		changes = append(changes, &Change{Id: b.Id, Intent: keep, Keep: span})
	}
	if catalog.NewPeriod(date, u.Keep) != nil {
		keepFor(u.Keep)
	} else {
		if b.Keep != nil {
			keepFor(nil)
		}
		if !b.Independent {
			keepFor(untilErased)
		}
	}
	// Below that level, the log refuses a lock that is shorter than the backup's.
	if lock := catalog.NewPeriod(date, u.Lock); lock != nil && (atLeast || !b.Lock.Covers(view(s, catalog.Now), lock)) {
		changes = append(changes, &Change{Id: b.Id, Intent: intent(catalog.Action_LOCK), Lock: u.Lock})
	}
	return changes
}

// Prolong gives an earlier backup the retention and the lock that an upload has asked for, where it has less.
// It returns the backup's listing, or fails as Busy if that has gone meanwhile.
// Each change is logged by itself, so once one may have been made, any other failure is Unknown.
func (s *Service) Prolong(ctx context.Context, caller *vault.Identity, b *catalog.Backup, u *catalog.Upload) (*api.Backup, error) {
	date, err := s.Today(ctx)
	if err := cmp.Or(err, s.admitAgain(caller)); err != nil {
		return nil, vault.NoEffect(err)
	}
	listing := view(s, catalog.GetHolds).Listing(b)
	for made, change := range s.extensions(b, u, date) {
		reply, err := s.ChangeAtHome(ctx, b.ID(), change)
		switch refusal := vault.Kind(reply.GetRefused()); {
		case err != nil:
			return nil, errMayBeProlonged(b, err.Error())
		case refusal == vault.NotFound || refusal == 0 && reply.Backup == nil:
			return nil, vault.Errorf(vault.Busy, "backup %s had that name, and has just been removed", b.ID())
		case refusal != 0 && made > 0:
			return nil, errMayBeProlonged(b, reply.Reason)
		case refusal == vault.Locked: // another request has made the lock longer still
			return nil, vault.Errorf(vault.Busy, "%s", reply.Reason)
		case refusal != 0:
			return nil, vault.Errorf(refusal, "%s", reply.Reason)
		}
		listing = reply.Backup
	}
	return listing, nil
}

func errMayBeProlonged(b *catalog.Backup, why string) error {
	return vault.Errorf(vault.Unknown, "backup %s has the same bytes, and its keep or lock may or may not have been extended: %s", b.ID(), why)
}

// ChangeAtHome asks for a change as a client would, under a new request ID.
func (s *Service) ChangeAtHome(ctx context.Context, id vault.BackupID, change *Change) (_ *api.ChangeReply, err error) {
	home, request := s.config.Peers.Cell(id.Home(), id.Cell()), make([]byte, api.RequestIDBytes)
	_, _ = rand.Read(request) // it never fails
	if change.Ticket, err = ticketCall.Call(ctx, home, &api.TicketRequest{Request: request}); err != nil {
		return nil, err
	}
	change.Intent.Request = request
	return changeCall.Call(ctx, home, change)
}
