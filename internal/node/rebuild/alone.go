package rebuild

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// What a cell takes without its twin is in one log only, so only the marks can show that it has forgotten some (R24).
// They hold the stamp of the last such change until the twin has them all, and the other marks cover them.

const (
	takenAlone      = "parked backups or holds that it took without the other site"
	lostAloneAction = "lost-parked"
)

var takeCall = wire.NewMethod[Page, Nothing]("rebuild.take", vault.RoleNode, wire.NeedsLeader)

// MarkAlone returns once all but two nodes of the cell have synced a mark that covers all such changes which this node
// has applied. With more of them down, half of them will do.
func (s *Service) MarkAlone(ctx context.Context) error {
	_, err := s.aloneMarks.Do(ctx, struct{}{}, 1)
	return err
}

func (s *Service) markAlone(waiting []struct{}) ([]struct{}, error) {
	if !s.raiseAt(context.Background(), s.Peers.Members(), &Marks{Alone: view(s, catalog.GetAloneTotals).Stamp}) {
		return nil, errTooFewMarks
	}
	return waiting, nil
}

func (s *Service) clearAlone() error {
	if totals := view(s, catalog.GetAloneTotals); !totals.Pending() {
		return s.Mark.ClearAlone(totals.Stamp)
	}
	return nil
}

// noteLostAlone tells of a loss that catching up cannot mend, before the marks that show it are lowered.
func (s *Service) noteLostAlone(ctx context.Context, stamp uint64) error {
	if view(s, func(r rsm.Reader) bool { return stamp <= levelOf(r).Alone || catalog.Noted(r, stamp) }) {
		return nil
	}
	detail := fmt.Sprintf("cell %d is on old or empty disks, and has lost %s, unless that had got them", s.Peers.Self().Cell, takenAlone)
	s.Logger.Error(detail)
	return s.Note(ctx, stamp, &catalog.Event{Action: lostAloneAction, By: "guard", Detail: detail})
}

// TookAlone reports whether the mark of any node of a cell shows such changes. The cell needs no leader.
func (s *Service) TookAlone(ctx context.Context, at vault.Site, cell vault.CellID) bool {
	return askMarks(ctx, s, s.Peers.Map().Members(at, cell), markCall, &Nothing{}).highest().Alone > 0
}

// GiveTwin returns once the other site has the refs of some parked backups, which its catalog must have made roots.
// It copies the packs that it lacks, and gets back what its cleanup has taken. A try that fails keeps what it has copied.
func (s *Service) GiveTwin(ctx context.Context, refs refset.Set) error {
	var all errgroup.Group
	for cell, share := range refs.ByCell() {
		all.Go(func() error {
			for _, part := range share.EncodeParts(keepBytes) {
				to := s.Peers.Cell(s.Peers.Self().SiteID().Other(), cell)
				if _, err := callAtLength(ctx, takeCall, to, &Page{Items: part}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return all.Wait()
}

// serveTake is serveKeep for much data. The leader paces the copies, together with any refill.
func (s *Service) serveTake(ctx context.Context, _ *vault.Identity, request *Page) (*Nothing, error) {
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, vault.Rekind(vault.Unavailable, err)
	}
	if leader, _ := s.Log.Leader(); leader != s.Peers.Self().NodeID() {
		return takeCall.Call(ctx, s.Peers.Node(leader), request)
	}
	refs, err := refset.Decode(request.Items)
	if err != nil {
		return nil, err
	}
	state, release := s.Log.Snapshot()
	missing := slices.DeleteFunc(refs.Packs(), func(id vault.PackID) bool { return packdir.Get(state, id) != nil })
	release()
	if len(missing) > 0 {
		if err := s.copyPacks(ctx, s.startCopying("packs", len(missing)), missing); err != nil {
			return nil, err
		}
	}
	return keepCall.Call(ctx, s.Peers.Node(s.Peers.Self().NodeID()), request)
}
