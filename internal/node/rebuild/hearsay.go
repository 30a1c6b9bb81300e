package rebuild

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/settings"
)

// maxProtectionsAsked is more than a cell's nodes can tell of, were each on disks of another history.
const maxProtectionsAsked = 256

// furthestMoved bounds the search for an entry that a client names.
const furthestMoved = 1 << 16

// serveHearsay answers a client that is checking an answer which one of the two sites gave alone (R16).
func (s *Service) serveHearsay(_ context.Context, state rsm.Reader, request *api.BackupIDs) (*api.Hearsay, error) {
	level, open := levelOf(state), catalog.CountUndecided(state)
	reply := &api.Hearsay{
		Compared: s.Compared(), Serving: s.Stage() > Stage_CLOSED, MapVersion: s.Peers.Map().Version,
		Decided: level.Committed + level.Removed - open.Commits, Undecided: open.Commits + open.Removals + open.Copies,
		HoldsRevision: catalog.GetSourceHolds(state).GetRevision(), Era: level.Era, Records: s.KeptRecords(),
	}
	if s.Peers.Map().Level() >= vault.GuardLevel {
		reply.SharedRecords = s.SharedRecords()
	}
	if len(request.Protections) > maxProtectionsAsked {
		return nil, vault.Errorf(vault.Invalid, "a node is asked about at most %d protections", maxProtectionsAsked)
	}
	reply.Protections, reply.MapEdits = s.lastProtections(state, reply.Compared), s.Peers.Map().Lineage.RatifiedEdits()
	reply.LacksProtection = slices.ContainsFunc(request.Protections, func(p *api.Protection) bool { return s.lacksProtection(state, reply.Compared, p) })
	if !reply.Compared {
		var err error
		if reply.Forgotten, err = forgottenAmong(state, request.Saved); err != nil {
			return nil, err
		}
	}
	for _, raw := range request.Ids {
		id, err := vault.ID16[vault.BackupID](raw)
		if err != nil {
			return nil, err
		}
		reply.LacksBackup = reply.LacksBackup || !catalog.Ended(state, id) && !catalog.Swapping(state, id)
		reply.Parked = reply.Parked || catalog.ShownParked(state, id) != nil
		if catalog.GetBackup(state, id) != nil && !catalog.Withheld(state, id) {
			reply.Live = append(reply.Live, id[:])
		}
		if !catalog.WasRemoved(state, id) {
			continue
		}
		if reply.Removed = append(reply.Removed, id[:]); catalog.InDoubt(state, id) {
			reply.InDoubt = append(reply.InDoubt, id[:])
		}
	}
	return reply, nil
}

// lastProtections returns those that this node knows both sites to have had.
func (s *Service) lastProtections(state rsm.Reader, compared bool) (all []*api.Protection) {
	known := s.Mark.Value()
	if compared {
		known = known.Max(s.sharedProtections())
	} else { // it vouches only for what it still has
		known = levelBy(state, known)
	}
	for origin, number := range known.Protected {
		if number > 0 {
			digest := provenFrom(state, vault.Site(origin), number)
			all = append(all, &api.Protection{Origin: uint32(origin), Number: number, Digest: digest, Era: numberAt(state, eraKey)})
		}
	}
	for _, edit := range settings.RatifiedHolds(s.Peers.Map()) {
		all = append(all, &api.Protection{SourceHolds: edit})
	}
	return all
}

func (s *Service) lacksProtection(state rsm.Reader, compared bool, p *api.Protection) bool {
	switch origin, m := vault.Site(p.GetOrigin()%vault.Sites), s.Peers.Map(); {
	case p.GetSourceHolds() != nil:
		// A cell is given such holds before they are acknowledged, and the map only afterwards.
		return !compared && !m.Lineage.Has(p.SourceHolds) && catalog.GetSourceHolds(state).GetRevision() <= m.HoldsRevision
	case p.GetNumber() == 0:
		return false
	case len(p.Digest) == 0 || p.Era < numberAt(state, eraKey): // an operator may have given up that very entry
		return provenFrom(state, origin, p.Number) == nil
	default:
		return !proves(state, origin, p.Number, p.Number+furthestMoved, p.Digest)
	}
}
