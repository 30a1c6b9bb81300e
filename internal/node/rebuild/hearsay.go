package rebuild

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// serveHearsay answers a client that is checking an answer which one of the two sites gave alone (R16).
func (s *Service) serveHearsay(_ context.Context, state rsm.Reader, request *api.BackupIDs) (*api.Hearsay, error) {
	level, open := levelOf(state), catalog.CountUndecided(state)
	reply := &api.Hearsay{
		Compared: s.Compared(), Serving: s.Stage() > Stage_CLOSED, MapVersion: s.Peers.Map().Version,
		Decided: level.Committed + level.Removed - open.Commits, Undecided: open.Commits + open.Removals + open.Copies,
		HoldsRevision: catalog.GetSourceHolds(state).GetRevision(),
	}
	known, asked := s.Mark.Value(), (&Marks{Protected: request.Protections}).level()
	if reply.Compared {
		known = known.Max(s.sharedProtections())
	} else { // it vouches only for what it still has
		known = levelBy(state, known)
	}
	reply.Protections, reply.LacksProtection = known.Protected[:], lacksProtections(asked.Beyond(levelBy(state, asked)))
	for _, raw := range request.Ids {
		id, err := vault.ID16[vault.BackupID](raw)
		if err != nil {
			return nil, err
		}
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
