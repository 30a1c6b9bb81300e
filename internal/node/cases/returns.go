package cases

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/escrow"
)

// A closing counts only for the backups that were there to be searched. The rule is that a backup which is older than
// a closing, and for which neither site vouches, reopens the case.
//
// Before a closing searches, each cell at each site logs a Cutoff, which is never copied. A cell that has the cutoff
// vouches for each backup that it has not copied from its twin since. It asks its twin about all others. If the twin
// vouches for them all, the cell logs the cutoff anew, and so can vouch in turn when the twin loses its disks.
//
// For example, both sites go back to Monday's images and close a case on Wednesday. Then west gets Tuesday's disks.
// They have Tuesday's backup and no cutoff. East has the cutoff but did not have the backup, so the case reopens.
// A site that merely catches up reopens nothing, since its twin vouches for what it copies.
//
// Releases up to 0.5.0 logged no cutoffs. Their closings get the first ones if neither site has copied an older backup.

const (
	// returnsPoll is how often a leader looks whether its cell has compared itself with its twin again.
	returnsPoll = time.Second
	// closingsPoll is how often it otherwise asks for the closings, which cell 0 may have copied.
	closingsPoll = 2 * time.Minute
	// maxBackupsPerVouch and closingsPageBytes keep each message small.
	maxBackupsPerVouch = 4096
	closingsPageBytes  = 256 << 10
)

var (
	closingsCall   = wire.NewMethod[ClosingsRequest, ClosingsReply]("cases.list-closings", vault.RoleNode, wire.NeedsLeader)
	vouchCall      = wire.NewMethod[VouchRequest, VouchReply]("cases.vouch", vault.RoleNode, wire.NeedsLeader)
	unsearchedCall = wire.NewMethod[Command, api.Empty]("cases.unsearched", vault.RoleNode, wire.NeedsTwin)
)

// watchReturns is a leader's job. What fails is tried again at the next look.
func (s *service) watchReturns(ctx context.Context, _ uint64) {
	var checkedAt time.Time
	var checked []*Closing
	var checkedFence uint64 // the fence moves whenever either site's cell compares itself with the other
	for pace.Sleep(ctx, returnsPoll) {
		var fence uint64
		s.Log.View(func(r rsm.Reader) { fence = catalog.Fence(r) })
		if !s.Compared() || fence == checkedFence && time.Since(checkedAt) < closingsPoll {
			continue
		}
		closings, err := s.closingsOfBothSites(ctx)
		if err == nil && (fence != checkedFence || !slices.EqualFunc(closings, checked, sameClosing)) {
			err = s.checkReturns(ctx, closings)
		}
		if err == nil {
			checkedAt, checked, checkedFence = time.Now(), closings, fence
		}
	}
}

func sameClosing(a, b *Closing) bool { return slices.Equal(a.Cutoff.key(), b.Cutoff.key()) }

// closingsOfBothSites returns each closing once.
func (s *service) closingsOfBothSites(ctx context.Context) (closings []*Closing, _ error) {
	seen := map[string]*Closing{}
	for at := range vault.Site(vault.Sites) {
		for request, more := new(ClosingsRequest), true; more; {
			reply, err := closingsCall.Call(ctx, s.Peers.Cell(at, 0), request)
			if err != nil {
				return nil, err
			}
			for _, closing := range reply.Closings {
				request.After = closing.Cutoff.GetReference()
				key := string(closing.Cutoff.key())
				if first := seen[key]; first != nil {
					first.Legacy = first.Legacy && closing.Legacy
					continue
				}
				seen[key], closings = closing, append(closings, closing)
			}
			more = reply.More
		}
	}
	return closings, nil
}

// comparedState returns a snapshot that has all which the cell has logged.
func (s *service) comparedState(ctx context.Context) (_ rsm.Reader, release func(), _ error) {
	if !s.Compared() {
		return nil, nil, vault.Errorf(vault.Unavailable, "this cell has yet to compare itself with its twin")
	}
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, nil, err
	}
	state, release := s.Log.Snapshot()
	return state, release, nil
}

// listClosings runs at cell 0. It lists the cases that are closed, and those that may be about to close.
func (s *service) listClosings(ctx context.Context, _ *vault.Identity, request *ClosingsRequest) (*ClosingsReply, error) {
	state, release, err := s.comparedState(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	reply, size := new(ClosingsReply), 0
	for _, raw := range state.Scan(append(caseKey(request.After), 0), rsm.PrefixEnd(caseKey(""))) {
		if size > closingsPageBytes {
			reply.More = true
			break
		}
		c, err := decode(raw)
		if err != nil {
			return nil, err
		}
		if c.Closed == 0 && c.Closing == 0 {
			continue
		}
		cutoff := &Cutoff{Reference: c.Reference, Sources: c.Sources, Date: cutoffDate(c)}
		reply.Closings = append(reply.Closings, &Closing{Cutoff: cutoff, Legacy: c.Closed != 0 && c.Cutoff == 0})
		size += cutoff.SizeVT()
	}
	return reply, nil
}

// checkReturns reopens each case that has a backup for which neither site vouches, and renews the others' cutoffs.
func (s *service) checkReturns(ctx context.Context, closings []*Closing) error {
	if len(closings) == 0 {
		return nil
	}
	tick, err := s.newTick(ctx)
	if err != nil {
		return err
	}
	questions, err := s.questionsAbout(closings)
	if err != nil {
		return err
	}
	var failure error
	for _, q := range questions {
		if len(q.backups) > 0 || q.own == nil {
			failure = cmp.Or(s.askTwin(ctx, q, tick), failure)
		}
	}
	return failure
}

// question holds the backups that a closing should have searched, and for which this cell does not vouch.
type question struct {
	*Closing
	own     *Cutoff
	backups [][]byte
	copied  bool // it has copied some of them from its twin
}

func (s *service) questionsAbout(closings []*Closing) (questions []*question, _ error) {
	state, release := s.Log.Snapshot()
	defer release()
	for _, closing := range closings {
		if closing.Cutoff.GetDate() != 0 {
			own, err := ownCutoff(state, closing)
			if err != nil {
				return nil, err
			}
			questions = append(questions, &question{Closing: closing, own: own})
			continue
		}
		for _, raw := range rsm.ScanPrefix(state, cutoffsPrefix(closing.Cutoff.GetReference())) { // any attempt may yet succeed
			own, err := decodeCutoff(raw)
			if err != nil {
				return nil, err
			}
			questions = append(questions, &question{Closing: &Closing{Cutoff: own}, own: own})
		}
	}
	for id := range catalog.Listed(state, "", nil) {
		b := catalog.GetBackup(state, id)
		for _, q := range questions {
			if !q.own.covers(b) && b.Created <= q.Cutoff.Date && policy.Matches(q.Cutoff.Sources, b.Source) {
				q.backups = append(q.backups, id[:])
				q.copied = q.copied || b.Adopted()
			}
		}
	}
	return questions, nil
}

// askTwin reopens the case, or else logs its cutoff at a tick from before the question was made.
func (s *service) askTwin(ctx context.Context, q *question, tick uint64) error {
	self, removed := s.Peers.Self(), false
	twin := s.Peers.Cell(self.SiteID().Other(), self.CellID())
	closing := &Closing{Cutoff: q.Cutoff, Legacy: q.Legacy && !q.copied}
	for some := range slices.Chunk(q.backups, maxBackupsPerVouch) {
		reply, err := vouchCall.Call(ctx, twin, &VouchRequest{Closing: closing, Backups: some})
		if err != nil {
			return err
		}
		if reply.Unsearched != nil {
			return s.reportUnsearched(ctx, q.Cutoff, reply.Unsearched)
		}
		removed = removed || reply.Removed
	}
	if removed { // this cell will copy the removal or, if it has reinstated the backup, the twin will copy that
		return vault.Errorf(vault.Unavailable, "the sites have yet to agree on whether a backup is removed")
	}
	return s.logCutoffAt(ctx, q.Cutoff, tick)
}

// reportUnsearched adds one opening for all that came back, in every cell, so a repeat does nothing.
func (s *service) reportUnsearched(ctx context.Context, cutoff *Cutoff, backup []byte) error {
	nonce := escrow.KeyOf(cutoff.Reference, "unsearched", cutoff.Date)
	opening := &api.Opening{Nonce: nonce, Reinstated: backup, AndOthers: true}
	command := &Command{Case: &api.Case{Reference: cutoff.Reference}, Opening: opening}
	_, err := unsearchedCall.Call(ctx, s.Peers.Cell(0, 0), command)
	return err
}

// vouch names the first of the backups that this site has not removed, and cannot vouch for.
func (s *service) vouch(ctx context.Context, _ *vault.Identity, request *VouchRequest) (*VouchReply, error) {
	state, release, err := s.comparedState(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	own, err := ownCutoff(state, request.Closing)
	if err != nil {
		return nil, err
	}
	if own == nil && request.Closing.GetLegacy() {
		own = new(Cutoff) // it covers only what was never copied
	}
	reply := new(VouchReply)
	for _, raw := range request.Backups {
		id, err := vault.ID16[vault.BackupID](raw)
		if err != nil {
			return nil, err
		}
		switch b := catalog.GetBackup(state, id); {
		case b != nil && own.covers(b):
		case catalog.GetTombstone(state, id) != nil:
			reply.Removed = true
		default:
			return &VouchReply{Unsearched: raw}, nil
		}
	}
	return reply, nil
}

// reopenUnsearched runs at the first site's cell 0. It tells an open case too, since that may be about to close.
func (s *service) reopenUnsearched(ctx context.Context, from *vault.Identity, command *Command) (*api.Empty, error) {
	event := &catalog.Event{Action: "case reopen", Backup: command.Opening.GetReinstated(), Detail: command.Case.GetReference()}
	if _, err := s.logAtBoth(ctx, &Command{Case: command.Case, Opening: command.Opening, Request: requests.Own(event)}); err != nil {
		return nil, err
	}
	return s.serveMark(ctx, from, nil)
}
