package cases

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// If both sites go back to old machines, one history may erase a backup and the other redact it. When they meet, each
// site keeps its own tombstone, and both list the copy. So each site asks the other how it removed the backups that it
// has redacted itself, and does the same to its copy: it erases that, or redacts from it all that the other's copy lacks.
// These are ordinary changes, which wait for a copy's locks and holds to end.
//
// While both copies are listed, they are compared. Once the other has gone, the positions that its redaction logged stand for it.
// Without those it cannot go first (witness.go).
//
// A history that has removed its own copy too has removed the whole backup. But once both copies are listed, an officer may
// erase one to keep the other. Each site tells these apart by the order of its own log, and the copy goes only if both agree.

var (
	erasuresCall    = wire.NewMethod[Erasures, Erasures]("cases.erasures", vault.RoleNode, wire.NeedsLeader)
	redactAgainCall = wire.NewMethod[api.RedactRequest, api.ChangeReply]("cases.redact-again", vault.RoleNode, wire.NeedsTwin)
)

// forksRetry is the pause after a search that the twin could not answer.
const forksRetry = 15 * time.Second

// fork is a backup that the two sites have removed in different ways.
type fork struct {
	ownCopy vault.BackupID
	theirs  *Erasures_Erasure
}

// watchForks is a leader's job. What fails is tried again at the next look.
func (s *service) watchForks(ctx context.Context, _ uint64) {
	var forks []fork
	var triedAt time.Time
	var checkedFence uint64 // the fence moves whenever either site's cell compares itself with the other
	for pace.Sleep(ctx, returnsPoll) {
		if !s.Compared() || s.Peers.Map().Level() < vault.GuardLevel {
			continue
		}
		var fence uint64
		s.Log.View(func(r rsm.Reader) { fence = catalog.Fence(r) })
		if fence != checkedFence && !wire.Down(s.twinCell()) {
			found, err := s.findForks(ctx)
			if err != nil {
				pace.Sleep(ctx, forksRetry)
				continue
			}
			forks, triedAt, checkedFence = found, time.Time{}, fence
		}
		if time.Since(triedAt) >= closingsPoll {
			forks = slices.DeleteFunc(forks, func(f fork) bool { return s.mend(ctx, f) == nil })
			triedAt = time.Now()
		}
	}
}

func (s *service) twinCell() wire.Caller {
	self := s.Peers.Self()
	return s.Peers.Cell(self.SiteID().Other(), self.CellID())
}

func (s *service) findForks(ctx context.Context) (forks []fork, _ error) {
	state, release, err := s.comparedState(ctx)
	if err != nil {
		return nil, err
	}
	var redacted []*Erasures_Erasure
	copies := map[string]vault.BackupID{}
	for original, copied := range catalog.Redactions(state) {
		redacted, copies[string(original[:])] = append(redacted, &Erasures_Erasure{Backup: original[:], Replacement: copied[:]}), copied
	}
	release()
	for some := range slices.Chunk(redacted, maxBackupsPerVouch) {
		reply, err := erasuresCall.Call(ctx, s.twinCell(), &Erasures{Erasures: some})
		if err != nil {
			return nil, err
		}
		for _, theirs := range reply.Erasures {
			if own, asked := copies[string(theirs.Backup)]; asked && !bytes.Equal(own[:], theirs.Replacement) {
				forks = append(forks, fork{own, theirs})
			}
		}
	}
	return forks, nil
}

func (s *service) listErasures(ctx context.Context, _ *vault.Identity, request *Erasures) (*Erasures, error) {
	state, release, err := s.comparedState(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	reply := new(Erasures)
	for _, asked := range request.Erasures {
		id, err := vault.ID16[vault.BackupID](asked.Backup)
		if err != nil {
			return nil, err
		}
		e := catalog.FinalErasure(state, id)
		if e == nil {
			continue
		}
		answer := &Erasures_Erasure{Backup: id[:], Replacement: slices.Clone(e.Replacement), By: strings.Clone(e.By)}
		if len(e.Replacement) == len(id) && len(asked.Replacement) == len(id) {
			theirs := vault.BackupID(asked.Replacement)
			answer.EndedFirst = catalog.EndOfCopy(state, vault.BackupID(e.Replacement)).CameBefore(state, theirs)
			answer.Lacks = !catalog.Ended(state, theirs)
			if !bytes.Equal(e.Replacement, asked.Replacement) {
				answer.Removed, _ = redactionsOf(state, id)
			}
		}
		reply.Erasures = append(reply.Erasures, answer)
	}
	return reply, nil
}

// mend returns nil once this site's copy, or what now stands for it, has nothing left that the other site removed.
func (s *service) mend(ctx context.Context, f fork) error {
	for {
		done, err := s.mendOnce(ctx, f)
		if err != nil && ctx.Err() == nil {
			s.Logger.Warn("a redacted copy still has files that another history erased", "backup", f.ownCopy, "reason", vault.KindOf(err))
		}
		if done || err != nil {
			return err
		}
	}
}

func (s *service) mendOnce(ctx context.Context, f fork) (done bool, _ error) {
	protection, err := s.Twin.Protection(ctx)
	if err != nil {
		return false, err
	}
	var own, other *catalog.Backup
	s.Log.View(func(r rsm.Reader) {
		if own = catalog.Successor(r, f.ownCopy); len(f.theirs.Replacement) == len(f.ownCopy) {
			other = catalog.Successor(r, vault.BackupID(f.theirs.Replacement))
		}
	})
	var paths [][]byte
	switch {
	case own == nil, other != nil && own.Object != nil: // a delete marker has nothing to redact
		return true, nil
	case other != nil:
		if paths, err = s.surplus(ctx, own, other); err != nil || len(paths) == 0 {
			return true, err
		}
	case len(f.theirs.Replacement) > 0:
		ended, err := s.endedApart(ctx, f)
		if err != nil {
			return false, err
		}
		if ended {
			break
		}
		if paths, err = s.owed(ctx, own, f); err != nil || len(paths) == 0 {
			return true, err
		}
	}
	if refusal := protection(own); refusal != nil { // asking would put a refusal in the audit trail each time
		return false, vault.Errorf(vault.Locked, "%s", refusal.Reason)
	}
	reply, err := s.removeFrom(ctx, own.ID(), paths, f.theirs.By)
	if reply.GetRefused() != 0 {
		err = cmp.Or(err, vault.Errorf(vault.Kind(reply.Refused), "%s", reply.Reason))
	}
	return false, err
}

// endedApart reports whether the twin's copy, which is not listed here, was removed before the histories met.
func (s *service) endedApart(ctx context.Context, f fork) (bool, error) {
	var removed, tookPart bool
	s.Log.View(func(r rsm.Reader) {
		theirs := vault.BackupID(f.theirs.Replacement)
		removed, tookPart = catalog.WasRemoved(r, theirs), catalog.EndOfCopy(r, theirs) != nil
	})
	if !removed {
		return false, vault.Errorf(vault.Unavailable, "the other site's copy has yet to arrive")
	}
	if tookPart {
		return false, nil
	}
	// The twin is asked anew, since it may not have had this site's copy when the fork was found.
	asked := &Erasures_Erasure{Backup: f.theirs.Backup, Replacement: f.ownCopy[:]}
	reply, err := erasuresCall.Call(ctx, s.twinCell(), &Erasures{Erasures: []*Erasures_Erasure{asked}})
	if err != nil || len(reply.Erasures) == 0 {
		return false, err
	}
	if reply.Erasures[0].Lacks {
		return false, vault.Errorf(vault.Unavailable, "the other site has yet to get this one's copy")
	}
	return reply.Erasures[0].EndedFirst, nil
}

// surplus returns paths that one copy has and another lacks.
func (s *service) surplus(ctx context.Context, own, other *catalog.Backup) ([][]byte, error) {
	_, kept, err := s.read(ctx, other)
	if err != nil {
		return nil, err
	}
	paths, err := s.pathsWhere(ctx, own, func(path string) (bool, error) {
		if err := kept.Tree.Seek(path); err != nil {
			return false, err
		}
		next, err := kept.Tree.Next()
		if errors.Is(err, io.EOF) {
			return true, nil
		}
		return err == nil && next.Path != path, err
	})
	if err == nil {
		s.surpluses.note(own, other, len(paths) > 0)
	}
	return paths, err
}

// owed is surplus once the other copy has gone.
func (s *service) owed(ctx context.Context, own *catalog.Backup, f fork) ([][]byte, error) {
	var steps []*Erasures_Runs
	var whole, current bool
	s.Log.View(func(r rsm.Reader) {
		steps, whole = redactionsOf(r, vault.BackupID(f.theirs.Backup))
		current = bytes.Equal(catalog.Successor(r, f.ownCopy).GetId(), own.Id)
	})
	switch {
	case !current:
		return nil, vault.Errorf(vault.Busy, "the copy has been redacted meanwhile")
	case own.Object != nil:
		return nil, nil
	case !whole || len(steps) == 0 || len(f.theirs.Removed) == 0:
		s.Logger.Warn("a redacted copy still has files that another history may have erased, whose own copy has gone", "backup", own.ID())
		return nil, nil
	}
	o := owing{removalsOf(steps), removalsOf(f.theirs.Removed)}
	paths, err := s.pathsWhere(ctx, own, func(string) (bool, error) { return o.next() })
	return paths, cmp.Or(err, o.finish())
}

// pathsWhere asks about each entry of a backup in order, and returns the topmost of the unwanted, as many as a redaction takes.
func (s *service) pathsWhere(ctx context.Context, b *catalog.Backup, isUnwanted func(path string) (bool, error)) (paths [][]byte, _ error) {
	_, has, err := s.read(ctx, b)
	if err != nil {
		return nil, err
	}
	last, size := "", 0
	for entry, err := range has.Tree.Under("") {
		if err != nil {
			return nil, err
		}
		unwanted, err := isUnwanted(entry.Path)
		if err != nil {
			return nil, err
		}
		if !unwanted || last != "" && tree.Within(entry.Path, last) {
			continue
		}
		if size += len(entry.Path); len(paths) == 0 || len(paths) < maxPaths && size <= maxPathBytes {
			last, paths = strings.Clone(entry.Path), append(paths, []byte(entry.Path))
		}
	}
	return paths, nil
}

// removeFrom redacts some paths from a backup in an officer's name, or with none erases it.
func (s *service) removeFrom(ctx context.Context, id vault.BackupID, paths [][]byte, by string) (*api.ChangeReply, error) {
	if len(paths) == 0 {
		return s.Twin.ChangeAtHome(ctx, id, &twin.Change{Id: id[:], Intent: &catalog.Intent{Action: catalog.Action_ERASE, By: by}})
	}
	request := &api.RedactRequest{Backup: id[:], Paths: paths, Caller: &api.Caller{Name: by}}
	return redactAgainCall.Call(ctx, s.Peers.Cell(id.Home(), id.Cell()), request)
}

// redactAgain runs at a copy's home. An officer has asked for this once, so it needs no approval.
func (s *service) redactAgain(ctx context.Context, _ *vault.Identity, request *api.RedactRequest) (*api.ChangeReply, error) {
	in, err := s.checkScope(request.Paths, nil)
	if err != nil {
		return nil, err
	}
	in.repeats = true
	name := make([]byte, api.RequestIDBytes)
	_, _ = rand.Read(name) // it never fails
	s.Log.View(func(r rsm.Reader) { request.Ticket = s.Twin.TicketFor(r, name) })
	return s.redactIn(ctx, in, request)
}
