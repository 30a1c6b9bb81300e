package cases

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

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

// A closing counts only for the backups that were there to be searched. Before it searches, each cell at each site
// logs a Cutoff, which is never copied. A cell vouches for a backup unless it copied it from its twin after that.
// A backup that is older than the closing, and for which neither site vouches, reopens the case.
//
// For example, both sites go back to Monday's images and close a case on Wednesday. Then west gets Tuesday's disks.
// They have Tuesday's backup and no cutoff. East has the cutoff, copies the backup after it, and reopens the case.
// A site that merely catches up reopens nothing, since its twin vouches for what it copies.

// returnsPoll is how often a leader looks whether its cell has compared itself with its twin again.
const returnsPoll = time.Second

// maxBackupsPerVouch keeps one question to the twin small.
const maxBackupsPerVouch = 4096

var (
	cutoffCall     = wire.NewMethod[Cutoff, api.Empty]("cases.cutoff", vault.RoleNode, wire.NeedsLeader)
	vouchCall      = wire.NewMethod[VouchRequest, VouchReply]("cases.vouch", vault.RoleNode, wire.NeedsLeader)
	unsearchedCall = wire.NewMethod[Command, api.Empty]("cases.unsearched", vault.RoleNode, wire.NeedsTwin)
)

func cutoffKey(reference string) []byte { return append([]byte{byte(rsm.Cases), 's'}, reference...) }

func putCutoff(store rsm.Writer, cutoff *Cutoff) error {
	raw, err := cutoff.MarshalVT()
	if err == nil {
		store.Set(cutoffKey(cutoff.Reference), append([]byte{formatVersion}, raw...))
	}
	return err
}

func decodeCutoff(raw []byte) (*Cutoff, error) {
	if err := rsm.CheckFormat("a closing's cutoff", raw, formatVersion); err != nil {
		return nil, err
	}
	cutoff := new(Cutoff)
	return cutoff, cutoff.UnmarshalVT(raw[1:])
}

// logCutoffs has every cell that a closing will search log its cutoff.
func (s *service) logCutoffs(ctx context.Context, c *api.Case, r *Review) error {
	cutoff := &Cutoff{Reference: c.Reference, Sources: c.Sources, Date: r.Date}
	group, ctx := errgroup.WithContext(ctx)
	for _, share := range r.Shares {
		group.Go(func() error {
			_, err := cutoffCall.Call(ctx, s.Peers.Cell(vault.Site(share.Site), vault.CellID(share.Cell)), cutoff)
			return err
		})
	}
	return vault.NoEffect(group.Wait())
}

func (s *service) logCutoff(ctx context.Context, _ *vault.Identity, asked *Cutoff) (*api.Empty, error) {
	// After a new tick, all that the cell has copied so far belongs to an earlier one.
	if err := s.Twin.Tick(ctx); err != nil {
		return nil, err
	}
	cutoff := asked.CloneVT()
	s.Log.View(func(r rsm.Reader) { cutoff.Tick = catalog.Now(r).Ticks })
	command, err := (&Command{Cutoff: cutoff}).encode()
	if err == nil {
		_, err = s.Log.Propose(ctx, rsm.Cases, command)
	}
	return new(api.Empty), err
}

// precedes reports whether this site copied a backup from its twin after the cutoff.
func (c *Cutoff) precedes(b *catalog.Backup) bool { return b.Adopted() && b.Made.Ticks >= c.Tick }

// watchReturns is a leader's job. What fails is tried again at the next look.
func (s *service) watchReturns(ctx context.Context, _ uint64) {
	var checked uint64 // the fence moves whenever either site's cell compares itself with the other
	for pace.Sleep(ctx, returnsPoll) {
		var fence uint64
		s.Log.View(func(r rsm.Reader) { fence = catalog.Fence(r) })
		if fence != checked && s.Compared() && s.reopenForReturns(ctx) == nil {
			checked = fence
		}
	}
}

// reopenForReturns reopens each case that has a backup for which neither site vouches.
func (s *service) reopenForReturns(ctx context.Context) error {
	late, err := s.lateBackups()
	if err != nil {
		return err
	}
	var failure error
	for cutoff, backups := range late {
		if err := s.reopenUnlessVouched(ctx, cutoff, backups); err != nil {
			failure = err
		}
	}
	return failure
}

// lateBackups returns, for each cutoff, the backups that its closing should have searched and that came here after it.
func (s *service) lateBackups() (map[*Cutoff][][]byte, error) {
	state, release := s.Log.Snapshot()
	defer release()
	var cutoffs []*Cutoff
	for _, raw := range rsm.ScanPrefix(state, cutoffKey("")) {
		cutoff, err := decodeCutoff(raw)
		if err != nil {
			return nil, err
		}
		cutoffs = append(cutoffs, cutoff)
	}
	if len(cutoffs) == 0 {
		return nil, nil
	}
	late := map[*Cutoff][][]byte{}
	for id := range catalog.Listed(state, "", nil) {
		b := catalog.GetBackup(state, id)
		if !b.Adopted() || b.Reinstated > 0 { // reinstate reopens its cases before the backup is back
			continue
		}
		made := madeOn(state, b)
		for _, cutoff := range cutoffs {
			if cutoff.precedes(b) && made <= cutoff.Date && policy.Matches(cutoff.Sources, b.Source) {
				late[cutoff] = append(late[cutoff], slices.Clone(id[:]))
			}
		}
	}
	return late, nil
}

// madeOn returns a backup's date or, for a redacted copy, that of the redaction.
func madeOn(r rsm.Reader, b *catalog.Backup) int64 {
	original, err := vault.ID16[vault.BackupID](b.Replaces.GetOriginal())
	if err != nil {
		return b.Created
	}
	return max(b.Created, catalog.GetTombstone(r, original).GetErasure().GetDate())
}

func (s *service) reopenUnlessVouched(ctx context.Context, cutoff *Cutoff, backups [][]byte) error {
	self := s.Peers.Self()
	for some := range slices.Chunk(backups, maxBackupsPerVouch) {
		twin := s.Peers.Cell(self.SiteID().Other(), self.CellID())
		reply, err := vouchCall.Call(ctx, twin, &VouchRequest{Cutoff: cutoff, Backups: some})
		if err != nil {
			return err
		}
		if reply.Unsearched == nil {
			continue
		}
		// One opening stands for all that came back, in every cell, so a repeat does nothing.
		nonce := escrow.KeyOf(cutoff.Reference, "unsearched", cutoff.Date)
		opening := &api.Opening{Nonce: nonce, Reinstated: reply.Unsearched, AndOthers: true}
		command := &Command{Case: &api.Case{Reference: cutoff.Reference}, Opening: opening}
		_, err = unsearchedCall.Call(ctx, s.Peers.Cell(0, 0), command)
		return err
	}
	return nil
}

// vouch names the first of the backups that this site cannot vouch for. One that it has removed needs no search.
func (s *service) vouch(ctx context.Context, _ *vault.Identity, request *VouchRequest) (*VouchReply, error) {
	if !s.Compared() {
		return nil, vault.Errorf(vault.Unavailable, "this cell has yet to compare itself with its twin")
	}
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	state, release := s.Log.Snapshot()
	defer release()
	var own *Cutoff
	if raw := state.Get(cutoffKey(request.Cutoff.GetReference())); raw != nil {
		var err error
		if own, err = decodeCutoff(raw); err != nil {
			return nil, err
		}
	}
	tookPart := own != nil && own.Date == request.Cutoff.GetDate()
	for _, raw := range request.Backups {
		id, err := vault.ID16[vault.BackupID](raw)
		if err != nil {
			return nil, err
		}
		b := catalog.GetBackup(state, id)
		vouched := b != nil && tookPart && !own.precedes(b)
		if !vouched && catalog.GetTombstone(state, id) == nil {
			return &VouchReply{Unsearched: raw}, nil
		}
	}
	return new(VouchReply), nil
}

// reopenUnsearched runs at the first site's cell 0. It tells an open case too, since that may be about to close.
func (s *service) reopenUnsearched(ctx context.Context, from *vault.Identity, command *Command) (*api.Empty, error) {
	event := &catalog.Event{Action: "case reopen", Backup: command.Opening.GetReinstated(), Detail: command.Case.GetReference()}
	if _, err := s.logAtBoth(ctx, &Command{Case: command.Case, Opening: command.Opening, Request: requests.Own(event)}); err != nil {
		return nil, err
	}
	return s.serveMark(ctx, from, nil)
}
